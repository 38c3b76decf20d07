package io.stowage.worker.replica;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.storage.store.DataFileSink;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.LocalFileWriter;
import io.stowage.worker.transfer.LinkUser;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Sends the files of one run of a task to their second holder while they are being written. A
 * thread reads back what has been written, so a slow link never holds the task up. The ordinary
 * transfer later carries on from there, and only its last part makes the receiver complete and sync
 * a file.
 */
public final class StreamingFileSink implements DataFileSink {
  /** Smaller files are better sent together. */
  private static final int SMALLEST_STEP_BYTES = 512 << 10;

  private static final long ABANDON_SECONDS = 2;

  private final LocalDataFileStore store;
  private final ReplicaSender sender;
  private final Optional<ReplicaSender.Route> route;
  private final BooleanSupplier paused;
  private final Map<FileId, GrowingFile> files = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  StreamingFileSink(
      LocalDataFileStore store,
      ReplicaSender sender,
      Optional<WorkerId> target,
      LinkUser user,
      BooleanSupplier paused) {
    this.store = store;
    this.sender = sender;
    this.route = target.map(to -> new ReplicaSender.Route(to, TransferPriority.FOREGROUND, user));
    this.paused = paused;
  }

  @Override
  public LocalFileWriter create(FileId id) {
    LocalFileWriter writer =
        store.create(id, () -> Optional.ofNullable(files.get(id)).ifPresent(GrowingFile::grew));
    route.ifPresent(to -> files.put(id, new GrowingFile(id, writer, to)));
    return writer;
  }

  @Override
  public void delete(FileId id) {
    files.remove(id);
    store.delete(id);
  }

  /** Sends no more, and returns about how many bytes it has sent. */
  long stop() {
    stopped = true;
    return files.values().stream().mapToLong(file -> file.replica.offset()).sum();
  }

  /**
   * Has the other worker discard what it was sent. If it does not hear, it does so after a lease.
   */
  void abandon() {
    stopped = true;
    FutureCombinators.allOf(files.values().stream().map(GrowingFile::abandon).toList())
        .handle((_, _) -> true)
        .completeOnTimeout(false, ABANDON_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /**
   * Hands over, once, the start of a file that a worker has taken. It waits for what is in flight.
   */
  Optional<OutgoingReplica> takeOver(FileId id, WorkerId to) {
    return route
        .filter(it -> it.to().equals(to))
        .map(_ -> files.remove(id))
        .filter(file -> file.sending.exceptionally(_ -> false).join())
        .map(file -> file.replica)
        .filter(replica -> replica.offset() > 0);
  }

  private final class GrowingFile {
    private final LocalFileWriter writer;
    private final ReplicaSender.Route to;
    private final OutgoingReplica replica;

    /** All but the last byte, so that a last part is always left. */
    private volatile long available;

    private volatile CompletableFuture<Boolean> sending = CompletableFuture.completedFuture(true);

    GrowingFile(FileId id, LocalFileWriter writer, ReplicaSender.Route to) {
      this.writer = writer;
      this.to = to;
      this.replica = new OutgoingReplica(id);
    }

    void grew() {
      available = writer.size() - 1;
      if (sending.state() == Future.State.SUCCESS
          && unsent() >= SMALLEST_STEP_BYTES
          && !paused.getAsBoolean()) {
        sending = CompletableFuture.supplyAsync(this::catchUp, Thread::startVirtualThread);
      }
    }

    CompletableFuture<Void> abandon() {
      return sending
          .handle((_, _) -> replica.offset() > 0)
          .thenCompose(
              begun -> begun ? sender.abandon(replica, to.to()) : CompletableFuture.allOf());
    }

    private long unsent() {
      return available - replica.offset();
    }

    private boolean catchUp() {
      // It must not wait for a turn, since the transfers that have them may be waiting for it.
      Semaphore turn = sender.turnsOf(to);
      if (turn.tryAcquire()) {
        try (ChunkPipeline chunks =
            new ChunkPipeline(sender, to, unsent(), new CompletableFuture<>(), _ -> false)) {
          addAvailable(chunks);
          chunks.finish();
        } finally {
          turn.release();
        }
      }
      return true;
    }

    private void addAvailable(ChunkPipeline chunks) {
      try {
        while (!stopped && unsent() > 0 && !paused.getAsBoolean()) {
          int length = (int) Math.min(unsent(), chunks.room());
          chunks.add(replica, writer.readBack(replica.offset(), length), OptionalInt.empty());
        }
      } catch (IOException _) {
        // The file has been renamed or discarded. The ordinary transfer finds any other fault.
      }
    }
  }
}
