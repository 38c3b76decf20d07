package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.PropertyMatcher;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OptimizationGoal;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the ways to meet a top-level ORDER BY: a single task, or range partitions that are each
 * sorted and follow one another.
 */
final class GlobalOrderRule {
  private GlobalOrderRule() {}

  static List<OptimizationGoal> goals(
      MemoGroup input, List<SortKey> wanted, CostModel costs, ImplementationRulePolicy policy) {
    List<SortKey> order = input.matcher().canonicalOrder(wanted);
    List<OptimizationGoal> goals = new ArrayList<>();
    if (policy.reuse()) {
      if (input.offers().single()) {
        goals.add(
            OptimizationGoal.inPlace(
                input, new RequiredProperties(RequiredDistribution.SINGLE, order)));
      }
      for (OfferedPartitioning offer : input.offers().routings()) {
        if (follows(offer, order, input.matcher())) {
          goals.add(
              OptimizationGoal.inPlace(
                  input, new RequiredProperties(offer.asRequirement(true), order)));
        }
      }
    }
    goals.add(
        OptimizationGoal.moving(
            input,
            new RequiredProperties(
                closed(sampled(order, input.estimate().bytes(), costs), policy), order)));
    return goals;
  }

  /** Ranges of (a) serve an order by (a, b), and so do ranges of (a, b) an order by (a). */
  private static boolean follows(
      OfferedPartitioning offer, List<SortKey> order, PropertyMatcher matcher) {
    if (!(offer.scheme().routing() instanceof Routing.Range range)) {
      return false;
    }
    List<SortKey> ranges = new ArrayList<>();
    for (int i = 0; i < offer.keys().size(); i++) {
      if (offer.keys().get(i) instanceof Column column) {
        ranges.add(new SortKey(column, range.directions().get(i)));
      }
    }
    return matcher.implies(order, ranges) || matcher.implies(ranges, order);
  }

  private static RequiredDistribution closed(
      RequiredDistribution wanted, ImplementationRulePolicy policy) {
    return wanted instanceof RequiredDistribution.Routed routed
        ? new RequiredDistribution.Routed(policy.closed(routed.scheme()), routed.keys(), true)
        : wanted;
  }

  /** Ranges of an order whose bounds are still to be sampled, or one task if the rows are few. */
  static RequiredDistribution sampled(List<SortKey> order, double bytes, CostModel costs) {
    int partitions = costs.ranges(bytes);
    if (order.isEmpty() || partitions == 1) {
      return RequiredDistribution.SINGLE;
    }
    List<ColumnOrLiteral> keys = order.stream().<ColumnOrLiteral>map(SortKey::column).toList();
    Routing.Range routing =
        new Routing.Range(
            keys.stream().map(ColumnOrLiteral::type).toList(),
            order.stream().map(SortKey::direction).toList());
    return new RequiredDistribution.Routed(
        Scheme.open(routing, partitions).in(costs.groupFor(bytes)), keys, true);
  }
}
