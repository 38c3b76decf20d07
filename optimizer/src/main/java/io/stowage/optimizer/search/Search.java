package io.stowage.optimizer.search;

import io.stowage.optimizer.memo.Expression;
import io.stowage.optimizer.memo.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest plan for a goal, top-down, with memoization and branch-and-bound pruning. The
 * first pass considers one join order for each group and always finishes, so there is a complete
 * plan from the start. Each later pass considers more orders, and keeps the previous plan unless it
 * finds a cheaper one within the budget.
 *
 * <p>Even one join order can have very many goals, when many windows and joins each pass on the
 * orders and partitionings of all the others. A first pass that has overdrawn the budget therefore
 * turns greedy: for each remaining goal it takes the first alternative that works, trying those
 * with the lowest cost bounds first.
 */
public final class Search {
  private static final List<Integer> BREADTHS = List.of(1, 2, 4, 16, Integer.MAX_VALUE);

  private final Rules rules;
  private final Budget budget;
  private final long spentAtStart;

  /** The winners of this pass. Every other candidate for a goal is dominated by its winner. */
  private Map<Goal, Optional<Candidate>> winners = new HashMap<>();

  private Map<Goal, Optional<Candidate>> earlierWinners = Map.of();
  private int breadth = 1;
  private boolean passedOverExpressions;

  private Search(Rules rules, Budget budget) {
    this.rules = rules;
    this.budget = budget;
    this.spentAtStart = budget.spent();
  }

  /** The best plan found, or nothing if the goal cannot be met. */
  public static Optional<Candidate> best(Goal goal, Rules rules, Budget budget) {
    Search search = new Search(rules, budget);
    Optional<Candidate> best = Optional.empty();
    for (int breadth : BREADTHS) {
      best = search.pass(goal, breadth);
      if (breadth == 1) {
        best.ifPresent(first -> budget.stake(first.cost()));
      }
      if (!search.passedOverExpressions || budget.isExhausted()) {
        break;
      }
    }
    return best;
  }

  private Optional<Candidate> pass(Goal goal, int expressionsPerGroup) {
    earlierWinners = winners;
    winners = new HashMap<>();
    breadth = expressionsPerGroup;
    passedOverExpressions = false;
    return winner(goal);
  }

  private Optional<Candidate> winner(Goal goal) {
    Optional<Candidate> winner = winners.get(goal);
    if (winner == null) {
      winner = Optional.ofNullable(explore(goal));
      winners.put(goal, winner);
    }
    return winner;
  }

  private @Nullable Candidate explore(Goal goal) {
    Candidate best = earlierWinners.getOrDefault(goal, Optional.empty()).orElse(null);
    if (!goal.mayMove()) {
      passedOverExpressions |= goal.group().hasMoreThan(breadth);
      for (Expression expression : goal.group().expressions(breadth)) {
        if (!mustStop() && floor(expression) < costOf(best)) {
          best = cheapest(rules.implementations(goal, expression), best);
        }
      }
    }
    return mustStop() ? best : cheapest(rules.enforcers(goal), best);
  }

  private @Nullable Candidate cheapest(List<Recipe> recipes, @Nullable Candidate incumbent) {
    Candidate best = incumbent;
    for (Recipe recipe : isGreedy() ? mostPromisingFirst(recipes) : recipes) {
      if (best != null && isGreedy()) {
        break;
      }
      budget.spend();
      Candidate candidate = cook(recipe, costOf(best));
      if (candidate != null) {
        best = candidate;
      }
    }
    return best;
  }

  /** The cheapest plan for an alternative, or null if it does not cost less than the bound. */
  private @Nullable Candidate cook(Recipe recipe, double bound) {
    double floor = floor(recipe);
    if (floor >= bound) {
      return null;
    }
    return switch (recipe) {
      case Goal goal -> winner(goal).filter(winner -> winner.cost() < bound).orElse(null);
      case Step step -> cook(step, bound);
    };
  }

  private @Nullable Candidate cook(Step step, double bound) {
    List<Recipe> recipes = step.inputs();
    double[] floorsAfter = new double[recipes.size()];
    for (int i = recipes.size() - 2; i >= 0; i--) {
      floorsAfter[i] = floorsAfter[i + 1] + floor(recipes.get(i + 1));
    }
    List<Candidate> inputs = new ArrayList<>(recipes.size());
    double cost = step.cost();
    for (int i = 0; i < recipes.size(); i++) {
      Candidate input = cook(recipes.get(i), bound - cost - floorsAfter[i]);
      if (input == null) {
        return null;
      }
      inputs.add(input);
      cost += input.cost();
    }
    return cost < bound ? new Candidate(step, inputs, cost) : null;
  }

  private double floor(Recipe recipe) {
    return switch (recipe) {
      case Goal goal -> {
        Optional<Candidate> winner = winners.get(goal);
        yield winner == null ? goal.group().floor() : costOf(winner.orElse(null));
      }
      case Step step -> {
        double floor = step.cost();
        for (Recipe input : step.inputs()) {
          floor += floor(input);
        }
        yield floor;
      }
    };
  }

  private static double floor(Expression expression) {
    return expression.inputs().stream().mapToDouble(Group::floor).sum();
  }

  private static double costOf(@Nullable Candidate candidate) {
    return candidate == null ? Double.POSITIVE_INFINITY : candidate.cost();
  }

  private List<Recipe> mostPromisingFirst(List<Recipe> recipes) {
    return recipes.stream().sorted(Comparator.comparingDouble(this::floor)).toList();
  }

  private boolean isGreedy() {
    return breadth == 1 && budget.isOverdrawn(spentAtStart);
  }

  private boolean mustStop() {
    return breadth > 1 && budget.isExhausted();
  }
}
