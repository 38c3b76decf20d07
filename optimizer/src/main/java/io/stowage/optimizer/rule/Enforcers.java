package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.Metering;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.Held;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The enforcers: sorts and exchanges, which establish a required property that the operator below
 * does not deliver.
 */
final class Enforcers {
  private final Memo memo;
  private final CostModel costs;
  private final Policy policy;

  Enforcers(Memo memo, Policy policy) {
    this.memo = memo;
    this.costs = memo.costs();
    this.policy = policy;
  }

  /**
   * A full sort, and a segmented sort for each prefix of the required order that the group offers.
   */
  List<Recipe> sorts(Goal goal) {
    Group group = goal.group();
    List<SortKey> order = goal.order();
    if (order.isEmpty() || !group.matcher().canCompare(order)) {
      return List.of();
    }
    IntStream offered =
        group.offers().orders().stream().mapToInt(given -> group.matcher().presorted(given, order));
    return IntStream.concat(offered, IntStream.of(0))
        .filter(presorted -> presorted < order.size())
        .distinct()
        .<Recipe>mapToObj(
            presorted ->
                sort(
                    Goal.inPlace(group, goal.required().withOrder(order.subList(0, presorted))),
                    group.estimate(),
                    goal.required(),
                    presorted))
        .toList();
  }

  /** The ways to meet a goal that allows an exchange: leave the rows in place, or move them. */
  List<Recipe> movements(Goal goal) {
    Group group = goal.group();
    List<Recipe> recipes = new ArrayList<>();
    if (policy.reuse()) {
      recipes.add(Goal.inPlace(group, goal.required()));
      if (group.operator() instanceof UnionAll union) {
        recipes.addAll(
            UnionRule.movingSomeInputs(goal, union, group.expressions(1).getFirst().inputs()));
      }
    }
    if (canMove(group, goal.required())) {
      recipes.add(moved(Goal.anyhow(group), group.estimate(), goal.required()));
      if (policy.reuse() && isOffered(group, goal.order())) {
        Goal sorted = Goal.inPlace(group, new Required(Wanted.ANY, goal.order()));
        recipes.add(exchange(sorted, group.estimate(), goal.required()));
      }
    }
    return recipes;
  }

  static boolean canMove(Group group, Required required) {
    return group.matcher().canCompare(required.order())
        && (!(required.distribution() instanceof Wanted.Routed routed)
            || group.matcher().canRoute(routed.keys()));
  }

  private static boolean isOffered(Group group, List<SortKey> order) {
    return !order.isEmpty()
        && group.offers().orders().stream()
            .anyMatch(given -> group.matcher().presorted(given, order) > 0);
  }

  /**
   * Whether a partial aggregate or limit may be applied to this input. It is not applied to the
   * output of another.
   */
  boolean mayShrink(Group input) {
    return policy.reuse()
        && !(input.operator() instanceof HeldScan scan
            && memo.held(scan) instanceof Held.Planned held
            && Metering.shrinks(held.plan().operator()));
  }

  /** An exchange of rows in no order, and then a sort if one is required. */
  Step moved(Recipe input, Estimate rows, Required required) {
    Step exchange = exchange(input, rows, Required.unordered(required.distribution()));
    return sorted(exchange, rows, required);
  }

  /** A full sort, if an order is required. */
  Step sorted(Step input, Estimate rows, Required required) {
    return required.order().isEmpty() ? input : sort(input, rows, required, 0);
  }

  /** An exchange that merges if an order is required, which its input must then have. */
  Step exchange(Recipe input, Estimate rows, Required required) {
    Wanted wanted = required.distribution();
    Movement movement =
        switch (wanted) {
          case Wanted.Any _ ->
              throw new IllegalArgumentException("no exchange is needed for any distribution");
          case Wanted.Single _ -> new Movement.Gather();
          case Wanted.Replicated _ -> new Movement.Broadcast();
          case Wanted.Routed routed -> new Movement.Repartition(routed.scheme(), routed.keys());
        };
    // Twice a scan's merge: each sender is a stream of its own, of small blocks.
    double merge = required.order().isEmpty() ? 0 : 2 * Work.merge(rows, costs.cluster().slices());
    double cost = costs.exchange(rows, wanted) + costs.of(merge, rows, wanted);
    return new Step(
        new Exchange(movement),
        List.of(input),
        cost,
        rows,
        required.withNullsTogether(),
        List.of());
  }

  private Step sort(Recipe input, Estimate rows, Required required, int presorted) {
    Wanted wanted = required.distribution();
    List<Column> segment =
        required.order().subList(0, presorted).stream().map(SortKey::column).toList();
    double stretch =
        rows.rows() * Math.min(costs.largestShare(rows, wanted), 1 / rows.groups(segment));
    double work =
        Work.sort(rows, stretch) + (presorted == 0 ? costs.spill(rows, wanted, rows.bytes()) : 0);
    return Step.over(
        input, new Sort(required.order(), presorted), costs.of(work, rows, wanted), rows, required);
  }
}
