package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.worker.core.TestStageRunner.Ran;
import io.stowage.worker.replica.ComputedCopyMode;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers whose fetches and chunks the test holds back, as a full or broken link would. */
class SlowLinkTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");
  private static final List<WorkerId> ALL = List.of(A, B, C);
  private static final int ROWS = 450_000;

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, ALL);
  private final Map<WorkerId, CompletableFuture<Void>> gates = new ConcurrentHashMap<>();
  private final Map<WorkerId, AtomicLong> fetchedBlocks = new ConcurrentHashMap<>();
  private final Queue<Integer> deliveredBlocks = new ConcurrentLinkedQueue<>();
  private volatile Runnable onTaskStart = () -> {};

  @TempDir Path folder;

  @BeforeEach
  void start() {
    for (WorkerId id : ALL) {
      WorkerResourceSpec spec =
          new WorkerResourceSpec(
              id, List.of(folder.resolve(id.name())), 1, 64 << 20, ComputedCopyMode.NEVER);
      workers.put(
          id,
          new Worker(
              spec,
              this::gated,
              InstantSource.system(),
              (stage, task) -> {
                onTaskStart.run();
                return OperatorObserverFactory.NONE.of(stage, task);
              }));
    }
  }

  @AfterEach
  void stop() {
    engine.close();
    workers.values().forEach(Worker::close);
  }

  @Test
  void aTaskThatWaitsForItsInputLeavesItsSlotToOthers() {
    CompletableFuture<Void> gate = close(B);
    var gathering = gather(gatherStage(stages.generate(ROWS, 3)));

    assertThat(new TestStageRunner(engine, 8, ALL).generate(10, 1).reports()).hasSize(1);
    assertThat(gathering).isNotDone();
    gate.complete(null);
    assertThat(gathering.join().reports().getFirst().output().rows()).isEqualTo(ROWS);
  }

  @Test
  void aSaturatedLinkCompressesAndLeavesAThirdCopyThatMayWaitToRepair()
      throws InterruptedException {
    assertThat(holdersAfterWriting(8, true)).containsExactlyInAnyOrder(A, B, C);

    Stage gather = gatherStage(stages.generateCompressible(ROWS, 3));
    CompletableFuture<Void> gate = close(B);
    gates.put(C, gate);
    var gathering = gather(gather);
    while (worker(A).currentLoad().link().pressure() < 0.6) {
      Thread.sleep(50);
    }
    gate.complete(null);

    TaskReport compressed = gathering.join().reports().getFirst();
    Ran plain = gather(gather, B).join();
    assertThat(compressed.fingerprint()).isEqualTo(plain.reports().getFirst().fingerprint());
    assertThat(compressed.counters().wireBytes()).isLessThan(plain.counters().wireBytes());
    assertThat(holdersAfterWriting(10, true)).containsExactly(A, B);
    assertThat(holdersAfterWriting(11, false)).containsExactlyInAnyOrder(A, B, C);
  }

  @Test
  void repairSendsNoFileThatHasArrivedAlready() {
    stages.write(1000, 1, destination(new WriteDestination.CopyPolicy(false, List.of())));
    List<DataFile> files = stages.execution().finishCopies().join();
    close(C).completeExceptionally(new StowageException(SqlState.CONNECTION_FAILURE, "no chunks"));
    assertThat(worker(A).copy(files, C, TransferPriority.BACKGROUND).join()).isEmpty();

    gates.clear();
    worker(C).store().delete(files.getFirst().id());
    assertThat(worker(A).copy(files, C, TransferPriority.BACKGROUND).join()).isEmpty();
    worker(C).store().verify(files.getFirst());
  }

  @Test
  void aTaskThatIsRunAgainFetchesNothingTwice() throws InterruptedException {
    Stage gather = gatherStage(stages.generate(ROWS, 3));
    // A's window must not grow yet, or most blocks could be in flight when the task fails.
    gather(gather, C).join();
    long wholeLane = fetchedFrom(B).getAndSet(0);

    CompletableFuture<Void> gate = close(C);
    var failing = gather(gather);
    while (fetchedFrom(B).get() < wholeLane / 2) {
      Thread.sleep(1);
    }
    gate.completeExceptionally(new StowageException(SqlState.CONNECTION_FAILURE, "cut off"));
    assertThat(failing.join().outcomes())
        .containsExactly(new TaskOutcome.Failed(new TaskFault.WorkerLost(C)));
    gates.clear();

    assertThat(gather(gather).join().reports().getFirst().output().rows()).isEqualTo(ROWS);
    assertThat(fetchedFrom(B).get()).isLessThan(wholeLane * 14 / 10);
  }

  @Test
  void aRepartitionBeyondMemoryFetchesAgainOnlyWhatItsTaskHadStreamed() {
    Scheme cuts = TestStageRunner.hash(2);
    Ran input = new TestStageRunner(engine, 7, List.of(B)).generate(4 * ROWS, 1);
    Stage stage =
        stages.stage(
            TestStageRunner.exchange(
                new ExchangeKind.Repartition(cuts, List.of(TestStageRunner.N))),
            Optional.of(cuts),
            Map.of(0, input.pieces()));
    var _ = stages.nextId();
    onTaskStart =
        () ->
            gates.put(
                B,
                CompletableFuture.failedFuture(
                    new StowageException(SqlState.CONNECTION_FAILURE, "cut off")));
    assertThat(gather(stage).join().outcomes())
        .containsExactly(new TaskOutcome.Failed(new TaskFault.WorkerLost(B)));
    assertThat(deliveredBlocks).isNotEmpty();

    onTaskStart = () -> {};
    gates.clear();
    assertThat(gather(stage).join().reports().getFirst().output().rows())
        .isEqualTo(TestStageRunner.routedTo(cuts, 0, 4 * ROWS).size());
    assertThat(deliveredBlocks).doesNotHaveDuplicates();
  }

  @Test
  void aTaskThatLacksOneInputKeepsTheOther() {
    List<TaskOutput> pieces = stages.generate(ROWS, 3).pieces();
    PhysicalPlan side = TestStageRunner.exchange(new ExchangeKind.Gather());
    List<Column> columns = TestStageRunner.COLUMNS;
    Stage stage =
        stages.stage(
            TestStageRunner.node(new UnionAll(columns, List.of(columns, columns)), side, side),
            Optional.empty(),
            Map.of(1, pieces.subList(2, 3), 3, pieces.subList(1, 2)));
    TaskInput all = TaskInput.Senders.OF_STAGE;
    TaskInput none = new TaskInput.Senders(Optional.of(List.of()), false);
    // The first task shares the input from C, and needs no other. So its start shows that this is
    // here.
    CompletableFuture<Void> gate = close(B);
    onTaskStart = () -> gate.completeExceptionally(new SilentWorkerException(B));

    Ran first =
        stages.run(
            stage, 2, i -> stages.task(A, 0, Map.of(1, all, 3, i == 0 ? none : all), List.of()));
    assertThat(first.outcomes().getLast())
        .isEqualTo(new TaskOutcome.Failed(new TaskFault.WorkerLost(B)));

    gates.clear();
    close(C).completeExceptionally(new SilentWorkerException(C));
    Ran again = stages.run(stage, 1, _ -> stages.task(A, 0, Map.of(1, all, 3, all), List.of()));
    assertThat(again.reports().getFirst().output().rows()).isEqualTo(ROWS / 3 * 2);
  }

  @Test
  void aWriteWaitsForTheCopyInAnotherRack() throws InterruptedException {
    CompletableFuture<Void> gate = close(B);
    var policy = new WriteDestination.CopyPolicy(false, List.of(C));
    var writing =
        CompletableFuture.supplyAsync(
            () -> stages.write(10, 1, destination(policy)), Thread::startVirtualThread);
    while (worker(C).store().inventory().isEmpty()) {
      Thread.sleep(1);
    }
    Thread.sleep(200);

    assertThat(writing).isNotDone();
    gate.complete(null);
    assertThat(writing.join().reports().getFirst().files().getFirst().holders()).contains(B);
  }

  private List<WorkerId> holdersAfterWriting(long attempt, boolean thirdMayWait) {
    TestStageRunner writer = new TestStageRunner(engine, attempt, ALL);
    writer.write(1000, 1, destination(new WriteDestination.CopyPolicy(thirdMayWait, List.of())));
    DataFile file = writer.execution().finishCopies().join().getFirst();
    file.holders().forEach(holder -> worker(holder).store().verify(file));
    return file.holders();
  }

  private static WriteDestination destination(WriteDestination.CopyPolicy policy) {
    return new WriteDestination(RoutingInterval.ALL, 0, 1, List.of(B, C), List.of(), policy);
  }

  private Stage gatherStage(Ran input) {
    return stages.stage(
        TestStageRunner.exchange(new ExchangeKind.Gather()),
        Optional.empty(),
        Map.of(0, input.pieces()));
  }

  private CompletableFuture<Ran> gather(Stage stage) {
    return gather(stage, A);
  }

  private CompletableFuture<Ran> gather(Stage stage, WorkerId receiver) {
    return CompletableFuture.supplyAsync(
        () ->
            stages.run(
                stage,
                1,
                _ -> stages.task(receiver, 0, Map.of(0, TaskInput.Senders.OF_STAGE), List.of())),
        Thread::startVirtualThread);
  }

  private CompletableFuture<Void> close(WorkerId peer) {
    return gates.computeIfAbsent(peer, _ -> new CompletableFuture<>());
  }

  private AtomicLong fetchedFrom(WorkerId peer) {
    return fetchedBlocks.computeIfAbsent(peer, _ -> new AtomicLong());
  }

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private WorkerApi gated(WorkerId peer) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              var gate = gates.getOrDefault(peer, CompletableFuture.completedFuture(null));
              return switch (arguments[0]) {
                case FileTransferChunk chunk -> gate.thenCompose(_ -> worker(peer).store(chunk));
                case ShuffleBlockRange range ->
                    gate.thenCompose(
                            _ -> {
                              IntStream.range(range.from(), range.to())
                                  .forEach(deliveredBlocks::add);
                              return worker(peer).fetch(range);
                            })
                        .whenComplete(
                            (_, _) -> fetchedFrom(peer).addAndGet(range.to() - range.from()));
                case OpenShuffleRequest request ->
                    worker(peer)
                        .open(request)
                        .thenApply(
                            opened -> {
                              opened.forEach(it -> fetchedFrom(peer).addAndGet(it.blocks().size()));
                              return opened;
                            });
                default -> method.invoke(worker(peer), arguments);
              };
            });
  }
}
