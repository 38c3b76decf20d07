package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.PlanPath;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.Collections;
import java.util.List;

/**
 * Runs a left, semi or anti join after the joins and filters that lie above it, if none of them
 * reads its right input. That pays if they drop many rows, or if it stood between two inner joins,
 * which can then be reordered.
 *
 * <pre>
 * Join [s.customer = c.id]                  LeftJoin [s.id = views.shipment]
 *   LeftJoin [s.id = views.shipment]          Join [s.customer = c.id]
 *     shipments s                      =>       shipments s
 *     views                                     customers c where tier = 1
 *   customers c where tier = 1                views
 * </pre>
 */
final class PullUpOuterOrSemiJoin implements TransformationRule {
  /** The operators above count as selective if they leave at most this share of the rows. */
  private static final double SELECTIVE = 0.5;

  private static final int MOST_ALTERNATIVES = 2;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    return PlanPath.from(
            plan, step -> step.entersReturnedSide() || step.operator() instanceof Filter)
        .stream()
        .filter(PullUpOuterOrSemiJoin::canPullUp)
        .filter(path -> context.isWorthTrying(isPromising(plan, path, context)))
        .limit(MOST_ALTERNATIVES)
        .map(PlanPath::node)
        .map(
            node ->
                LogicalPlanEditor.join(
                    (Join) node.operator(),
                    LogicalPlanEditor.replace(plan, node, node.input()),
                    node.inputs().getLast()))
        .toList();
  }

  private static boolean canPullUp(PlanPath path) {
    // Once the join is gone, the inner joins above and below it may run in any order.
    if (!(path.node().operator() instanceof Join join)
        || !path.passes(PlanPath.PathStep::isJoin)
        || path.passes(
            step -> step.operator() instanceof Join above && canFail(above.residual()))) {
      return false;
    }
    boolean padded = path.passes(PlanPath.PathStep::entersPaddedSide);
    return switch (join.kind()) {
      case INNER, RIGHT, FULL -> false;
      // A row that is padded above must stay padded, so the join must not match its NULLs.
      case LEFT ->
          Collections.disjoint(path.columnsRead(), path.node().inputs().getLast().columns())
              && (!padded || join.keys().stream().anyMatch(key -> !key.nullSafe()));
      // A filter above will be tested for the rows that this join used to drop first.
      case SEMI, ANTI ->
          !padded
              && !path.passes(
                  step -> step.operator() instanceof Filter filter && canFail(filter.condition()));
    };
  }

  private static boolean canFail(Expr condition) {
    return RuntimeErrorRisk.of(condition) != RuntimeErrorRisk.NONE;
  }

  private static boolean isPromising(
      LogicalPlan top, PlanPath path, TransformationContext context) {
    LogicalPlan node = path.node();
    double rows = context.estimate(node).rows();
    return context.estimate(top).rows() <= SELECTIVE * rows
        || context.estimate(node.input()).rows() <= SELECTIVE * rows
        || (isInnerJoin(path.steps().getLast().operator()) && isInnerJoin(node.input().operator()));
  }

  private static boolean isInnerJoin(LogicalOperator operator) {
    return operator instanceof Join join && join.kind() == JoinKind.INNER;
  }
}
