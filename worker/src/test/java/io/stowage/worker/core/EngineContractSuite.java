package io.stowage.worker.core;

import static io.stowage.worker.core.TestStageRunner.N;
import static io.stowage.worker.core.TestStageRunner.claiming;
import static io.stowage.worker.core.TestStageRunner.exchange;
import static io.stowage.worker.core.TestStageRunner.hash;
import static io.stowage.worker.core.TestStageRunner.node;
import static io.stowage.worker.core.TestStageRunner.range;
import static io.stowage.worker.core.TestStageRunner.routedTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.worker.core.TestStageRunner.Ran;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the native engine does over four workers, whatever carries its calls. */
public abstract class EngineContractSuite {
  /**
   * So little that the larger tests overflow to files, and need more than one request per
   * partition.
   */
  protected static final long MEMORY = 2 << 20;

  protected static final List<WorkerId> WORKERS =
      IntStream.range(0, 4).mapToObj(i -> new WorkerId("w" + i)).toList();

  @TempDir protected Path folder;
  protected TestStageRunner stages;

  protected abstract ExecutionEngine start();

  protected abstract Worker worker(WorkerId id);

  protected abstract void kill(WorkerId id);

  protected abstract void restart(WorkerId id);

  protected abstract void stop();

  @BeforeEach
  void open() {
    stages = new TestStageRunner(start(), 7, WORKERS);
  }

  @AfterEach
  void freesAllMemory() throws InterruptedException {
    try {
      stages.execution().close();
      for (int i = 0; i < 500 && memoryInUse() != 0; i++) {
        Thread.sleep(10);
      }
      assertThat(memoryInUse()).isZero();
    } finally {
      stop();
    }
  }

