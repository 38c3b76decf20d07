package io.stowage.optimizer.rule;

import io.stowage.model.plan.UnionAll;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Implements UNION ALL. Either each input runs in tasks of its own and the union delivers no
 * properties, or each task reads the same partition of every input and the union delivers what all
 * inputs have.
 */
final class UnionRule {
  private UnionRule() {}

  static List<Recipe> inPlace(Goal goal, UnionAll union, List<Group> inputs) {
    if (!(goal.distribution() instanceof Wanted.Any)) {
      return interleaved(goal, union, inputs, Goal::inPlace);
    }
    if (goal.order().isEmpty()) {
      List<Recipe> anyhow = inputs.stream().<Recipe>map(Goal::anyhow).toList();
      return List.of(
          new Step(union, anyhow, 0, goal.group().estimate(), goal.required(), List.of()));
    }
    return goal.group().offers().routings().stream()
        .<Recipe>map(
            offer -> Goal.inPlace(goal.group(), new Required(offer.wanted(false), goal.order())))
        .toList();
  }

  /**
   * Where an exchange may stand above the union, it may stand above single inputs instead, so that
   * the inputs that already fit stay in place.
   */
  static List<Recipe> movingSomeInputs(Goal goal, UnionAll union, List<Group> inputs) {
    return interleaved(goal, union, inputs, Goal::moving);
  }

  private static List<Recipe> interleaved(
      Goal goal, UnionAll union, List<Group> inputs, BiFunction<Group, Required, Goal> ask) {
    // An open scheme takes its bounds from one sample, so it can have only one exchange.
    if (goal.distribution() instanceof Wanted.Replicated
        || (goal.distribution() instanceof Wanted.Routed routed && routed.scheme().isOpen())) {
      return List.of();
    }
    List<Integer> all = IntStream.range(0, inputs.size()).boxed().toList();
    List<Recipe> goals =
        all.stream()
            .<Recipe>map(
                i ->
                    ask.apply(
                        inputs.get(i),
                        goal.required()
                            .renamed(
                                column ->
                                    union.sources().get(i).get(union.columns().indexOf(column)))))
            .toList();
    Estimate rows = goal.group().estimate();
    double cost = goal.order().isEmpty() ? 0 : Work.merge(rows, inputs.size());
    return List.of(new Step(union, goals, cost, rows, goal.required(), all));
  }
}
