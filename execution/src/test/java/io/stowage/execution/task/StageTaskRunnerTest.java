package io.stowage.execution.task;

import static io.stowage.execution.task.TestPlanBuilder.WORKER;
import static io.stowage.execution.task.TestPlanBuilder.node;
import static io.stowage.execution.task.TestPlanBuilder.numbers;
import static io.stowage.execution.task.TestPlanBuilder.sorted;
import static io.stowage.execution.task.TestPlanBuilder.stage;
import static io.stowage.execution.task.TestPlanBuilder.task;
import static io.stowage.model.property.Distribution.REPLICATED;
import static io.stowage.model.property.Distribution.SCATTERED;
import static io.stowage.model.property.Distribution.SINGLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.storage.disk.TempFolders;
import io.stowage.storage.store.LocalDataFileStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageTaskRunnerTest {
  private static final Column A = TestRowSet.column(0, DataType.BIGINT);
  private static final Column B = TestRowSet.column(1, DataType.BIGINT);
  private static final List<SortKey> BY_A = List.of(SortKey.ascending(A));
  private static final TaskInput WHOLE = new TaskInput.Portion(0, 1);
  private static final TaskInput SENDERS = TaskInput.Senders.OF_STAGE;

  @TempDir Path folder;
  private SharedWorkerResources resources;

  private record Run(TaskReport report, List<Long> values) {}

  @BeforeEach
  void start() {
    resources =
        new SharedWorkerResources(
            new MemoryPool(1 << 20),
            TempFolders.in(folder.resolve("spill")),
            LocalDataFileStore.in(folder.resolve("store")),
            1);
  }

  @AfterEach
  void nothingIsLeft() {
    assertThat(resources.memory().used()).isZero();
    assertThat(TestTaskContext.openFiles(folder.resolve("spill"))).isZero();
  }

  @Test
  void tasksCoverASeriesOnceEvenWhereItsProductsWrapAround() {
    Stage stage = stage(node(new GenerateSeries(A, Long.MIN_VALUE, 1L << 62, 4), SCATTERED));
    assertThat(
            IntStream.range(0, 7)
                .boxed()
                .flatMap(
                    i ->
                        run(stage, task(i, Map.of(0, new TaskInput.Portion(i, 7))))
                            .values()
                            .stream()))
        .containsExactly(Long.MIN_VALUE, -(1L << 62), 0L, 1L << 62);
  }

  @Test
  void countsRowsEverywhereAndBytesWhereTheNaivePlanMovesThem() {
    Expr large = FunctionCall.predicate(ScalarFunction.GREATER, A, Literal.bigint(89));
    PhysicalPlan filter = node(new Filter(large), SINGLE, series(A, 100));
    Run run =
        run(stage(node(new Limit(List.of(), 2, 3), SINGLE, filter)), task(0, Map.of(2, WHOLE)));
    assertThat(run.values()).containsExactly(92L, 93L, 94L);
    assertThat(run.report().nodes())
        .containsExactly(new DataSize(3, 27), new DataSize(10, 90), new DataSize(100, 0));
  }

  @Test
  void expandsEachRowOncePerVariant() {
    Expand expand =
        new Expand(List.of(), List.of(B), List.of(List.of(A), List.of(Literal.bigint(7))));
    assertThat(run(stage(node(expand, SINGLE, series(A, 2))), task(0, Map.of(1, WHOLE))).values())
        .containsExactlyInAnyOrder(0L, 1L, 7L, 7L);
  }

  @Test
  void aUnionReadsTheInputsThatTheTaskNamesAndMergesIfItClaimsAnOrder() {
    Column other = TestRowSet.column(2, DataType.BIGINT);
    UnionAll union = new UnionAll(List.of(A), List.of(List.of(B), List.of(other)));
    Stage plain = stage(node(union, SINGLE, series(B, 3), series(other, 2)));
    Stage merging = stage(sorted(union, SINGLE, BY_A, series(B, 3), series(other, 2)));
    Task both = task(0, Map.of(1, WHOLE, 2, WHOLE));
    assertThat(run(plain, task(0, Map.of(2, WHOLE))).values()).containsExactly(0L, 1L);
    assertThat(run(plain, both).values()).containsExactly(0L, 1L, 2L, 0L, 1L);
    assertThat(run(merging, both).values()).containsExactly(0L, 0L, 1L, 1L, 2L);
  }

  @Test
  void anExchangeMergesIfItClaimsAnOrderAndTheFingerprintSeesOnlyTheRows() {
    Exchange gather = new Exchange(new ExchangeKind.Gather());
    PhysicalPlan held = node(MaterializedScan.whole(0, List.of(A)), SCATTERED);
    Task task = task(0, Map.of(0, SENDERS));
    FakeTaskOutputReader inputs = new FakeTaskOutputReader(numbers(1, 4), numbers(2, 2));
    Run plain = run(stage(node(gather, SINGLE, held)), task, inputs);
    Run merged = run(stage(sorted(gather, SINGLE, BY_A, held)), task, inputs);
    Run other =
        run(stage(node(gather, SINGLE, held)), task, new FakeTaskOutputReader(numbers(1, 4, 3, 3)));
    assertThat(plain.values()).containsExactly(1L, 4L, 2L, 2L);
    assertThat(merged.values()).containsExactly(1L, 2L, 2L, 4L);
    assertThat(plain.report().fingerprint())
        .isEqualTo(merged.report().fingerprint())
        .isNotEqualTo(other.report().fingerprint());
  }

  @Test
  void samplesEvenlySpacedKeys() {
    Optional<Stage.Sampling> ten = Optional.of(new Stage.Sampling(List.of(A), 10));
    Stage stage = new Stage(1, 1, series(A, 100_000), Optional.empty(), Map.of(), Map.of(), ten);
    assertThat(run(stage, task(0, Map.of(0, WHOLE))).report().sample())
        .extracting(key -> ((Value.Whole) key.getFirst()).value() / 10_000)
        .containsExactlyElementsOf(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void tasksThatShareATaskOutputTakeEachRowOnceAlsoWithPaddedKeys() {
    Routing routing = new Routing.Range(List.of(DataType.BIGINT), List.of(SortDirection.ASC));
    Scheme coarse = Scheme.of(routing, List.of(RoutingPoint.of(new Value.Whole(10))));
    Scheme cuts = coarse.cutAt(List.of(RoutingPoint.of(new Value.Whole(5))));
    Batch rows =
        Batch.of(3, new LongVector(new long[] {1, 7, -1}, new boolean[] {false, false, true}, 3));
    Distribution padded = new Distribution.Partitioned(coarse, List.of(A), false);
    Stage stage = stage(node(MaterializedScan.whole(0, List.of(A)), padded), cuts, Map.of());
    TaskInput piece =
        new TaskInput.TaskOutputs(
            List.of(new TaskOutput(0, WORKER, coarse.interval(0), DataSize.ZERO)));
    assertThat(run(stage, task(0, Map.of(0, piece)), new FakeTaskOutputReader(rows)).values())
        .containsExactly(1L, null);
    assertThat(run(stage, task(1, Map.of(0, piece)), new FakeTaskOutputReader(rows)).values())
        .containsExactly(7L);
  }

  @Test
  void scansMergeTheRunsThatWereWrittenAndCutThemByAKeyTheyDoNotReturn() {
    Scheme one = Scheme.hash(List.of(DataType.BIGINT), 1);
    Layout layout =
        new Layout(
            new TablePartitioning.Partitioned(one, List.of(1), one),
            List.of(new SortField(0, SortDirection.ASC)));
    Stage.FieldsAndLayout shape =
        new Stage.FieldsAndLayout(
            List.of(new Field("a", DataType.BIGINT), new Field("b", DataType.BIGINT)), layout);
    TaskInput files = new TaskInput.Files(List.of(write(shape, 0), write(shape, 1)));
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), 3);
    TableScan scan =
        new TableScan(
            new Scan("t", List.of(A), List.of(0), Literal.TRUE), List.of(RoutingInterval.ALL));
    Distribution byB = new Distribution.Partitioned(one, List.of(B), true);
    Stage stage = stage(sorted(scan, byB, BY_A), cuts, Map.of("t", shape));
    for (int partition = 0; partition < 3; partition++) {
      int own = partition;
      Run run = run(stage, task(partition, Map.of(0, files)));
      assertThat(run.values())
          .isEqualTo(
              LongStream.range(0, 20_000)
                  .filter(
                      key ->
                          cuts.partitionOf(cuts.routing().pointOf(List.of(new Value.Whole(key))))
                              == own)
                  .boxed()
                  .toList());
      assertThat(run.report().counters().scannedRows()).isEqualTo(20_000);
    }
  }

  @Test
  void tasksLoadABroadcastSideOnceAndAllReportItsMeasures() {
    FakeTaskOutputReader inputs = new FakeTaskOutputReader(numbers(3, 50, 97));
    List<Run> runs;
    try (StageTaskRunner runner = new StageTaskRunner(broadcastJoin(), resources)) {
      runs =
          IntStream.range(0, 8)
              .parallel()
              .mapToObj(i -> run(runner, probing(i, 8), inputs))
              .toList();
    }
    assertThat(runs).flatExtracting(Run::values).containsExactly(3L, 50L, 97L);
    assertThat(inputs.opened()).hasValue(1);
    assertThat(runs)
        .extracting(run -> run.report().nodes().get(2))
        .containsOnly(new DataSize(3, 27));
    assertThat(runs.stream().mapToLong(run -> run.report().counters().scannedRows()).sum())
        .isEqualTo(3);
  }

  @Test
  void anotherTaskLoadsTheBroadcastSideIfTheFirstIsCancelled() {
    FakeTaskOutputReader inputs = new FakeTaskOutputReader(numbers(3), numbers(4));
    CancellationToken cancellation = new CancellationToken();
    TaskInputOutput cancelling =
        new TaskInputOutput(inputs, _ -> {}, cancellation, (_, _, _) -> cancellation.cancel());
    try (StageTaskRunner runner = new StageTaskRunner(broadcastJoin(), resources)) {
      assertThatThrownBy(() -> runner.run(probing(0, 1), cancelling))
          .hasMessageContaining("cancelled");
      assertThat(resources.memory().used()).isZero();
      assertThat(run(runner, probing(0, 1), inputs).values()).containsExactly(3L, 4L);
    }
  }

  @Test
  void aTaskThatFailsAfterSpillingReleasesEverything() {
    Expr failsLate =
        FunctionCall.of(
            ScalarFunction.DIVIDE,
            DataType.BIGINT,
            A,
            FunctionCall.of(ScalarFunction.SUBTRACT, DataType.BIGINT, A, Literal.bigint(900_000)));
    PhysicalPlan project =
        node(
            new Project(List.of(new Project.Assignment(B, failsLate))),
            SINGLE,
            series(A, 1_000_000));
    Stage stage = stage(node(new Sort(List.of(SortKey.ascending(B)), 0), SINGLE, project));
    assertThatThrownBy(() -> run(stage, task(0, Map.of(2, WHOLE))))
        .isInstanceOfSatisfying(
            StowageException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.DIVISION_BY_ZERO));
    assertThat(folder.resolve("spill")).isEmptyDirectory();
  }

  private static PhysicalPlan series(Column column, long count) {
    return node(new GenerateSeries(column, 0, 1, count), SCATTERED);
  }

  private static Stage broadcastJoin() {
    PhysicalPlan held = node(MaterializedScan.whole(0, List.of(B)), SCATTERED);
    Join join =
        new Join(JoinKind.INNER, List.of(new Join.Key(A, B, false)), Literal.TRUE, List.of(B));
    PhysicalPlan broadcast = node(new Exchange(new ExchangeKind.Broadcast()), REPLICATED, held);
    return stage(node(new HashJoin(join, JoinSide.RIGHT), SCATTERED, series(A, 100), broadcast));
  }

  private static Task probing(int index, int count) {
    return task(index, Map.of(1, new TaskInput.Portion(index, count), 2, SENDERS));
  }

  /** A file of every other number from {@code first}, in both fields. */
  private DataFile write(Stage.FieldsAndLayout shape, int first) {
    LogicalWrite write =
        new LogicalWrite(
            "t",
            shape.fields(),
            List.of(A, A),
            Optional.of(shape.layout().partitioning()),
            shape.layout().order(),
            List.of());
    PhysicalPlan rows = node(new GenerateSeries(A, first, 2, 10_000), SINGLE);
    WriteDestination all = new WriteDestination(RoutingInterval.ALL, 0, List.of(), List.of());
    Stage stage = stage(node(new TableWrite(write, shape.layout(), List.of()), SINGLE, rows));
    Run run = run(stage, new Task(first, WORKER, 0, Map.of(1, WHOLE), List.of(all)));
    assertThat(run.report().output()).isEqualTo(new DataSize(10_000, 170_000));
    assertThat(run.report().files()).hasSize(1);
    return run.report().files().getFirst();
  }

  private Run run(Stage stage, Task task) {
    return run(stage, task, new FakeTaskOutputReader());
  }

  private Run run(Stage stage, Task task, TaskOutputReader inputs) {
    try (StageTaskRunner runner = new StageTaskRunner(stage, resources)) {
      return run(runner, task, inputs);
    }
  }

  private static Run run(StageTaskRunner runner, Task task, TaskOutputReader inputs) {
    List<Long> values = new ArrayList<>();
    Consumer<Batch> firstColumn =
        batch -> {
          LongVector column = (LongVector) batch.column(0);
          IntStream.range(0, batch.rows())
              .forEach(row -> values.add(column.isNull(row) ? null : column.values()[row]));
        };
    return new Run(
        runner
            .run(task, new TaskInputOutput(inputs, firstColumn, new CancellationToken()))
            .report(),
        values);
  }
}
