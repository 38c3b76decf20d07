package io.stowage.optimizer.search;

import io.stowage.optimizer.memo.MemoExpression;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.search.EquivalentGroupLookup.Transformed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest plan for a goal, top-down, with memoization and branch-and-bound pruning. The
 * first pass considers one join order for each group and always finishes, so there is a complete
 * plan from the start. If transformation rules have proposed other logical plans, a second pass
 * adds those. Each later pass considers more join orders, and keeps the previous plan unless it
 * finds a cheaper one within the budget.
 *
 * <p>Even one join order can have very many goals, when many windows and joins each pass on the
 * orders and partitionings of all the others. A first pass that has overdrawn the budget therefore
 * turns greedy: for each remaining goal it takes the first alternative that works, trying those
 * with the lowest cost bounds first.
 */
public final class TopDownSearch {
  private static final List<Integer> BREADTHS = List.of(2, 4, 16, Integer.MAX_VALUE);

  /** The share of a plan's cost that a transformation must save in exchanges. */
  private static final double LEAST_SAVING_IN_EXCHANGES = 0.02;

  /** The share that it must save if it does not. */
  private static final double LEAST_SAVING_OTHERWISE = 0.25;

  private final AlternativeGenerator rules;
  private final EquivalentGroupLookup logicalAlternatives;
  private final SearchBudget budget;
  private final long spentAtStart;

  /** The winners of this pass. Every other candidate for a goal is dominated by its winner. */
  private Map<OptimizationGoal, Optional<CostedPlan>> winners = new HashMap<>();

  private Map<OptimizationGoal, Optional<CostedPlan>> earlierWinners = Map.of();

  /**
   * What the rules have listed for each goal, by its source. Every pass asks for the same again.
   */
  private final Map<OptimizationGoal, Map<Integer, List<PlanAlternative>>> listed = new HashMap<>();

  private int breadth = 1;
  private boolean firstPass = true;
  private boolean transforming;
  private long spentAfterFirstPass;
  private boolean passedOverExpressions;
  private boolean passedOverTransformations;

  private TopDownSearch(
      AlternativeGenerator rules, EquivalentGroupLookup logicalAlternatives, SearchBudget budget) {
    this.rules = rules;
    this.logicalAlternatives = logicalAlternatives;
    this.budget = budget;
    this.spentAtStart = budget.spent();
    this.transforming = logicalAlternatives.areForced();
  }

  /** The best plan found, or nothing if the goal cannot be met. */
  public static Optional<CostedPlan> best(
      OptimizationGoal goal,
      AlternativeGenerator rules,
      EquivalentGroupLookup logicalAlternatives,
      SearchBudget budget) {
    return new TopDownSearch(rules, logicalAlternatives, budget).allPasses(goal);
  }

  private Optional<CostedPlan> allPasses(OptimizationGoal goal) {
    Optional<CostedPlan> best = pass(goal, 1);
    best.ifPresent(first -> budget.recordFirstPlanCost(first.cost()));
    firstPass = false;
    spentAfterFirstPass = budget.spent();
    if (passedOverTransformations && budget.allowsTransformations(spentAfterFirstPass)) {
      best = passWithTransformations(goal, best);
    }
    for (int wider : BREADTHS) {
      if (!passedOverExpressions || budget.isExhausted()) {
        break;
      }
      best = pass(goal, wider);
    }
    return best;
  }

  /** Unless the plan as a whole is clearly better with them, the search goes on without them. */
  private Optional<CostedPlan> passWithTransformations(
      OptimizationGoal goal, Optional<CostedPlan> asWritten) {
    transforming = true;
    Optional<CostedPlan> transformed = pass(goal, 1);
    if (transformed.isPresent()
        && (asWritten.isEmpty() || isClearlyBetter(transformed.get(), asWritten.get()))) {
      return transformed;
    }
    transforming = false;
    winners = earlierWinners;
    return asWritten;
  }

  private Optional<CostedPlan> pass(OptimizationGoal goal, int expressionsPerGroup) {
    earlierWinners = winners;
    winners = new HashMap<>();
    breadth = expressionsPerGroup;
    passedOverExpressions = false;
    return winner(goal);
  }

  private Optional<CostedPlan> winner(OptimizationGoal goal) {
    Optional<CostedPlan> winner = winners.get(goal);
    if (winner == null) {
      winner = Optional.ofNullable(explore(goal));
      winners.put(goal, winner);
    }
    return winner;
  }

  private @Nullable CostedPlan explore(OptimizationGoal goal) {
    CostedPlan best = earlierWinners.getOrDefault(goal, Optional.empty()).orElse(null);
    if (!goal.mayMove()) {
      List<Transformed> transformed = logicalAlternatives.of(goal.group());
      if (transformed.isEmpty() || !logicalAlternatives.areForced()) {
        best = cheapestExpression(goal, best);
      }
      if (transforming) {
        best = cheapestTransformed(goal, transformed, best);
      } else {
        passedOverTransformations |= !transformed.isEmpty();
      }
    }
    return mustStop()
        ? best
        : cheapest(goal, SearchChoice.ENFORCER, () -> rules.enforcers(goal), best);
  }

  private @Nullable CostedPlan cheapestExpression(
      OptimizationGoal goal, @Nullable CostedPlan incumbent) {
    CostedPlan best = incumbent;
    passedOverExpressions |= goal.group().hasMoreThan(breadth);
    List<MemoExpression> expressions = goal.group().expressions(breadth);
    for (int source = 0; source < expressions.size(); source++) {
      MemoExpression expression = expressions.get(source);
      if (!mustStop() && lowerBound(expression) < costOf(best)) {
        best = cheapest(goal, source, () -> rules.implementations(goal, expression), best);
      }
    }
    return best;
  }

