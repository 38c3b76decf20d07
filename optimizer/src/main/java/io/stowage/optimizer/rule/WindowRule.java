package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.estimate.Estimator;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.OfferDerivation;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A window needs each of its partitions in one task, adjacent and sorted. It delivers what it gets.
 */
final class WindowRule {
  private final CostModel costs;
  private final Enforcers enforcers;
  private final Policy policy;

  WindowRule(CostModel costs, Enforcers enforcers, Policy policy) {
    this.costs = costs;
    this.enforcers = enforcers;
    this.policy = policy;
  }

  List<Recipe> recipes(Goal goal, Window window, Group input) {
    if (goal.distribution() instanceof Wanted.Any) {
      return Handdown.particular(
          goal,
          OfferDerivation.clusterings(input, window.keys(), input.estimate().bytes(), costs),
          policy);
    }
    List<Recipe> recipes = new ArrayList<>();
    Set<List<SortKey>> orders = orders(goal, window, input);
    for (Wanted distribution : Handdown.clustering(goal, input, window.keys())) {
      for (List<SortKey> order : orders) {
        Goal arranged = Goal.moving(input, new Required(distribution, order));
        recipes.add(step(goal, window, arranged, input.estimate(), distribution));
        if (window.rankLimit().isPresent()
            && enforcers.mayShrink(input)
            && Enforcers.canMove(input, arranged.required())) {
          recipes.addAll(overTopRows(goal, window, arranged));
        }
      }
    }
    return recipes;
  }

  /** The keys may be sorted in any order and direction, so each order at hand is completed. */
  private static Set<List<SortKey>> orders(Goal goal, Window window, Group input) {
    Stream<List<SortKey>> completed =
        Stream.of(
                input.offers().orders(),
                List.of(input.matcher().startWithin(goal.order(), window.keys())))
            .flatMap(List::stream)
            .map(order -> input.matcher().complete(order, window.keys(), window.order()));
    Stream<List<SortKey>> handedDown =
        Handdown.orders(goal, input).stream()
            .map(order -> OfferDerivation.orderFor(window, order, input));
    return Stream.concat(completed, handedDown)
        .filter(order -> goal.group().matcher().implies(order, goal.order()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Rows that cannot rank high enough are dropped before they are sorted, or moved. */
  private List<Recipe> overTopRows(Goal goal, Window window, Goal arranged) {
    Group input = arranged.group();
    Window.RankLimit limit = window.rankLimit().orElseThrow();
    TopNPerGroup top = new TopNPerGroup(window.keys(), window.order(), limit);
    Estimate all = input.estimate();
    double groups = Memo.groups(input, window.keys());
    Wanted distribution = arranged.distribution();

    Estimate kept = all.withRows(Math.min(all.rows(), groups * limit.limit()));
    Required together = Required.unordered(distribution);
    double cost = costs.of(Work.topNPerGroup(all, kept), all, distribution);
    Step inPlace =
        enforcers.sorted(
            Step.over(Goal.inPlace(input, together), top, cost, kept, together),
            kept,
            arranged.required());

    Estimate sent =
        all.withRows(
            Math.min(
                all.rows(),
                Estimator.groupsInTasks(all.rows(), groups, costs.cluster().slices())
                    * limit.limit()));
    Step beforeMoving =
        Step.over(Goal.anyhow(input), top, Work.topNPerGroup(all, sent), sent, Required.NOTHING);
    return List.of(
        step(goal, window, inPlace, kept, distribution),
        step(
            goal,
            window,
            enforcers.moved(beforeMoving, sent, arranged.required()),
            sent,
            distribution));
  }

  private Step step(Goal goal, Window window, Recipe input, Estimate rows, Wanted distribution) {
    double cost = costs.of(Work.stream(rows) * (1 + window.calls().size()), rows, distribution);
    return Step.over(
        input, window, cost, goal.group().estimate().withRows(rows.rows()), goal.required());
  }
}
