package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.UnionAll;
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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Implements UNION ALL. Either each input runs in tasks of its own and the union delivers no
 * properties, or each task reads the same partition of every input and the union delivers what all
 * inputs have.
 */
final class UnionImplementationRule {
  private UnionImplementationRule() {}

  static List<PlanAlternative> inPlace(
      OptimizationGoal goal, UnionAll union, List<MemoGroup> inputs) {
    if (!(goal.distribution() instanceof RequiredDistribution.Any)) {
      return interleaved(goal, union, inputs, _ -> false);
    }
    if (goal.order().isEmpty()) {
      List<PlanAlternative> anyhow =
          inputs.stream().<PlanAlternative>map(OptimizationGoal::unconstrained).toList();
      return List.of(
          new OperatorAlternative(
              union, anyhow, 0, goal.group().estimate(), goal.required(), List.of()));
    }
    return goal.group().offers().routings().stream()
        .<PlanAlternative>map(
            offer ->
                OptimizationGoal.inPlace(
                    goal.group(), new RequiredProperties(offer.asRequirement(false), goal.order())))
        .toList();
  }

  /**
   * Where an exchange may stand above the union, it may stand above single inputs instead, so that
   * the inputs that already fit stay in place.
   */
  static List<PlanAlternative> movingSomeInputs(
      OptimizationGoal goal, UnionAll union, List<MemoGroup> inputs) {
    return interleaved(goal, union, inputs, _ -> true);
  }

  /** Likewise for a second layout, which is of use only where it is, and the rows that it lacks. */
  static List<PlanAlternative> movingAllButFirst(
      OptimizationGoal goal, UnionAll union, List<MemoGroup> inputs) {
    return interleaved(goal, union, inputs, input -> input > 0);
  }

  private static List<PlanAlternative> interleaved(
      OptimizationGoal goal, UnionAll union, List<MemoGroup> inputs, IntPredicate mayMove) {
    // An open scheme takes its bounds from one sample, so it can have only one exchange.
    if (goal.distribution() instanceof RequiredDistribution.Replicated
        || (goal.distribution() instanceof RequiredDistribution.Routed routed
            && routed.scheme().isOpen())
        || !SortAndExchangeEnforcers.canMove(goal.group(), goal.required())) {
      return List.of();
    }
    List<Integer> all = IntStream.range(0, inputs.size()).boxed().toList();
    List<PlanAlternative> goals = new ArrayList<>();
    for (int i : all) {
      List<Column> sources = union.sources().get(i);
      RequiredProperties required =
          goal.required().renamed(column -> sources.get(union.columns().indexOf(column)));
      goals.add(
          mayMove.test(i)
              ? OptimizationGoal.moving(inputs.get(i), required)
              : OptimizationGoal.inPlace(inputs.get(i), required));
    }
    OutputEstimate rows = goal.group().estimate();
    double cost = goal.order().isEmpty() ? 0 : OperatorCosts.merge(rows, inputs.size());
    return List.of(new OperatorAlternative(union, goals, cost, rows, goal.required(), all));
  }
}