  private @Nullable CostedPlan cheapestTransformed(
      OptimizationGoal goal, List<Transformed> alternatives, @Nullable CostedPlan incumbent) {
    CostedPlan best = incumbent;
    for (int position = 0; position < alternatives.size(); position++) {
      Transformed alternative = alternatives.get(position);
      if (mustStop() || (best != null && isGreedy())) {
        break;
      }
      budget.spend();
      CostedPlan candidate = costAlternative(alternative.askedFor(goal), costOf(best));
      if (candidate != null && (incumbent == null || isClearlyBetter(candidate, incumbent))) {
        best =
            candidate.proposedBy(alternative.rule()).chosenAs(SearchChoice.TRANSFORMED, position);
      }
    }
    return best;
  }

  /**
   * Whether a transformed plan that is estimated to be cheaper should replace another. Its
   * estimates were derived along a different path, and the cost model does not know what run-time
   * filters save, so a small gain in CPU time alone means nothing.
   */
  private static boolean isClearlyBetter(CostedPlan transformed, CostedPlan other) {
    return other.exchangeCost() - transformed.exchangeCost()
            > LEAST_SAVING_IN_EXCHANGES * other.cost()
        || other.cost() - transformed.cost() > LEAST_SAVING_OTHERWISE * other.cost();
  }

  private @Nullable CostedPlan cheapest(
      OptimizationGoal goal,
      int source,
      Supplier<List<PlanAlternative>> rule,
      @Nullable CostedPlan incumbent) {
    List<PlanAlternative> alternatives =
        listed.computeIfAbsent(goal, _ -> new HashMap<>()).computeIfAbsent(source, _ -> rule.get());
    int[] order = isGreedy() ? mostPromisingFirst(alternatives) : null;
    CostedPlan best = incumbent;
    for (int next = 0; next < alternatives.size(); next++) {
      int position = order == null ? next : order[next];
      if (best != null && isGreedy()) {
        break;
      }
      budget.spend();
      CostedPlan candidate = costAlternative(alternatives.get(position), costOf(best));
      if (candidate != null) {
        best = candidate.chosenAs(source, position);
      }
    }
    return best;
  }

  /** The cheapest plan for an alternative, or null if it does not cost less than the bound. */
  private @Nullable CostedPlan costAlternative(PlanAlternative alternative, double bound) {
    double lowerBound = lowerBound(alternative);
    if (lowerBound >= bound) {
      return null;
    }
    return switch (alternative) {
      case OptimizationGoal goal ->
          winner(goal).filter(winner -> winner.cost() < bound).orElse(null);
      case OperatorAlternative step -> costAlternative(step, bound);
    };
  }

  private @Nullable CostedPlan costAlternative(OperatorAlternative step, double bound) {
    List<PlanAlternative> alternatives = step.inputs();
    double[] boundsAfter = new double[alternatives.size()];
    for (int i = alternatives.size() - 2; i >= 0; i--) {
      boundsAfter[i] = boundsAfter[i + 1] + lowerBound(alternatives.get(i + 1));
    }
    List<CostedPlan> inputs = new ArrayList<>(alternatives.size());
    double cost = step.cost();
    for (int i = 0; i < alternatives.size(); i++) {
      CostedPlan input = costAlternative(alternatives.get(i), bound - cost - boundsAfter[i]);
      if (input == null) {
        return null;
      }
      inputs.add(input);
      cost += input.cost();
    }
    return cost < bound ? CostedPlan.of(step, inputs) : null;
  }

  private double lowerBound(PlanAlternative alternative) {
    return switch (alternative) {
      case OptimizationGoal goal -> {
        Optional<CostedPlan> winner = winners.get(goal);
        yield winner == null ? goal.group().lowerBound() : costOf(winner.orElse(null));
      }
      case OperatorAlternative step -> {
        double lowerBound = step.cost();
        for (PlanAlternative input : step.inputs()) {
          lowerBound += lowerBound(input);
        }
        yield lowerBound;
      }
    };
  }

  private static double lowerBound(MemoExpression expression) {
    return expression.inputs().stream().mapToDouble(MemoGroup::lowerBound).sum();
  }

  private static double costOf(@Nullable CostedPlan candidate) {
    return candidate == null ? Double.POSITIVE_INFINITY : candidate.cost();
  }

  private int[] mostPromisingFirst(List<PlanAlternative> alternatives) {
    return IntStream.range(0, alternatives.size())
        .boxed()
        .sorted(
            Comparator.comparing((Integer position) -> needsSort(alternatives.get(position)))
                .thenComparingDouble(position -> lowerBound(alternatives.get(position))))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /**
   * Whether an input is asked for an order that it does not offer. No lower bound includes that
   * sort.
   */
  private static boolean needsSort(PlanAlternative alternative) {
    return switch (alternative) {
      case OptimizationGoal goal ->
          !goal.order().isEmpty()
              && goal.group().offers().orders().stream()
                  .noneMatch(offered -> goal.group().matcher().implies(offered, goal.order()));
      case OperatorAlternative step -> step.inputs().stream().anyMatch(TopDownSearch::needsSort);
    };
  }

  private boolean isGreedy() {
    return firstPass && budget.isOverdrawn(spentAtStart);
  }

  private boolean mustStop() {
    if (firstPass) {
      return false;
    }
    return breadth > 1 ? budget.isExhausted() : !budget.allowsTransformations(spentAfterFirstPass);
  }
}
