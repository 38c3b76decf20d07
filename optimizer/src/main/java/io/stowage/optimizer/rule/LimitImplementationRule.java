package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.TopN;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.List;

/**
 * Implements a limit, which counts rows in one task. Each task below it needs to send only its own
 * first rows.
 */
final class LimitImplementationRule {
  private final CostModel costs;
  private final SortAndExchangeEnforcers enforcers;

  LimitImplementationRule(CostModel costs, SortAndExchangeEnforcers enforcers) {
    this.costs = costs;
    this.enforcers = enforcers;
  }

  List<PlanAlternative> alternatives(OptimizationGoal goal, Limit limit, MemoGroup input) {
    if (goal.distribution() instanceof RequiredDistribution.Routed
        || !goal.group().matcher().implies(limit.order(), goal.order())) {
      return List.of();
    }
    OptimizationGoal gathered =
        OptimizationGoal.moving(
            input, new RequiredProperties(RequiredDistribution.SINGLE, limit.order()));
    List<PlanAlternative> inputs = new ArrayList<>(List.of(gathered));
    if (limit.count() != Limit.ALL) {
      inputs.addAll(firstRows(limit.end(), gathered));
    }
    RequiredProperties claim = new RequiredProperties(RequiredDistribution.SINGLE, goal.order());
    return inputs.stream()
        .<PlanAlternative>map(
            rows -> OperatorAlternative.over(rows, limit, 0, goal.group().estimate(), claim))
        .toList();
  }

  private List<PlanAlternative> firstRows(long count, OptimizationGoal gathered) {
    MemoGroup input = gathered.group();
    List<SortKey> order = gathered.order();
    OutputEstimate all = input.estimate();
    List<PlanAlternative> alternatives = new ArrayList<>();
    if (!order.isEmpty()) {
      OutputEstimate kept = all.withRows(Math.min(all.rows(), (double) count));
      OptimizationGoal unsorted =
          OptimizationGoal.moving(input, RequiredProperties.unordered(RequiredDistribution.SINGLE));
      alternatives.add(
          OperatorAlternative.over(
              unsorted,
              new TopN(order, count),
              costs.of(OperatorCosts.topN(all, kept), all, RequiredDistribution.SINGLE),
              kept,
              gathered.required()));
    }
    if (enforcers.mayShrink(input)) {
      OutputEstimate sent =
          all.withRows(Math.min(all.rows(), (double) count * costs.cluster().slices()));
      RequiredProperties sorted = new RequiredProperties(RequiredDistribution.ANY, order);
      alternatives.add(
          enforcers.exchange(
              OperatorAlternative.over(
                  OptimizationGoal.inPlace(input, sorted),
                  new PartialLimit(count),
                  0,
                  sent,
                  sorted),
              sent,
              gathered.required()));
      if (!order.isEmpty()) {
        OperatorAlternative top =
            OperatorAlternative.over(
                OptimizationGoal.unconstrained(input),
                new TopN(order, count),
                OperatorCosts.topN(all, sent),
                sent,
                sorted);
        alternatives.add(enforcers.exchange(top, sent, gathered.required()));
      }
    }
    return alternatives;
  }
}
