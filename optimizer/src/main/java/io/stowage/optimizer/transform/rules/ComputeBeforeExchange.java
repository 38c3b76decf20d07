package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.estimate.ColumnEstimate;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.PlanPath;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Computes an expression below the joins and windows that lie under it, if its value is narrower
 * than the columns that it reads. Their exchanges then carry the value instead of those columns.
 *
 * <pre>
 * Project late := arrived > promised        Join [customer = id]
 *   Join [customer = id]               =>     Project late := arrived > promised
 *     journeys                                  journeys
 *     customers                               customers
 * </pre>
 *
 * <p>The expression is then computed for rows that a join drops, so it must be one that cannot
 * fail. It does not move below an outer join's padding, where it would not see the padded rows.
 */
final class ComputeBeforeExchange implements TransformationRule {

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Project project)
        || project.assignments().stream().noneMatch(one -> one.value() instanceof FunctionCall)) {
      return List.of();
    }
    List<PlanPath> deepestFirst =
        PlanPath.from(plan.input(), ComputeBeforeExchange::canMoveBelow).reversed().stream()
            .filter(path -> path.passes(step -> step.isJoin() || step.operator() instanceof Window))
            .toList();
    Map<Expr, Column> moved = new HashMap<>();
    IdentityHashMap<LogicalPlan, UnaryOperator<LogicalPlan>> edits = new IdentityHashMap<>();
    for (PlanPath path : deepestFirst) {
      List<Project.Assignment> computed = new ArrayList<>();
      for (FunctionCall call : narrowing(replacing(project, moved), path, context)) {
        Column column =
            context.newColumn(call.function().name().toLowerCase(Locale.ROOT), call.type());
        moved.put(call, column);
        computed.add(new Project.Assignment(column, call));
      }
      if (!computed.isEmpty()) {
        edits.put(path.node(), node -> LogicalPlanEditor.extend(node, computed));
      }
    }
    return moved.isEmpty()
        ? List.of()
        : List.of(
            LogicalPlan.of(replacing(project, moved), LogicalPlanEditor.edit(plan.input(), edits)));
  }

  private static boolean canMoveBelow(PlanPath.PathStep step) {
    return step.entersUnpaddedSide()
        || step.operator() instanceof Window
        || step.operator() instanceof Filter
        || step.operator() instanceof Project;
  }

  /** The parts of a projection to compute at the end of a path, if that makes the rows narrower. */
  private static List<FunctionCall> narrowing(
      Project project, PlanPath path, TransformationContext context) {
    Set<Column> available = Set.copyOf(path.node().columns());
    Set<FunctionCall> movable = new LinkedHashSet<>();
    Set<Column> stillRead = new HashSet<>(path.columnsRead());
    project.assignments().forEach(one -> divide(one.value(), available, movable, stillRead));
    movable.removeIf(call -> call.columns().allMatch(stillRead::contains));
    OutputEstimate rows = context.estimate(path.node());
    double freedBytes =
        movable.stream()
            .flatMap(Expr::columns)
            .distinct()
            .filter(column -> !stillRead.contains(column))
            .mapToDouble(column -> rows.column(column).bytes())
            .sum();
    double addedBytes =
        movable.stream().mapToDouble(call -> ColumnEstimate.guess(call.type(), 1).bytes()).sum();
    return context.isWorthTrying(addedBytes < freedBytes) ? List.copyOf(movable) : List.of();
  }

  /**
   * Divides an expression into its largest parts that can move, and the columns read outside them.
   */
  private static void divide(
      Expr expr, Set<Column> available, Set<FunctionCall> movable, Set<Column> stillRead) {
    if (!(expr instanceof FunctionCall call)) {
      expr.columns().forEach(stillRead::add);
    } else if (call.columns().allMatch(available::contains)
        && RuntimeErrorRisk.of(call) == RuntimeErrorRisk.NONE) {
      movable.add(call);
    } else {
      call.arguments().forEach(argument -> divide(argument, available, movable, stillRead));
    }
  }

  private static Project replacing(Project project, Map<Expr, Column> moved) {
    return new Project(
        project.assignments().stream()
            .map(one -> new Project.Assignment(one.column(), one.value().replacing(moved)))
            .toList());
  }
}
