package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.ExchangeRelayPlan;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.TaskPlanner;
import io.stowage.coordinator.taskplanning.TaskPlanningResult;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableScan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proves facts about an input by running it where it is stored. No rows move, and none are kept.
 */
record InPlaceRowCounter(
    AttemptDataTracker data,
    TaskDispatcher dispatcher,
    ExchangeRelayPlan.Limits limits,
    IntSupplier stageIds,
    Consumer<StageExecution> onFinished) {
  private static final int POWERS_OF_FOUR = 16;
  private static final int PARTS_OF_LAST_TABLE = 8;

  /** The size of an input's first rows, which are read until about {@code bytes} are proven. */
  DataSize firstRows(PhysicalPlan input, long bytes) throws InterruptedException {
    return firstRows(input, tasksOf(limited(input, 1)), bytes);
  }

  /**
   * Whether an input only filters tables and joins them. The inner joins of parts of those then
   * give a part of it.
   */
  static boolean onlyJoinsTables(PhysicalPlan input) {
    return input
        .nodes()
        .allMatch(
            node ->
                switch (node.operator()) {
                  case TableScan _, Filter _, Project _, Sort _, Exchange _, Fold _ -> true;
                  case PhysicalJoin joining -> !joining.join().kind().isFilter();
                  case PhysicalOperator _ -> false;
                });
  }

  /**
   * Like {@link #firstRows}, for such an input without its exchanges. Each task joins another
   * combination of parts that its worker holds, one of each table.
   */
  DataSize firstLocalPairs(PhysicalPlan joins, long bytes) throws InterruptedException {
    PhysicalPlan local = withoutExchanges(joins);
    Iterator<List<TaskAssignment>> byScan =
        tasksOf(limited(local, 1)).stream()
            .collect(
                Collectors.groupingBy(
                    task -> task.inputs().keySet(), LinkedHashMap::new, Collectors.toList()))
            .values()
            .iterator();
    List<TaskAssignment> tasks = byScan.hasNext() ? byScan.next() : List.of();
    while (byScan.hasNext()) {
      List<TaskAssignment> parts = byScan.next();
      int most = byScan.hasNext() ? 1 : PARTS_OF_LAST_TABLE;
      tasks = tasks.stream().flatMap(task -> withEachOf(parts, task).limit(most)).toList();
    }
    long scans = local.nodes().filter(node -> node.inputs().isEmpty()).count();
    return firstRows(
        local, tasks.stream().filter(task -> task.inputs().size() == scans).toList(), bytes);
  }

  private Stream<TaskAssignment> withEachOf(List<TaskAssignment> parts, TaskAssignment task) {
    return parts.stream()
        .filter(
            part ->
                AssignedInput.areReadableOn(
                    task.preferred().getFirst(), part.inputs().values(), data))
        .map(part -> task.with(part.inputs()));
  }

  private static PhysicalPlan withoutExchanges(PhysicalPlan node) {
    List<PhysicalPlan> inputs =
        node.inputs().stream().map(InPlaceRowCounter::withoutExchanges).toList();
    if (node.operator() instanceof Exchange
        || node.operator() instanceof Sort
        || node.operator() instanceof Fold) {
      return inputs.getFirst();
    }
    return new PhysicalPlan(
        node.operator() instanceof PhysicalJoin joining ? matchesOf(joining) : node.operator(),
        inputs,
        new DeliveredProperties(Distribution.SCATTERED, List.of()),
        node.estimate());
  }

  /** A row that has no match in one part may have one in another, so it must not be padded. */
  private static HashJoin matchesOf(PhysicalJoin joining) {
    Join join = joining.join();
    return new HashJoin(
        new Join(JoinKind.INNER, join.keys(), join.residual(), join.output()),
        joining instanceof HashJoin hash ? hash.build() : JoinSide.RIGHT);
  }

  private DataSize firstRows(PhysicalPlan input, List<TaskAssignment> tasks, long bytes)
      throws InterruptedException {
    double rowBytes = (double) input.estimate().bytes() / input.estimate().rows();
    long rowsPerTask = (long) (1 + 2 / rowBytes * (double) bytes / tasks.size());
    return run(limited(input, rowsPerTask), tasks).stream()
        .map(report -> report.nodes().get(2))
        .reduce(DataSize.ZERO, DataSize::plus);
  }

  /**
   * The most rows of an input that agree in some keys. Each task counts the rows of its groups.
   * Reports tell only how many rows each operator returns, so a chain of filters shows which powers
   * of four the largest count exceeds.
   */
  double mostRowsOfOneKey(PhysicalPlan input, List<Column> keys) throws InterruptedException {
    int id = input.columns().stream().mapToInt(Column::id).max().orElse(0) + 1;
    Column rows = new Column(id, "rows", DataType.BIGINT);
    var count =
        new AggregateCall(rows, AggregateFunction.COUNT, Optional.empty(), Optional.empty());
    PhysicalPlan stage =
        PhysicalPlan.scattered(new HashAggregate(Aggregate.of(keys, List.of(count))), input);
    for (int power = 0; power < POWERS_OF_FOUR; power++) {
      Expr exceeds =
          FunctionCall.predicate(ScalarFunction.GREATER, rows, Literal.bigint(1L << (2 * power)));
      stage = PhysicalPlan.scattered(new Filter(exceeds), stage);
    }
    return run(stage, tasksOf(stage)).stream()
        .mapToLong(
            report ->
                report.nodes().stream()
                    .limit(POWERS_OF_FOUR)
                    .filter(passed -> passed.rows() > 0)
                    .count())
        .mapToDouble(
            exceeded ->
                exceeded < POWERS_OF_FOUR
                    ? Math.pow(4, (double) exceeded)
                    : OutputSizeUpperBound.UNLIMITED)
        .reduce(Double::sum)
        .orElse(OutputSizeUpperBound.UNLIMITED);
  }

  /** The rows are weighed where they enter the limit, so none of their values need be kept. */
  private static PhysicalPlan limited(PhysicalPlan input, long rows) {
    return PhysicalPlan.scattered(
        Project.keeping(List.of()),
        new PhysicalPlan(
            new PartialLimit(rows), List.of(input), input.delivered(), input.estimate()));
  }

  private List<TaskAssignment> tasksOf(PhysicalPlan stage) {
    return TaskPlanner.plan(stage, data, dispatcher.taskPlacement(), Long.MAX_VALUE)
            instanceof TaskPlanningResult.Planned(List<TaskAssignment> tasks)
        ? tasks
        : List.of();
  }

  private List<TaskReport> run(PhysicalPlan plan, List<TaskAssignment> tasks)
      throws InterruptedException {
    if (tasks.isEmpty()) {
      return List.of();
    }
    var stage = new StageExecution(stageIds.getAsInt(), plan, Optional.empty(), tasks);
    dispatcher.run(List.of(stage), limits);
    dispatcher.release(stage);
    onFinished.accept(stage);
    return stage.reports();
  }
}
