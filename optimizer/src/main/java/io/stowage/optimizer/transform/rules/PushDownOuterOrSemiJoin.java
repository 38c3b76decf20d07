package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.PlanPath;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.List;

/**
 * Runs a left, semi or anti join before the joins that lie under it, if its condition reads only
 * one of their inputs. That pays if the input has fewer rows than the joins return, if it is
 * already partitioned by the right key, or if the join drops rows that then need not move.
 *
 * <pre>
 * LeftJoin [s.id = claims.shipment]        Join [s.customer = c.id]
 *   Join [s.customer = c.id]                 LeftJoin [s.id = claims.shipment]
 *     shipments s                     =>       shipments s
 *     customers c                              claims
 *   claims                                   customers c
 * </pre>
 *
 * <p>The condition is then tested for rows that the other joins drop, so it must be one that cannot
 * fail. The join does not move below an outer join's padding, where it would not see the padded
 * rows.
 */
final class PushDownOuterOrSemiJoin implements TransformationRule {
  /** An input counts as smaller if it has at most this share of the rows above it. */
  private static final double SMALLER = 0.5;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Join join)
        || !(join.kind() == JoinKind.LEFT || join.kind().isFilter())
        || RuntimeErrorRisk.of(join.residual()) != RuntimeErrorRisk.NONE) {
      return List.of();
    }
    LogicalPlan left = plan.input();
    LogicalPlan right = plan.inputs().getLast();
    List<Column> read =
        LogicalPlanEditor.columnsReadBy(join).stream().filter(left.columns()::contains).toList();
    return PlanPath.from(left, PlanPath.PathStep::entersUnpaddedSide).reversed().stream()
        .filter(path -> !path.steps().isEmpty() && path.node().columns().containsAll(read))
        .map(PlanPath::node)
        .filter(input -> context.isWorthTrying(isBetterPlace(input, plan, join, context)))
        .limit(1)
        .map(
            input ->
                LogicalPlanEditor.replace(left, input, LogicalPlanEditor.join(join, input, right)))
        .toList();
  }

  private static boolean isBetterPlace(
      LogicalPlan input, LogicalPlan plan, Join join, TransformationContext context) {
    double rows = context.estimate(plan.input()).rows();
    return context.estimate(input).rows() <= SMALLER * rows
        || context.estimate(plan).rows() <= SMALLER * rows
        || context.isStoredBy(input, join.keysOn(JoinSide.LEFT));
  }
}
