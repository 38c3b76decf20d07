package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.TopN;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Implements a limit, which counts rows in one task. Each task below it needs to send only its own
 * first rows.
 */
final class LimitRule {
  private final CostModel costs;
  private final Enforcers enforcers;

  LimitRule(CostModel costs, Enforcers enforcers) {
    this.costs = costs;
    this.enforcers = enforcers;
  }

  List<Recipe> recipes(Goal goal, Limit limit, Group input) {
    if (goal.distribution() instanceof Wanted.Routed
        || !goal.group().matcher().implies(limit.order(), goal.order())) {
      return List.of();
    }
    Goal gathered = Goal.moving(input, new Required(Wanted.SINGLE, limit.order()));
    List<Recipe> inputs = new ArrayList<>(List.of(gathered));
    if (limit.count() != Limit.ALL) {
      inputs.addAll(firstRows(limit.end(), gathered));
    }
    Required claim = new Required(Wanted.SINGLE, goal.order());
    return inputs.stream()
        .<Recipe>map(rows -> Step.over(rows, limit, 0, goal.group().estimate(), claim))
        .toList();
  }

  private List<Recipe> firstRows(long count, Goal gathered) {
    Group input = gathered.group();
    List<SortKey> order = gathered.order();
    Estimate all = input.estimate();
    List<Recipe> recipes = new ArrayList<>();
    if (!order.isEmpty()) {
      Estimate kept = all.withRows(Math.min(all.rows(), (double) count));
      Goal unsorted = Goal.moving(input, Required.unordered(Wanted.SINGLE));
      recipes.add(
          Step.over(
              unsorted,
              new TopN(order, count),
              costs.of(Work.topN(all, kept), all, Wanted.SINGLE),
              kept,
              gathered.required()));
    }
    if (enforcers.mayShrink(input)) {
      Estimate sent = all.withRows(Math.min(all.rows(), (double) count * costs.cluster().slices()));
      Required sorted = new Required(Wanted.ANY, order);
      recipes.add(
          enforcers.exchange(
              Step.over(Goal.inPlace(input, sorted), new PartialLimit(count), 0, sent, sorted),
              sent,
              gathered.required()));
      if (!order.isEmpty()) {
        Step top =
            Step.over(
                Goal.anyhow(input), new TopN(order, count), Work.topN(all, sent), sent, sorted);
        recipes.add(enforcers.exchange(top, sent, gathered.required()));
      }
    }
    return recipes;
  }
}