  private long memoryInUse() {
    return WORKERS.stream().mapToLong(id -> worker(id).memory().used()).sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 2_000, 200_000})
  void repartitionsStablyAndAgainUnderOtherCuts(int count) {
    Ran input = stages.generate(count, 6);
    for (Scheme cuts : List.of(hash(2), hash(7), hash(2))) {
      Ran routed = stages.repartition(input, cuts, N);
      assertThat(routed.counters().shuffledBytes()).isEqualTo(input.bytes());
      assertThat(routed.counters().wireBytes()).isGreaterThanOrEqualTo(16L * count);
      assertThat(routed.counters().localWireBytes())
          .as("each worker keeps some of its rows")
          .isBetween(count / 10L, routed.counters().wireBytes() * 9 / 10);
      for (int p = 0; p < cuts.partitions(); p++) {
        assertThat(stages.numbersOf(routed.pieces().get(p))).isEqualTo(routedTo(cuts, p, count));
      }
    }
  }

  @Test
  void routesByLiterals() {
    Scheme cuts = hash(5);
    Ran routed = stages.repartition(stages.generate(100, 3), cuts, Literal.bigint(3));
    int partition = cuts.partitionOf(cuts.routing().pointOf(List.of(new Value.Whole(3))));
    assertThat(stages.numbersOf(routed.pieces().get(partition))).isEqualTo(range(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150_000})
  void mergesSortedSenders(int count) {
    Ran routed = stages.repartition(stages.generate(count, 4), hash(9), N);
    DeliveredProperties sorted =
        new DeliveredProperties(Distribution.SINGLE, List.of(SortKey.ascending(N)));
    Ran gathered =
        stages.receive(
            claiming(sorted, exchange(new ExchangeKind.Gather())), routed, Optional.empty(), 1);
    assertThat(stages.numbersOf(gathered.pieces().getFirst())).isEqualTo(range(count));
    assertThat(gathered.counters().shuffledBytes()).isEqualTo(routed.bytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 60_000})
  void countsABroadcastOnceForEachWorker(int count) {
    Ran input = stages.generate(count, 3);
    Ran all = stages.receive(exchange(new ExchangeKind.Broadcast()), input, Optional.empty(), 8);
    assertThat(all.counters().shuffledBytes()).isEqualTo(4 * input.bytes());
    all.pieces().forEach(piece -> assertThat(stages.numbersOf(piece)).isEqualTo(range(count)));
  }

  @Test
  void alignsByMovingOnlyRemoteRowsOfTheInterval() {
    Ran halves = stages.repartition(stages.generate(5000, 4), hash(2), N);
    DeliveredProperties routed =
        DeliveredProperties.unordered(new Distribution.Partitioned(hash(2), List.of(N), true));
    PhysicalPlan held = claiming(routed, node(MaterializedScan.whole(0, TestStageRunner.COLUMNS)));
    Scheme cuts = hash(4);
    Ran quarters =
        stages.run(
            stages.stage(
                claiming(routed, node(new Exchange(new ExchangeKind.Align()), held)),
                Optional.of(cuts),
                Map.of()),
            4,
            p -> {
              TaskInput half = new TaskInput.TaskOutputs(List.of(halves.pieces().get(p / 2)));
              return stages.task(WORKERS.get(p), p, Map.of(0, half), List.of());
            });
    for (int p = 0; p < 4; p++) {
      TaskReport report = quarters.reports().get(p);
      assertThat(stages.numbersOf(quarters.pieces().get(p))).isEqualTo(routedTo(cuts, p, 5000));
      assertThat(report.counters().shuffledBytes()).isEqualTo(p == 0 ? 0 : report.output().bytes());
    }
  }

  @Test
  void blamesTheHolderOfTaskOutputsThatAreGone() {
    Ran input = stages.generate(1000, 4);
    TaskOutcome lost = new TaskOutcome.Failed(new TaskFault.WorkerLost(WORKERS.get(2)));
    kill(WORKERS.get(2));
    assertThat(stages.repartition(input, hash(4), N).outcomes()).containsOnly(lost);
    restart(WORKERS.get(2));
    assertThat(stages.repartition(input, hash(4), N).outcomes()).containsOnly(lost);
    assertThatThrownBy(() -> stages.rows(input.pieces().get(2)))
        .isInstanceOf(StowageException.class);
  }

  @Test
  void reportsTheJobsOwnErrorForEveryTask() {
    Expr quotient = FunctionCall.of(ScalarFunction.DIVIDE, DataType.BIGINT, Literal.bigint(1), N);
    Project divide =
        new Project(List.of(new Project.Assignment(new Column(3, "q", DataType.BIGINT), quotient)));
    Stage stage =
        stages.stage(
            node(divide, node(new GenerateSeries(N, 0, 1, 1L << 50))), Optional.empty(), Map.of());
    Ran ran =
        stages.run(
            stage,
            2,
            i ->
                stages.task(
                    WORKERS.getFirst(), 0, Map.of(1, new TaskInput.Portion(i, 2)), List.of()));
    assertThat(ran.outcomes())
        .containsOnly(
            new TaskOutcome.Failed(
                new TaskFault.JobError(SqlState.DIVISION_BY_ZERO, "division by zero")));
  }

  @Test
  void cancellingFreesTheSlots() {
    PhysicalPlan endless =
        node(
            new Filter(FunctionCall.predicate(ScalarFunction.IS_NULL, N)),
            node(new GenerateSeries(N, 0, 1, 1L << 50)));
    List<Task> tasks =
        IntStream.range(0, 4)
            .mapToObj(
                i ->
                    stages.task(
                        WORKERS.getFirst(), 0, Map.of(1, new TaskInput.Portion(i, 4)), List.of()))
            .toList();
    Ran input = stages.generate(100, 1);
    var running = stages.execution().run(stages.stage(endless, Optional.empty(), Map.of()), tasks);

    Stage gather =
        stages.stage(
            exchange(new ExchangeKind.Gather()), Optional.empty(), Map.of(0, input.pieces()));
    Ran served =
        stages.run(
            gather,
            1,
            _ -> stages.task(WORKERS.get(1), 0, Map.of(0, TaskInput.Senders.OF_STAGE), List.of()));
    assertThat(served.bytes()).as("served while every slot is busy").isEqualTo(input.bytes());

    running.cancel(false);
    assertThat(stages.generate(100, 1).bytes()).isEqualTo(input.bytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 200_000})
  void copiesSurviveTheWriterAndARestart(int count) {
    Ran written = stages.write(count, WORKERS.subList(1, 3), List.of());
    DataFile reported = written.reports().getFirst().files().getFirst();
    assertThat(reported.holders()).startsWith(WORKERS.getFirst()).hasSizeGreaterThanOrEqualTo(2);
    List<DataFile> files = stages.execution().finishCopies().join();
    assertThat(files)
        .allSatisfy(file -> assertThat(file.holders()).hasSameElementsAs(WORKERS.subList(0, 3)));
    assertThat(written.counters().replicaBytes())
        .isEqualTo(2 * files.stream().mapToLong(DataFile::size).sum());
    for (WorkerId holder : WORKERS.subList(0, 3)) {
      restart(holder);
      assertThat(stages.numbersOf(stages.scan(holder, files).pieces().getFirst()))
          .isEqualTo(range(count));
    }
  }

  @Test
  void takesASpareOnlyIfNoMemberAnswersAndDeclinesWithNone() {
    List<WorkerId> members = WORKERS.subList(1, 3);
    List<WorkerId> spares = List.of(WORKERS.get(3));
    kill(WORKERS.get(1));
    assertThat(holdersOf(stages.write(10, members, spares)))
        .containsExactly(WORKERS.get(0), WORKERS.get(2));
    kill(WORKERS.get(2));
    assertThat(holdersOf(stages.write(10, members, spares)))
        .containsExactly(WORKERS.get(0), WORKERS.get(3));
    kill(WORKERS.get(3));
    assertThat(faultOf(stages.write(10, members, spares))).isInstanceOf(TaskFault.Declined.class);
    assertThat(holdersOf(stages.write(10, List.of(), List.of()))).containsExactly(WORKERS.get(0));
  }

  @Test
  void namesAMissingFileAndCopiesIt() {
    List<DataFile> files = stages.write(10, List.of(), List.of()).reports().getFirst().files();
    DataFile file = files.getFirst();
    assertThat(faultOf(stages.scan(WORKERS.get(1), files)))
        .isInstanceOfSatisfying(
            TaskFault.BadReplica.class, bad -> assertThat(bad.file()).isEqualTo(file.id()));
    assertThat(stages.execution().copy(file, WORKERS.get(2), WORKERS.get(1)).join()).isFalse();
    assertThat(stages.execution().copy(file, WORKERS.get(0), WORKERS.get(1)).join()).isTrue();
    assertThat(stages.scan(WORKERS.get(1), files).reports().getFirst().output().rows())
        .isEqualTo(10);
  }

  @Test
  void loadsCsvAndNamesTheLineOfAnError() {
    TaskOutcome.Done loaded = (TaskOutcome.Done) load("1,\"a,b\"\n2,\n");
    Ran scanned = stages.scan(WORKERS.getFirst(), loaded.report().files());
    assertThat(stages.rows(scanned.pieces().getFirst()))
        .containsExactly(List.of("1", "a,b"), List.of("2", "null"));
    assertThat(((TaskOutcome.Failed) load("1,a\nx,b\n")).fault())
        .isInstanceOfSatisfying(
            TaskFault.JobError.class, error -> assertThat(error.message()).contains("line 42"));
  }

  private TaskOutcome load(String csv) {
    ImmutableBytes bytes = ImmutableBytes.copyOf(csv.getBytes(StandardCharsets.UTF_8));
    CopyInputChunk chunk =
        new CopyInputChunk(
            bytes, 41, new ResultRowFormat.Lines(true, ',', '"', '"', "", List.of()));
    return stages
        .execution()
        .load(WORKERS.getFirst(), stages.nextId(), TestStageRunner.FIELDS, chunk)
        .join();
  }

  protected static List<WorkerId> holdersOf(Ran written) {
    return written.reports().getFirst().files().getFirst().holders();
  }

  protected static TaskFault faultOf(Ran ran) {
    return ((TaskOutcome.Failed) ran.outcomes().getFirst()).fault();
  }
}
