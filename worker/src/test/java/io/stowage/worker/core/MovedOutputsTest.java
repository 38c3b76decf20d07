package io.stowage.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.WorkerApi;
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
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A sender stops at any call, and its outputs are made again elsewhere. The receiver gets each row
 * once, and fetches nothing of other senders twice.
 */
class MovedOutputsTest {
  private static final WorkerId RECEIVER = new WorkerId("receiver");
  private static final WorkerId STOPPING = new WorkerId("stopping");
  private static final WorkerId HEALTHY = new WorkerId("healthy");
  private static final Scheme CUTS = TestStageRunner.hash(2);
  private static final int ROWS = 400_000;
  private static final long AMPLE = 64 << 20;

  /** Most of the input is then fetched while the task runs. */
  private static final long SCARCE = 4 << 20;

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, List.of(HEALTHY, STOPPING));
  private final Queue<List<Integer>> blocksOfHealthy = new ConcurrentLinkedQueue<>();
  private final AtomicInteger callsLeft = new AtomicInteger(Integer.MAX_VALUE);
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final CompletableFuture<Void> repeated = new CompletableFuture<>();
  private volatile boolean hangs = true;
  private volatile Runnable onTaskStart = () -> {};

  @TempDir Path folder;

  @AfterEach
  void stop() {
    engine.close();
    workers.values().forEach(Worker::close);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachRowArrivesOnce(int seed) {
    var random = new SplittableRandom(seed);
    boolean streams = seed % 2 == 1;
    start(streams ? SCARCE : AMPLE);
    List<TaskOutput> senders = stages.generate(ROWS, 2 << random.nextInt(5)).pieces();
    hangs = random.nextBoolean();
    callsLeft.set(random.nextInt(2 + senders.size() / 4));

    Task task = receiver();
    var running = stages.execution().run(receiving(senders), List.of(task));
    CompletableFuture.anyOf(stopped, running).join();
    repeat(senders, random.nextBoolean() ? RECEIVER : HEALTHY, task);

    TaskOutcome outcome = running.orTimeout(1, TimeUnit.MINUTES).join().getFirst();
    assertThat(blocksOfHealthy).doesNotHaveDuplicates();
    // A task that has used some of a sender's blocks cannot go on with another's.
    if (!(streams && outcome.equals(new TaskOutcome.Failed(new TaskFault.WorkerLost(STOPPING))))) {
      assertHasEachRowOnce(outcome);
    }
  }

  @Test
  void aRunningTaskFollowsAMoveAndLeavesItsOnlyCoreToTheRepeat() {
    start(SCARCE);
    List<TaskOutput> senders = stages.generate(ROWS, 32).pieces();
    onTaskStart = () -> callsLeft.set(0);

    Task task = receiver();
    var running = stages.execution().run(receiving(senders), List.of(task));
    stopped.orTimeout(1, TimeUnit.MINUTES).join();
    repeat(senders, RECEIVER, task);

    assertHasEachRowOnce(running.orTimeout(1, TimeUnit.MINUTES).join().getFirst());
    assertThat(blocksOfHealthy).doesNotHaveDuplicates();
  }

  @Test
  void theNewsMayComeBeforeTheTask() {
    start(AMPLE);
    List<TaskOutput> senders = stages.generate(ROWS, 2).pieces();
    callsLeft.set(0);
    Task task = receiver();
    repeat(senders, HEALTHY, task);

    assertHasEachRowOnce(
        stages.execution().run(receiving(senders), List.of(task)).join().getFirst());
    assertThat(stopped).isNotDone();
  }

  private void assertHasEachRowOnce(TaskOutcome outcome) {
    assertThat(outcome).isInstanceOf(TaskOutcome.Done.class);
    TaskReport report = ((TaskOutcome.Done) outcome).report();
    var output = new TaskOutput(report.task(), RECEIVER, CUTS.interval(0), report.output());
    assertThat(stages.numbersOf(output).stream().sorted().toList())
        .isEqualTo(TestStageRunner.routedTo(CUTS, 0, ROWS));
    assertThat(report.counters().shuffledBytes()).isEqualTo(report.output().bytes());
  }

  private Task receiver() {
    return stages.task(RECEIVER, 0, Map.of(0, TaskInput.Senders.OF_STAGE), List.of());
  }

  private Stage receiving(List<TaskOutput> senders) {
    return stages.stage(
        TestStageRunner.exchange(new ExchangeKind.Repartition(CUTS, List.of(TestStageRunner.N))),
        Optional.of(CUTS),
        Map.of(0, senders));
  }

  private void repeat(List<TaskOutput> senders, WorkerId worker, Task reader) {
    Stage stage = stages.stage(TestStageRunner.numbers(ROWS), Optional.empty(), Map.of());
    for (int i = 1; i < senders.size(); i += 2) {
      Map<Integer, TaskInput> portion = Map.of(1, new TaskInput.Portion(i, senders.size()));
      var task = new Task(stages.nextId(), worker, 0, portion, List.of(), Optional.empty(), true);
      assertThat(stages.run(stage, 1, _ -> task).reports()).hasSize(1);
      var move = new Redirection.Move(senders.get(i).task(), task.id(), worker);
      stages
          .execution()
          .redirect(RECEIVER, new Redirection(reader.id(), List.of(move), List.of(STOPPING)));
    }
    repeated.complete(null);
  }

  private void start(long memoryOfReceiver) {
    for (WorkerId id : List.of(RECEIVER, STOPPING, HEALTHY)) {
      long memory = id.equals(RECEIVER) ? memoryOfReceiver : AMPLE;
      workers.put(
          id,
          new Worker(
              new WorkerResourceSpec(
                  id, List.of(folder.resolve(id.name())), 1, memory, ComputedCopyMode.NEVER),
              this::watched,
              InstantSource.system(),
              (stage, task) -> {
                onTaskStart.run();
                return OperatorObserverFactory.NONE.of(stage, task);
              }));
    }
  }

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private WorkerApi watched(WorkerId peer) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              if (peer.equals(STOPPING) && callsLeft.getAndDecrement() <= 0) {
                stopped.complete(null);
                var failure = new SilentWorkerException(peer);
                return hangs
                    ? repeated.thenCompose(_ -> CompletableFuture.failedFuture(failure))
                    : CompletableFuture.failedFuture(failure);
              }
              if (peer.equals(HEALTHY) && arguments[0] instanceof ShuffleBlockRange range) {
                IntStream.range(range.from(), range.to())
                    .forEach(it -> blocksOfHealthy.add(List.of(range.partition().task(), it)));
              }
              return method.invoke(worker(peer), arguments);
            });
  }
}
