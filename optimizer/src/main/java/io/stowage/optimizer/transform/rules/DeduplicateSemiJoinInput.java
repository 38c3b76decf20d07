package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.List;

/**
 * Removes duplicates from the right input of a semi or anti join, which asks only whether a row
 * exists. Each task can then drop most of its duplicates before they are moved.
 *
 * <pre>
 * AntiJoin [id = customer]        AntiJoin [id = customer]
 *   customers                =>     customers
 *   orders                          Aggregate [customer]
 *                                     orders
 * </pre>
 */
final class DeduplicateSemiJoinInput implements TransformationRule {
  /** It is tried only if it seems to leave at most this share of the rows. */
  private static final double MOST_ROWS_LEFT = 0.5;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Join join) || !join.kind().isFilter()) {
      return List.of();
    }
    LogicalPlan right = plan.inputs().getLast();
    List<Column> keys = right.columns();
    // The join's condition may tell -0.0 from 0.0 or 1.5 from 1.50, which the aggregate would
    // merge.
    if (keys.isEmpty()
        || keys.stream().anyMatch(key -> key.type().equalValuesMayDiffer())
        || !context.isWorthTrying(
            !context.isStoredBy(right, join.keysOn(JoinSide.RIGHT))
                && context.groups(right, keys)
                    <= MOST_ROWS_LEFT * context.estimate(right).rows())) {
      return List.of();
    }
    return List.of(
        LogicalPlanEditor.join(
            join, plan.input(), LogicalPlan.of(Aggregate.of(keys, List.of()), right)));
  }
}
