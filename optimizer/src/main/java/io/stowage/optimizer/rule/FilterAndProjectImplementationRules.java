package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.List;

/**
 * Implements filters, projections and expansions, which process one row at a time and require
 * nothing of their input.
 */
final class FilterAndProjectImplementationRules {
  private FilterAndProjectImplementationRules() {}

  /** A filter or a projection: it delivers whatever its input does. */
  static List<PlanAlternative> passing(
      OptimizationGoal goal, PhysicalOperator operator, MemoGroup input) {
    double cost = OperatorCosts.compute(input.estimate());
    return RequirementPushdown.requirements(goal, input).stream()
        .<PlanAlternative>map(
            required ->
                OperatorAlternative.over(
                    OptimizationGoal.inPlace(input, required),
                    operator,
                    cost,
                    goal.group().estimate(),
                    goal.required()))
        .toList();
  }

  /** An expansion keeps an order or a partitioning only if every variant passes on its keys. */
  static List<PlanAlternative> expand(OptimizationGoal goal, Expand expand, MemoGroup input) {
    if (!goal.order().stream().map(SortKey::column).allMatch(expand.kept()::contains)
        || (goal.distribution() instanceof RequiredDistribution.Routed routed
            && !ColumnSet.of(expand.kept()).containsAll(ColumnSet.of(routed.keys())))) {
      return List.of();
    }
    OutputEstimate rows = goal.group().estimate();
    List<Integer> sources =
        goal.distribution() instanceof RequiredDistribution.Any ? List.of() : List.of(0);
    return List.of(
        new OperatorAlternative(
            expand,
            List.of(OptimizationGoal.inPlace(input, goal.required())),
            OperatorCosts.compute(rows)
                + (goal.order().isEmpty()
                    ? 0
                    : OperatorCosts.stream(rows) * expand.varied().size()),
            rows,
            goal.required(),
            sources));
  }
}
