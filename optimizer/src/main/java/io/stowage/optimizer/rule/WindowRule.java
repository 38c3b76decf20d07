package io.stowage.optimizer.rule;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.GroupCount;
import io.stowage.optimizer.memo.OfferDerivation;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Implements a window, which needs the rows of each window partition in one task, adjacent and
 * sorted. It preserves the properties of its input.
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
            && policy.reuse()
            && Enforcers.canMove(input, arranged.required())) {
          recipes.addAll(overTopRows(goal, window, arranged));
          overFirstRows(goal, window, arranged).ifPresent(recipes::add);
        }
      }
    }
    return recipes;
  }

  /**
   * The input orders worth trying. The partition keys may be sorted in any order and direction, so
   * each available order is extended to one that the window can use.
   */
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
    double groups = GroupCount.of(input, window.keys());
    Wanted distribution = arranged.distribution();

    Estimate kept = all.withRows(Math.min(all.rows(), groups * limit.limit()));
    Required together = Required.unordered(distribution);
    BiFunction<Recipe, Estimate, Recipe> onceTogether =
        (rows, size) -> {
          double cost = costs.of(Work.topNPerGroup(size, kept), size, distribution);
          Step sorted =
              enforcers.sorted(
                  Step.over(rows, top, cost, kept, together), kept, arranged.required());
          return step(goal, window, sorted, kept, distribution);
        };
    List<Recipe> recipes =
        new ArrayList<>(List.of(onceTogether.apply(Goal.moving(input, together), all)));
    if (enforcers.mayShrink(input)) {
      double found = GroupCount.inTasks(input, window.keys(), costs.cluster().slices());
      Estimate sent = all.withRows(Math.min(all.rows(), found * limit.limit()));
      Step shrunk =
          Step.over(Goal.anyhow(input), top, Work.topNPerGroup(all, sent), sent, Required.NOTHING);
      recipes.add(
          step(
              goal,
              window,
              enforcers.moved(shrunk, sent, arranged.required()),
              sent,
              distribution));
      recipes.add(onceTogether.apply(enforcers.exchange(shrunk, sent, together), sent));
    }
    return recipes;
  }

  /**
   * If only the first row of each group is wanted, an input that is sorted by the group keys needs
   * no further sort.
   */
  private Optional<Recipe> overFirstRows(Goal goal, Window window, Goal arranged) {
    Group input = arranged.group();
    Window.RankLimit limit = window.rankLimit().orElseThrow();
    List<SortKey> groups = input.matcher().startWithin(arranged.order(), window.keys());
    List<SortKey> delivered = Stream.concat(groups.stream(), window.order().stream()).toList();
    if (!limit.isOneRow()
        || groups.size() == arranged.order().size()
        || !input.facts().determines(groups.stream().map(SortKey::column).toList(), window.keys())
        || !input.matcher().implies(delivered, arranged.order())) {
      return Optional.empty();
    }
    Estimate all = input.estimate();
    Estimate kept = all.withRows(GroupCount.of(input, window.keys()));
    Step first =
        Step.over(
            Goal.inPlace(input, arranged.required().withOrder(groups)),
            new TopNPerGroup(window.keys(), window.order(), limit),
            costs.of(Work.firstOfGroups(all, kept), all, arranged.distribution()),
            kept,
            arranged.required());
    return Optional.of(step(goal, window, first, kept, arranged.distribution()));
  }

  private Step step(Goal goal, Window window, Recipe input, Estimate rows, Wanted distribution) {
    double cost = costs.of(Work.stream(rows) * (1 + window.calls().size()), rows, distribution);
    return Step.over(
        input, window, cost, goal.group().estimate().withRows(rows.rows()), goal.required());
  }
}
