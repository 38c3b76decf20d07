package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.List;
import java.util.stream.Stream;

/**
 * Groups rows by all the keys of their grouping sets before they are copied for each set. If the
 * sets have a key in common, one exchange on that key then serves both aggregates, and each row
 * moves once instead of once for each set.
 *
 * <pre>
 * Aggregate [k, a', b', set] count(*)       Aggregate [k, a', b', set] sum(partial)
 *   Expand (k, a), (k, b)             =>      Expand (k, a), (k, b)
 *     t                                         Aggregate [k, a, b] partial := count(*)
 *                                                 t
 * </pre>
 */
final class AggregateBelowExpand implements TransformationRule {
  /** Without a common key both aggregates exchange, so the lower must leave at most this share. */
  private static final double MOST_ROWS_LEFT = 0.25;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    if (!(plan.operator() instanceof Aggregate aggregate)
        || !(plan.input().operator() instanceof Expand expand)
        || !aggregate.calls().stream().allMatch(call -> canMoveBelow(call, expand))) {
      return List.of();
    }
    LogicalPlan rows = plan.input().input();
    List<Column> common = aggregate.keys().stream().filter(expand.kept()::contains).toList();
    Stream<Column> varied = expand.variants().stream().flatMap(List::stream).flatMap(Expr::columns);
    List<Column> keys = Stream.concat(common.stream(), varied).distinct().toList();
    if (keys.isEmpty()
        || !context.isWorthTrying(
            !common.isEmpty()
                || context.groups(rows, keys) <= MOST_ROWS_LEFT * context.estimate(rows).rows())) {
      return List.of();
    }
    AggregateSplitter splitter = new AggregateSplitter(context);
    aggregate.calls().forEach(call -> splitter.split(call, false));
    List<Column> kept = Stream.concat(common.stream(), splitter.partialColumns().stream()).toList();
    return List.of(
        splitter.upperAggregate(
            aggregate.keys(),
            LogicalPlan.of(
                new Expand(kept, expand.varied(), expand.variants()),
                splitter.lowerAggregate(keys, rows))));
  }

  private static boolean canMoveBelow(AggregateCall call, Expand expand) {
    return AggregateSplitter.canSplit(call) && call.inputs().allMatch(expand.kept()::contains);
  }
}
