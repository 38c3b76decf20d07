package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.worker.core.TestStageRunner.Ran;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests which worker sends how many chunks of replicas, among workers whose links the test observes
 * and cuts.
 */
class ReplicationTest {
  private static final List<WorkerId> ALL =
      IntStream.range(0, 24).mapToObj(i -> new WorkerId("w" + i)).toList();
  private static final WorkerId WRITER = ALL.getFirst();

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, ALL);
  private final List<WorkerId> senders = new CopyOnWriteArrayList<>();
  private volatile Predicate<WorkerId> cutOff = _ -> false;
  private final Set<WorkerId> lagging = ConcurrentHashMap.newKeySet();

  /** These take no chunks, and lag from the first one on. */
  private final Set<WorkerId> stuck = ConcurrentHashMap.newKeySet();

  /** These take no chunks, and nobody has noticed. */
  private final Set<WorkerId> paused = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean holdNextParcel = new AtomicBoolean();
  private final CompletableFuture<Void> gate = new CompletableFuture<>();
  @TempDir Path folder;

  @BeforeEach
  void start() {
    for (WorkerId id : ALL) {
      WorkerResourceSpec spec = new WorkerResourceSpec(id, folder.resolve(id.name()), 1, 64 << 20);
      workers.put(
          id, new Worker(spec, peersOf(id), InstantSource.system(), OperatorObserverFactory.NONE));
    }
  }

  @AfterEach
  void stop() {
    gate.complete(null);
    engine.close();
    workers.values().forEach(Worker::close);
  }

  @Test
  void aReplicaWhoseReadHangsIsDamagedAndHoldsUpNoOther() throws Exception {
    var _ = stages.write(1000, 2, ALL.subList(1, 3), List.of());
    List<DataFile> files = stages.execution().finishCopies().join();
    FileId hung = files.getFirst().id();
    Worker holder = worker(WRITER);
    Path pipe = replaceWithPipe(holder, hung);
    Path movedPipe = pipe.resolveSibling("pipe");

    try {
      var damaged = holder.verify(files);
      var fault = holder.copy(files, ALL.getLast(), TransferPriority.FOREGROUND);

      assertThat(damaged.get(2, TimeUnit.MINUTES)).containsExactly(hung);
      assertThat(fault.get(2, TimeUnit.MINUTES))
          .get()
          .isInstanceOfSatisfying(
              TaskFault.BadReplica.class, bad -> assertThat(bad.file()).isEqualTo(hung));

      // Reading it again would leave another thread behind, each time that repair tries.
      Files.move(pipe, movedPipe);
      Files.copy(worker(ALL.get(1)).store().pathOf(hung), pipe);
      assertThat(holder.verify(files).get(2, TimeUnit.MINUTES)).containsExactly(hung);

      Files.delete(pipe);
      var repair =
          worker(ALL.get(1)).copy(files.subList(0, 1), WRITER, TransferPriority.FOREGROUND);
      assertThat(repair.get(2, TimeUnit.MINUTES)).isEmpty();
      assertThat(holder.verify(files).get(2, TimeUnit.MINUTES)).isEmpty();
    } finally {
      FileChannel.open(
              Files.exists(movedPipe) ? movedPipe : pipe,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE)
          .close();
    }
  }

  @Test
  void aTaskWhoseReadHangsGivesUpItsCoreOnceItsAttemptHasEnded() throws Exception {
    var _ = stages.write(1000, 1, ALL.subList(1, 3), List.of());
    List<DataFile> files = stages.execution().finishCopies().join();
    Worker holder = worker(WRITER);
    Path pipe = replaceWithPipe(holder, files.getFirst().id());

    try {
      var _ =
          CompletableFuture.runAsync(
              () -> new TestStageRunner(engine, 8, ALL).scan(WRITER, files),
              Thread::startVirtualThread);
      while (Thread.getAllStackTraces().entrySet().stream().noneMatch(ReplicationTest::isOpening)) {
        Thread.sleep(10);
      }
      holder.end(8).join();

      assertThat(new TestStageRunner(engine, 9, ALL).generate(10, 1).reports()).hasSize(1);
    } finally {
      FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    }
  }

  private static boolean isOpening(Map.Entry<Thread, StackTraceElement[]> thread) {
    return thread.getKey().getName().startsWith(WRITER + "-task")
        && Arrays.stream(thread.getValue())
            .anyMatch(frame -> frame.getMethodName().equals("openIfPresent"));
  }

  /** Opening a named pipe waits for a writer. */
  private static Path replaceWithPipe(Worker holder, FileId file) throws Exception {
    Path pipe = holder.store().pathOf(file);
    Files.delete(pipe);
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }

  /** In the kernel, a virtual thread would keep its carrier, and so hold up all other calls. */
  @Test
  void aReplicaIsNotWrittenByAVirtualThread() {
    var _ = stages.write(10, ALL.subList(1, 2), List.of());
    List<DataFile> files = stages.execution().finishCopies().join();
    LimitedSpaceFileSystem disk = new LimitedSpaceFileSystem();
    var spec = new WorkerResourceSpec(ALL.getLast(), disk.at(folder.resolve("other")), 1, 64 << 20);
    try (Worker target =
        new Worker(spec, this::worker, InstantSource.system(), OperatorObserverFactory.NONE)) {
      DataFile file = files.getFirst();
      ByteBuffer bytes;
      try (var source = worker(WRITER).store().send(file)) {
        bytes = source.next(1 << 20);
      }
      var chunk =
          new FileTransferChunk(
              List.of(
                  new FileTransferChunk.Part(
                      file.id(),
                      1,
                      false,
                      0,
                      bytes.remaining(),
                      bytes,
                      OptionalInt.of(file.checksum()))));
      CompletableFuture.runAsync(() -> target.store(chunk).join(), Thread::startVirtualThread)
          .join();
    }
    assertThat(disk.writers()).isNotEmpty().noneMatch(Thread::isVirtual);
  }

  @Test
  void theSmallFilesOfOneRequestShareAChunk() {
    Ran written = stages.write(1000, 8, ALL.subList(1, 3), List.of());

    assertThat(written.reports()).hasSize(8);
    assertThat(stages.execution().finishCopies().join())
        .hasSize(8)
        .allMatch(file -> file.holders().size() == 3);
    assertThat(senders).hasSize(2);
  }

  @Test
  void holdersPassAFileOn() {
    assertReachesAll();
    assertThat(senders).hasSize(ALL.size() - 1).anyMatch(sender -> !sender.equals(WRITER));
  }

  @Test
  void theWriterStepsInForHoldersThatCannotSend() {
    cutOff = sender -> !sender.equals(WRITER);
    assertReachesAll();
  }

  @Test
  void aSpareStandsInForAMemberThatTakesNothing() {
    holdNextParcel.set(true);
    Ran written = stages.write(10, ALL.subList(1, 2), ALL.subList(2, 3));

    assertThat(written.reports().getFirst().files().getFirst().holders())
        .containsExactly(WRITER, ALL.get(2));
  }

  @Test
  void noSpareStandsInForAMemberThatIsBusyWithOtherChunks() throws InterruptedException {
    holdNextParcel.set(true);
    CompletableFuture<Ran> waiting =
        CompletableFuture.supplyAsync(
            () -> stages.write(10, ALL.subList(1, 2), ALL.subList(2, 3)),
            Thread::startVirtualThread);
    while (holdNextParcel.get()) {
      Thread.sleep(1);
    }
    TestStageRunner other = new TestStageRunner(engine, 8, ALL);
    for (int i = 0; i < 10; i++) {
      other.write(10, ALL.subList(1, 2), List.of());
      Thread.sleep(Duration.ofMillis(200));
    }
    gate.complete(null);

    assertThat(waiting.join().reports().getFirst().files().getFirst().holders())
        .containsExactly(WRITER, ALL.get(1));
  }

  /** A large copy for repair hangs, and keeps all background chunks waiting for 15 s. */
  @Test
  @Timeout(14)
  void theThirdCopyTakesThePlaceOfASecondThatStalls() {
    var large = new TestStageRunner(engine, 8, ALL).write(3_000_000, ALL.subList(5, 6), List.of());
    stuck.add(ALL.getLast());
    var _ =
        worker(WRITER)
            .copy(large.reports().getFirst().files(), ALL.getLast(), TransferPriority.FOREGROUND);
    while (!lagging.contains(ALL.getLast())) {
      Thread.onSpinWait();
    }
    paused.add(ALL.get(1));
    var destination =
        new WriteDestination(
            RoutingInterval.ALL,
            0,
            1,
            ALL.subList(1, 3),
            ALL.subList(3, 4),
            new WriteDestination.CopyPolicy(true, List.of()));

    DataFile file = stages.write(10, 1, destination).reports().getFirst().files().getFirst();

    assertThat(file.holders()).containsExactly(WRITER, ALL.get(2));
  }

  /**
   * Any targets but one lag, from the start or from their first chunk. A write that waits for one
   * of them never ends if its second rack is at stake, and otherwise only after many timeouts.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void aWriteIsSafeOnTwoMachinesAndRacksWithoutItsLaggingTargets(int seed) {
    var random = new SplittableRandom(seed);
    List<WorkerId> targets = ALL.subList(1, 6);
    WorkerId quick = targets.get(random.nextInt(targets.size()));
    List<WorkerId> others = targets.stream().filter(it -> !it.equals(quick)).toList();
    List<WorkerId> writersRack = others.stream().filter(_ -> random.nextInt(3) == 0).toList();
    others.stream().filter(it -> !writersRack.contains(it)).forEach(stuck::add);
    others.stream().filter(stuck::contains).filter(_ -> random.nextBoolean()).forEach(lagging::add);
    int members = 1 + random.nextInt(2);
    var destination =
        new WriteDestination(
            RoutingInterval.ALL,
            0,
            1,
            targets.subList(0, members),
            targets.subList(members, targets.size()),
            new WriteDestination.CopyPolicy(random.nextBoolean(), writersRack));

    DataFile file = stages.write(10, 1, destination).reports().getFirst().files().getFirst();

    assertThat(file.holders())
        .contains(WRITER, quick)
        .allMatch(holder -> worker(holder).store().hasSynced(file.id()));
  }

  /** Its only member in another rack takes nothing, and no coordinator calls it slow. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpareInAnotherRackStepsInForALateMember(boolean thirdMayWait) {
    paused.add(ALL.get(1));
    var policy = new WriteDestination.CopyPolicy(thirdMayWait, ALL.subList(2, 4));

    assertThat(holdersOfAWrite(policy)).containsExactlyInAnyOrder(WRITER, ALL.get(2), ALL.get(4));
    assertThat(worker(ALL.get(3)).store().inventory()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoMembersSufficeIfTheWritersOwnSyncIsLate(boolean thirdMayWait) {
    holdSyncsOf(WRITER);

    assertThat(holdersOfAWrite(new WriteDestination.CopyPolicy(thirdMayWait, List.of())))
        .contains(ALL.get(1), ALL.get(2))
        .doesNotContain(WRITER);

    gate.complete(null);
    assertThat(stages.execution().finishCopies().join().getFirst().holders()).contains(WRITER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfTheyShareARackOrAMachine(boolean machine) {
    holdSyncsOf(WRITER);
    List<List<WorkerId>> together = List.of(ALL.subList(1, 4));
    var policy =
        new WriteDestination.CopyPolicy(true, List.of(), together, machine ? together : List.of());

    assertThat(holdersOfAWrite(policy)).contains(ALL.get(4)).doesNotContain(WRITER, ALL.get(3));
  }

  @Test
  void aLateWriterIsWaitedForIfNoOtherCanGiveASecondRack() throws InterruptedException {
    holdSyncsOf(WRITER);
    var policy =
        new WriteDestination.CopyPolicy(true, List.of(), List.of(ALL.subList(1, 5)), List.of());
    var writing =
        CompletableFuture.supplyAsync(() -> holdersOfAWrite(policy), Thread::startVirtualThread);
    Thread.sleep(2000);
    gate.complete(null);

    assertThat(writing.join()).contains(WRITER);
  }

  @Test
  void disksThatAreAllSlowCauseNoFurtherCopies() throws InterruptedException {
    ALL.forEach(this::holdSyncsOf);
    var policy = new WriteDestination.CopyPolicy(true, List.of());
    var writing =
        CompletableFuture.supplyAsync(() -> holdersOfAWrite(policy), Thread::startVirtualThread);
    Thread.sleep(3000);
    gate.complete(null);

    assertThat(writing.join()).isSubsetOf(ALL.subList(0, 3));
    assertThat(senders).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aReplicatedTableDoesNotWaitForItsCopyOnALaggingWorker() throws Exception {
    stuck.add(ALL.get(5));
    stages.write(100, ALL, List.of());

    DataFile file = stages.execution().finishCopies().get(1, TimeUnit.MINUTES).getFirst();

    assertThat(file.holders()).hasSize(ALL.size() - 1).doesNotContain(ALL.get(5));
  }

  private void holdSyncsOf(WorkerId id) {
    worker(id).store().beforeSyncingNames((_, _) -> gate.join());
  }

  /** Workers 1 and 2 are its members, and 3 and 4 its spares. */
  private List<WorkerId> holdersOfAWrite(WriteDestination.CopyPolicy policy) {
    var destination =
        new WriteDestination(
            RoutingInterval.ALL, 0, 1, ALL.subList(1, 3), ALL.subList(3, 5), policy);
    DataFile file = stages.write(10, 1, destination).reports().getFirst().files().getFirst();
    assertThat(file.holders()).allMatch(holder -> worker(holder).store().hasSynced(file.id()));
    return file.holders();
  }

  private void assertReachesAll() {
    stages.write(100, ALL, List.of());
    DataFile file = stages.execution().finishCopies().join().getFirst();
    assertThat(file.holders()).containsExactlyInAnyOrderElementsOf(ALL);
    ALL.forEach(id -> worker(id).store().verify(file));
  }

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private WorkerApiProvider peersOf(WorkerId from) {
    return new WorkerApiProvider() {
      @Override
      public WorkerApi link(WorkerId to) {
        return ReplicationTest.this.link(from, to);
      }

      @Override
      public boolean isLagging(WorkerId worker) {
        return lagging.contains(worker);
      }
    };
  }

  private WorkerApi link(WorkerId from, WorkerId to) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              if (cutOff.test(from)) {
                return CompletableFuture.failedFuture(
                    new StowageException(SqlState.CONNECTION_FAILURE, "cut off"));
              }
              if (arguments[0] instanceof FileTransferChunk chunk) {
                senders.add(from);
                if (stuck.contains(to)) {
                  lagging.add(to);
                  return new CompletableFuture<Void>();
                }
                if (paused.contains(to)) {
                  return new CompletableFuture<Void>();
                }
                if (holdNextParcel.getAndSet(false)) {
                  return gate.thenCompose(_ -> worker(to).store(chunk));
                }
              }
              return method.invoke(worker(to), arguments);
            });
  }
}
