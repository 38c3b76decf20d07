package io.stowage.optimizer.fold;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.memo.PlannerTableView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Keeps a many-to-many join from making every pair if any one match of each row will do, as in
 * {@code UPDATE ... FROM}. The other input then first keeps one row for each of its keys.
 *
 * <pre>
 * Any one row of each [row_id]        Any one row of each [row_id]
 *   Join [region = region']             Join [region = region']
 *     target                     =>       target
 *     source                              Any one row of each [region']
 *                                           source
 * </pre>
 *
 * This is done for every planner, so the naive plan has the further window too.
 */
public final class OneMatchOfEachKey {
  private final RepeatedKeys repeatedKeys;
  private final IntSupplier columnIds;

  /** {@code shared} has the job's materialized subplans. */
  public OneMatchOfEachKey(
      PlannerTableView tables, Map<Integer, LogicalPlan> shared, IntSupplier columnIds) {
    this.repeatedKeys = new RepeatedKeys(tables, shared);
    this.columnIds = columnIds;
  }

  /** Whether this is a window of which only one row of each group is read, no matter which. */
  public static boolean picksAnyRow(LogicalPlan plan) {
    return plan.operator() instanceof Window window
        && window.order().isEmpty()
        && window.rankLimit().filter(Window.RankLimit::isOneRow).isPresent();
  }

  public LogicalPlan apply(LogicalPlan plan) {
    List<LogicalPlan> inputs = plan.inputs().stream().map(this::apply).toList();
    return picksAnyRow(plan)
        ? LogicalPlan.of(
            plan.operator(), reduced(inputs.getFirst(), ((Window) plan.operator()).keys()))
        : new LogicalPlan(plan.operator(), inputs);
  }

  /** Some of these rows, among which is one for each value of {@code groups} that they have. */
  private LogicalPlan reduced(LogicalPlan rows, List<Column> groups) {
    if (rows.operator() instanceof Project project) {
      List<Column> sources =
          project.assignments().stream()
              .filter(assignment -> groups.contains(assignment.column()))
              .flatMap(assignment -> assignment.value().columns())
              .toList();
      return LogicalPlan.of(project, reduced(rows.input(), sources));
    }
    if (!(rows.operator() instanceof Join join) || !multiplies(join, rows.inputs())) {
      return rows;
    }
    return Stream.of(JoinSide.values())
        .filter(side -> side.of(rows.inputs()).columns().containsAll(groups))
        .findFirst()
        .map(
            side ->
                new LogicalPlan(
                    join,
                    side.pair(
                        side.of(rows.inputs()),
                        oneOfEach(join.keysOn(side.other()), side.other().of(rows.inputs())))))
        .orElse(rows);
  }

  private boolean multiplies(Join join, List<LogicalPlan> inputs) {
    return join.kind() == JoinKind.INNER
        && join.residual().equals(Literal.TRUE)
        && !join.keys().isEmpty()
        && Stream.of(JoinSide.values())
            .noneMatch(side -> repeatedKeys.areUnique(join.keysOn(side), side.of(inputs)));
  }

  private LogicalPlan oneOfEach(List<Column> keys, LogicalPlan rows) {
    Column number = new Column(columnIds.getAsInt(), "row_number", DataType.BIGINT);
    WindowCall.Ranking.Kind kind = WindowCall.Ranking.Kind.ROW_NUMBER;
    Window numbering =
        new Window(
            keys.stream().distinct().toList(),
            List.of(),
            List.of(new WindowCall.Ranking(number, kind)),
            Optional.of(new Window.RankLimit(kind, 1)));
    Filter first =
        new Filter(FunctionCall.predicate(ScalarFunction.EQUAL, number, Literal.bigint(1)));
    return LogicalPlan.of(
        Project.keeping(rows.columns()), LogicalPlan.of(first, LogicalPlan.of(numbering, rows)));
  }
}
