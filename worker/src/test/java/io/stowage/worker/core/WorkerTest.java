package io.stowage.worker.core;

import static io.stowage.worker.core.TestStageRunner.N;
import static io.stowage.worker.core.TestStageRunner.hash;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.execution.memory.MemoryReservation;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.worker.core.TestStageRunner.Ran;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two workers whose clock, and whose calls to each other, the test controls. */
class WorkerTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final TestStageRunner stages = new TestStageRunner(engine, 7, List.of(A, B));
  private volatile Instant now = Instant.EPOCH;
  private volatile UnaryOperator<ShufflePartitionData> tampering = partitionData -> partitionData;
  @TempDir Path folder;

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  @BeforeEach
  void start() {
    for (WorkerId id : List.of(A, B)) {
      WorkerResourceSpec spec = new WorkerResourceSpec(id, folder.resolve(id.name()), 1, 64 << 20);
      workers.put(id, new Worker(spec, this::tapped, () -> now, OperatorObserverFactory.NONE));
    }
  }

  @AfterEach
  void stop() {
    engine.close();
    workers.values().forEach(Worker::close);
  }

  private WorkerApi tapped(WorkerId id) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              calls.add(method.getName());
              return arguments[0] instanceof OpenShuffleRequest request
                  ? worker(id).open(request).thenApply(all -> all.stream().map(tampering).toList())
                  : method.invoke(worker(id), arguments);
            });
  }

  @Test
  void aSmallExchangeIsOneCallForEachPairOfWorkers() {
    Ran routed = stages.repartition(stages.generate(20_000, 16), hash(16), N);
    assertThat(routed.reports().stream().mapToLong(report -> report.output().rows()).sum())
        .isEqualTo(20_000);
    assertThat(calls).containsExactly("open", "open");
  }

  @Test
  void aLargeBroadcastIsFetchedOnceHoweverManyTasksReadIt() {
    Ran input = stages.generate(200_000, 1);
    PhysicalPlan broadcast = TestStageRunner.exchange(new ExchangeKind.Broadcast());
    stages.execution().release(stages.receive(broadcast, input, Optional.empty(), 2).pieces());
    List<String> forOneTask = List.copyOf(calls);
    calls.clear();
    assertThat(stages.receive(broadcast, input, Optional.empty(), 6).bytes())
        .isEqualTo(6 * input.bytes());
    assertThat(forOneTask).contains("fetch");
    assertThat(Collections.frequency(calls, "open")).isOne();
    assertThat(calls.size()).isLessThan(2 * forOneTask.size());
  }

  @Test
  void aShufflePartitionThatEndsShortIsAFault() {
    tampering =
        whole ->
            new ShufflePartitionData(
                whole.measure(), whole.sizes().subList(0, 1), whole.blocks().subList(0, 1));
    assertGatherBlamesB();
  }

  @Test
  void aFlippedBitIsAFault() {
    tampering =
        whole -> {
          byte[] block = whole.blocks().getFirst().array().clone();
          block[block.length / 2] ^= 1;
          return new ShufflePartitionData(
              whole.measure(), whole.sizes(), List.of(ByteBuffer.wrap(block)));
        };
    assertGatherBlamesB();
  }

  private void assertGatherBlamesB() {
    Ran input = stages.generate(30_000, 2);
    assertThat(
            stages
                .receive(
                    TestStageRunner.exchange(new ExchangeKind.Gather()), input, Optional.empty(), 1)
                .outcomes())
        .containsExactly(new TaskOutcome.Failed(new TaskFault.WorkerLost(B)));
  }

  @Test
  void rowsWithPaddedKeysGoWhereTheirTaskOutputStarts() {
    List<List<Value>> padded = List.of(List.of(Value.NULL, new Value.Text("padded")));
    Stage source =
        stages.stage(
            TestStageRunner.node(new Values(TestStageRunner.COLUMNS, padded)),
            Optional.of(hash(2)),
            Map.of());
    DeliveredProperties routed =
        DeliveredProperties.unordered(new Distribution.Partitioned(hash(2), List.of(N), false));
    PhysicalPlan held =
        TestStageRunner.claiming(
            routed, TestStageRunner.node(MaterializedScan.whole(0, TestStageRunner.COLUMNS)));
    Stage align =
        stages.stage(
            TestStageRunner.claiming(
                routed, TestStageRunner.node(new Exchange(new ExchangeKind.Align()), held)),
            Optional.of(hash(4)),
            Map.of());
    for (int half : List.of(0, 1)) {
      TaskInput piece =
          new TaskInput.TaskOutputs(
              stages
                  .run(
                      source,
                      1,
                      _ -> stages.task(A, half, Map.of(0, new TaskInput.Portion(0, 1)), List.of()))
                  .pieces());
      Ran quarters =
          stages.run(align, 2, i -> stages.task(B, 2 * half + i, Map.of(0, piece), List.of()));
      assertThat(quarters.reports())
          .extracting(report -> report.output().rows())
          .containsExactly(1L, 0L);
    }
  }

  @Test
  void aRetiredOutputIsReadUntilItIsDroppedAndThenBlamesNobody() {
    Ran input = stages.generate(30_000, 2);
    stages.execution().retire(input.pieces());
    assertThat(stages.repartition(input, hash(2), N).bytes()).isEqualTo(input.bytes());

    try (MemoryReservation operator = new MemoryReservation(worker(B).memory())) {
      operator.resize(worker(B).memory().capacity());
      worker(B).sweep();
    }
    var dropped =
        new TaskOutcome.Failed(new TaskFault.OutputDropped(B, input.pieces().getLast().task()));
    assertThat(stages.repartition(input, hash(2), N).outcomes()).containsExactly(dropped, dropped);
  }

  @Test
  void anExchangeBeyondMemoryIsWrittenOnce() {
    var movement = new ExchangeKind.Repartition(hash(2), List.of(N));
    var sampling =
        new Stage.Sampling(List.of(N), 1, Optional.of(new PlannedExchange(movement, false)));
    Stage source =
        new Stage(
            7,
            stages.nextId(),
            TestStageRunner.numbers(1_500_000),
            Optional.empty(),
            Map.of(),
            Map.of(),
            Optional.of(sampling));
    Ran input =
        stages.run(
            source, 1, _ -> stages.task(A, 0, Map.of(1, TaskInput.Portion.WHOLE), List.of()));
    PhysicalPlan none =
        TestStageRunner.node(new Filter(Literal.FALSE), TestStageRunner.exchange(movement));
    Ran read =
        stages.run(
            stages.stage(none, Optional.of(hash(2)), Map.of(1, input.pieces())),
            2,
            i -> stages.task(B, i, Map.of(1, TaskInput.Senders.OF_STAGE), List.of()));

    assertThat(read.reports().stream().mapToLong(it -> it.nodes().get(1).rows()).sum())
        .isEqualTo(1_500_000);
    assertThat(input.counters().spilledBytes())
        .isBetween(read.counters().wireBytes() / 2, read.counters().wireBytes() * 12 / 10);
    assertThat(read.counters().spilledBytes()).isLessThan(read.counters().wireBytes() / 10);
  }

  @Test
  void anAttemptLivesWhileItsLeaseIsRenewed() {
    TaskOutput piece = stages.generate(100, 1).pieces().getFirst();
    Duration most = WorkerApi.LEASE.multipliedBy(2).dividedBy(3);
    now = now.plus(most);
    worker(A).renew(List.of(7L)).join();
    now = now.plus(most);
    worker(A).sweep();
    assertThat(stages.rows(piece)).hasSize(100);

    now = now.plus(most);
    worker(A).sweep();
    assertThat(worker(A).memory().used()).isZero();
    assertThatThrownBy(() -> stages.rows(piece)).isInstanceOf(TaskFaultException.class);
  }

  @Test
  void anEndedAttemptLosesItsLoadedFilesAndRefusesLateWork() {
    ImmutableBytes csv = ImmutableBytes.copyOf("1\ta\n".getBytes(StandardCharsets.UTF_8));
    stages
        .execution()
        .load(
            A,
            1,
            TestStageRunner.FIELDS,
            new CopyInputChunk(
                csv, 1, new ResultRowFormat.Lines(false, '\t', '"', '"', "\\N", List.of())))
        .join();
    assertThat(worker(A).store().inventory()).hasSize(1);
    worker(A).end(7).join();
    assertThat(worker(A).store().inventory()).isEmpty();
    assertThat(EngineContractSuite.faultOf(stages.generate(1, 1)))
        .isInstanceOf(TaskFault.Declined.class);
  }
}
