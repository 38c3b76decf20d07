package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.MaterializedSubplan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The enforcers: sorts and exchanges, which establish a required property that the operator below
 * does not deliver.
 */
final class SortAndExchangeEnforcers {
  private final Memo memo;
  private final CostModel costs;
  private final ImplementationRulePolicy policy;

  SortAndExchangeEnforcers(Memo memo, ImplementationRulePolicy policy) {
    this.memo = memo;
    this.costs = memo.costs();
    this.policy = policy;
  }

  /**
   * A full sort, and a segmented sort for each prefix of the required order that the group offers.
   */
  List<PlanAlternative> sorts(OptimizationGoal goal) {
    MemoGroup group = goal.group();
    List<SortKey> order = goal.order();
    if (order.isEmpty() || !group.matcher().canCompare(order)) {
      return List.of();
    }
    IntStream offered =
        group.offers().orders().stream().mapToInt(given -> group.matcher().presorted(given, order));
    return IntStream.concat(offered, IntStream.of(0))
        .filter(presorted -> presorted < order.size())
        .distinct()
        .<PlanAlternative>mapToObj(
            presorted ->
                sort(
                    OptimizationGoal.inPlace(
                        group, goal.required().withOrder(order.subList(0, presorted))),
                    group.estimate(),
                    goal.required(),
                    presorted))
        .toList();
  }

  /** The ways to meet a goal that allows an exchange: leave the rows in place, or move them. */
  List<PlanAlternative> movements(OptimizationGoal goal) {
    MemoGroup group = goal.group();
    List<PlanAlternative> alternatives = new ArrayList<>();
    if (policy.reuse()) {
      alternatives.add(OptimizationGoal.inPlace(group, goal.required()));
      if (group.operator() instanceof UnionAll union) {
        alternatives.addAll(
            UnionImplementationRule.movingSomeInputs(
                goal, union, group.expressions(1).getFirst().inputs()));
      }
    }
    if (canMove(group, goal.required())) {
      alternatives.add(
          moved(OptimizationGoal.unconstrained(group), group.estimate(), goal.required()));
      if (policy.reuse() && isOffered(group, goal.order())) {
        OptimizationGoal sorted =
            OptimizationGoal.inPlace(
                group, new RequiredProperties(RequiredDistribution.ANY, goal.order()));
        alternatives.add(exchange(sorted, group.estimate(), goal.required()));
      }
    }
    return alternatives;
  }

  static boolean canMove(MemoGroup group, RequiredProperties required) {
    return group.matcher().canCompare(required.order())
        && (!(required.distribution() instanceof RequiredDistribution.Routed routed)
            || group.matcher().canRoute(routed.keys()));
  }

  private static boolean isOffered(MemoGroup group, List<SortKey> order) {
    return !order.isEmpty()
        && group.offers().orders().stream()
            .anyMatch(given -> group.matcher().presorted(given, order) > 0);
  }

  /**
   * Whether a partial aggregate or limit may be applied to this input. It is not applied to the
   * output of another.
   */
  boolean mayShrink(MemoGroup input) {
    return policy.reuse()
        && !(input.operator() instanceof MaterializedScan scan
            && memo.materialized(scan) instanceof MaterializedSubplan.Planned materialized
            && NaiveShuffleMeteringPoints.shrinks(materialized.plan().operator()));
  }

  /** An exchange of rows in no order, and then a sort if one is required. */
  OperatorAlternative moved(
      PlanAlternative input, OutputEstimate rows, RequiredProperties required) {
    OperatorAlternative exchange =
        exchange(input, rows, RequiredProperties.unordered(required.distribution()));
    return sorted(exchange, rows, required);
  }

  /** A full sort, if an order is required. */
  OperatorAlternative sorted(
      OperatorAlternative input, OutputEstimate rows, RequiredProperties required) {
    return required.order().isEmpty() ? input : sort(input, rows, required, 0);
  }

  /** An exchange that merges if an order is required, which its input must then have. */
  OperatorAlternative exchange(
      PlanAlternative input, OutputEstimate rows, RequiredProperties required) {
    RequiredDistribution wanted = required.distribution();
    ExchangeKind movement =
        switch (wanted) {
          case RequiredDistribution.Any _ ->
              throw new IllegalArgumentException("no exchange is needed for any distribution");
          case RequiredDistribution.Single _ -> new ExchangeKind.Gather();
          case RequiredDistribution.Replicated _ -> new ExchangeKind.Broadcast();
          case RequiredDistribution.Routed routed ->
              new ExchangeKind.Repartition(routed.scheme(), routed.keys());
        };
    // Twice a scan's merge: each sender is a stream of its own, of small blocks.
    double merge =
        required.order().isEmpty() ? 0 : 2 * OperatorCosts.merge(rows, costs.cluster().slices());
    double cost = costs.exchange(rows, wanted) + costs.of(merge, rows, wanted);
    return new OperatorAlternative(
        new Exchange(movement),
        List.of(input),
        cost,
        rows,
        required.withNullsTogether(),
        List.of());
  }

  private OperatorAlternative sort(
      PlanAlternative input, OutputEstimate rows, RequiredProperties required, int presorted) {
    RequiredDistribution wanted = required.distribution();
    List<Column> segment =
        required.order().subList(0, presorted).stream().map(SortKey::column).toList();
    double segmentRows =
        rows.rows() * Math.min(costs.largestShare(rows, wanted), 1 / rows.groups(segment));
    double work =
        OperatorCosts.sort(rows, segmentRows)
            + (presorted == 0 ? costs.spill(rows, wanted, rows.bytes()) : 0);
    return OperatorAlternative.over(
        input, new Sort(required.order(), presorted), costs.of(work, rows, wanted), rows, required);
  }
}
