package io.stowage.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.storage.store.FileInventoryEntry;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.LocalFileWriter;
import io.stowage.worker.transfer.LinkUser;
import io.stowage.worker.transfer.TransferScheduler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sender and a receiver, joined by a link that delivers chunks after random delays. */
class StreamedCopiesTest {
  private static final int MB = 1 << 20;
  private static final FileId ID = new FileId(1, 2, 3);
  private static final WorkerId TO = new WorkerId("b");

  private final Random random = new Random(1);
  private final AtomicLong deliveredBytes = new AtomicLong();
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicInteger mostInFlight = new AtomicInteger();
  private final AtomicLong nanos = new AtomicLong();
  private final TransferScheduler transfers = new TransferScheduler(MB, nanos::incrementAndGet);
  private final CompletableFuture<Void> firstChunk = new CompletableFuture<>();
  private final LocalDataFileStore source;
  private final LocalDataFileStore target;
  private final ReplicaReceiver receiver;
  private final ReplicaSender sender;
  private final StreamingFileSink sink;

  StreamedCopiesTest(@TempDir Path folder) {
    source = LocalDataFileStore.in(folder.resolve("a"));
    target = LocalDataFileStore.in(folder.resolve("b"));
    receiver = new ReplicaReceiver(target, InstantSource.system());
    var link =
        (WorkerApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (_, _, arguments) -> deliver((FileTransferChunk) arguments[0]));
    sender =
        new ReplicaSender(source, new HungReadGuard(source), _ -> link, transfers, () -> false);
    sink = new StreamingFileSink(source, sender, Optional.of(TO), LinkUser.REPAIR, () -> false);
  }

  @Test
  void aFileTravelsWhileItIsWrittenAndExistsOnlyOnceItsEndHasCome() throws InterruptedException {
    LocalFileWriter writer = writeUntilDelivered();
    assertThat(target.inventory()).isEmpty();

    DataFile file = completeAndSend(writer);

    target.verify(file);
    assertThat(target.inventory()).containsExactly(new FileInventoryEntry(ID, true));
    assertThat(deliveredBytes).hasValue(file.size());
    assertThat(mostInFlight).hasValueGreaterThan(1);
  }

  @Test
  void aFileWhoseStartTheReceiverHasDiscardedIsSentWhole() throws InterruptedException {
    LocalFileWriter writer = writeUntilDelivered();
    receiver.expire(Instant.MAX);

    target.verify(completeAndSend(writer));
  }

  @Test
  void partsOfOneFileMayShareAChunk() {
    var checksum = new CRC32C();
    checksum.update(new byte[2]);
    var first =
        new FileTransferChunk.Part(ID, 1, false, 0, 1, ByteBuffer.allocate(1), OptionalInt.empty());
    var last =
        new FileTransferChunk.Part(
            ID, 1, false, 1, 1, ByteBuffer.allocate(1), OptionalInt.of((int) checksum.getValue()));

    assertThat(
            CompletableFuture.runAsync(
                () -> receiver.take(new FileTransferChunk(List.of(first, last))),
                Thread::startVirtualThread))
        .succeedsWithin(WorkerApi.LEASE.dividedBy(2));
    assertThat(target.hasSynced(ID)).isTrue();
  }

  @Test
  void aTransferThatBreaksOffNamesTheFilesThatHaveArrived() {
    DataFile first = write(ID, 1000);
    DataFile second = write(new FileId(1, 2, 4), 20 * MB);
    var route = new ReplicaSender.Route(TO, TransferPriority.BACKGROUND, LinkUser.REPAIR);
    var arrived = new CompletableFuture<Set<FileId>>();

    var sent =
        sender.sendOutput(
            List.of(first, second),
            route,
            new CompletableFuture<>(),
            _ -> Optional.empty(),
            unsent -> unsent < 0.5,
            arrived::complete);

    assertThat(sent).failsWithin(WorkerApi.LEASE);
    assertThat(arrived).isCompletedWithValue(Set.of(ID));
    target.verify(first);
  }

  @Test
  void aSaturatedLinkLeavesOnlyFilesThatHaveNotBegunToRepair() {
    DataFile begun = write(ID, 20 * MB);
    DataFile next = write(new FileId(1, 2, 4), 1000);
    var route = new ReplicaSender.Route(TO, TransferPriority.BACKGROUND, LinkUser.REPAIR);
    var arrived = new CompletableFuture<Set<FileId>>();
    var _ = firstChunk.thenRun(this::saturateLink);

    var sent =
        sender.sendOutput(
            List.of(begun, next),
            route,
            new CompletableFuture<>(),
            _ -> Optional.empty(),
            _ -> false,
            arrived::complete);

    assertThat(sent).failsWithin(WorkerApi.LEASE);
    assertThat(arrived).isCompletedWithValue(Set.of(ID));
    assertThat(deliveredBytes).hasValue(begun.size());
  }

  /** Lets a large exchange wait for the link for an hour. */
  private void saturateLink() {
    var rank = transfers.rank(TransferPriority.FOREGROUND, LinkUser.REPAIR, MB);
    var exchange =
        transfers.download(
            new TransferScheduler.Request(rank, TO, MB, 1000 * MB), CompletableFuture::new);
    nanos.addAndGet(Duration.ofHours(1).toNanos());
    exchange.cancel(false);
  }

  private DataFile write(FileId id, int bytes) {
    LocalFileWriter writer = source.create(id);
    writer.write(randomBytes(bytes));
    writer.complete();
    return new DataFile(id, RoutingInterval.ALL, 0, 1, writer.size(), writer.checksum(), List.of());
  }

  private LocalFileWriter writeUntilDelivered() throws InterruptedException {
    LocalFileWriter writer = sink.create(ID);
    writer.write(randomBytes(4 * MB + 1));
    while (deliveredBytes.get() < 4 * MB) {
      Thread.sleep(1);
    }
    return writer;
  }

  private DataFile completeAndSend(LocalFileWriter writer) {
    writer.write(randomBytes(4 * MB));
    writer.complete();
    var _ = sink.stop();
    var file =
        new DataFile(ID, RoutingInterval.ALL, 0, 1, writer.size(), writer.checksum(), List.of());
    var route = new ReplicaSender.Route(TO, TransferPriority.FOREGROUND, LinkUser.REPAIR);
    sender
        .sendOutput(
            List.of(file),
            route,
            new CompletableFuture<>(),
            id -> sink.takeOver(id, TO),
            _ -> false,
            _ -> {})
        .join();
    return file;
  }

  private ByteBuffer randomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private CompletableFuture<Void> deliver(FileTransferChunk chunk) throws InterruptedException {
    firstChunk.complete(null);
    mostInFlight.accumulateAndGet(inFlight.incrementAndGet(), Math::max);
    try {
      Thread.sleep(random.nextInt(30));
      return CompletableFuture.runAsync(
          () -> {
            receiver.take(chunk);
            chunk.parts().forEach(part -> deliveredBytes.addAndGet(part.length()));
          },
          Runnable::run);
    } finally {
      inFlight.decrementAndGet();
    }
  }
}
