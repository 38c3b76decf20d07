package io.stowage.optimizer.rule;

import io.stowage.model.plan.Expand;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.List;

/**
 * Implements filters, projections and expansions, which process one row at a time and require
 * nothing of their input.
 */
final class RowRules {
  private RowRules() {}

  /** A filter or a projection: it delivers whatever its input does. */
  static List<Recipe> passing(Goal goal, PhysicalOperator operator, Group input) {
    double cost = Work.compute(input.estimate());
    return Handdown.requirements(goal, input).stream()
        .<Recipe>map(
            required ->
                Step.over(
                    Goal.inPlace(input, required),
                    operator,
                    cost,
                    goal.group().estimate(),
                    goal.required()))
        .toList();
  }

  /**
   * An expansion keeps no order, and keeps a partitioning only if every variant passes on its keys.
   */
  static List<Recipe> expand(Goal goal, Expand expand, Group input) {
    if (!goal.order().isEmpty()
        || (goal.distribution() instanceof Wanted.Routed routed
            && !ColumnSet.of(expand.kept()).containsAll(ColumnSet.of(routed.keys())))) {
      return List.of();
    }
    Estimate rows = goal.group().estimate();
    List<Integer> sources = goal.distribution() instanceof Wanted.Any ? List.of() : List.of(0);
    return List.of(
        new Step(
            expand,
            List.of(Goal.inPlace(input, goal.required())),
            Work.compute(rows),
            rows,
            goal.required(),
            sources));
  }
}
