package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Matcher;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the ways to meet a top-level ORDER BY: a single task, or range partitions that are each
 * sorted and follow one another.
 */
final class GlobalOrder {
  private GlobalOrder() {}

  static List<Goal> goals(Group input, List<SortKey> wanted, CostModel costs, Policy policy) {
    List<SortKey> order = input.matcher().canonicalOrder(wanted);
    List<Goal> goals = new ArrayList<>();
    if (policy.reuse()) {
      if (input.offers().single()) {
        goals.add(Goal.inPlace(input, new Required(Wanted.SINGLE, order)));
      }
      for (Offer offer : input.offers().routings()) {
        if (follows(offer, order, input.matcher())) {
          goals.add(Goal.inPlace(input, new Required(offer.wanted(true), order)));
        }
      }
    }
    goals.add(
        Goal.moving(
            input,
            new Required(sampled(order, costs.ranges(input.estimate().bytes()), policy), order)));
    return goals;
  }

  /** Ranges of (a) serve an order by (a, b), and so do ranges of (a, b) an order by (a). */
  private static boolean follows(Offer offer, List<SortKey> order, Matcher matcher) {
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

  private static Wanted sampled(List<SortKey> order, int partitions, Policy policy) {
    if (order.isEmpty() || partitions == 1) {
      return Wanted.SINGLE;
    }
    List<Operand> keys = order.stream().<Operand>map(SortKey::column).toList();
    Routing.Range routing =
        new Routing.Range(
            keys.stream().map(Operand::type).toList(),
            order.stream().map(SortKey::direction).toList());
    return new Wanted.Routed(policy.closed(Scheme.open(routing, partitions)), keys, true);
  }
}
