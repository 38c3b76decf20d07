package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.Work;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.estimate.Estimator;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.GroupCount;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.OfferDerivation;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
import io.stowage.optimizer.search.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Implements an aggregate, which needs each group in one task. It can stream if its input is
 * grouped, hash if it is not, or pre-aggregate before an exchange.
 */
final class AggregateRule {
  private final Memo memo;
  private final CostModel costs;
  private final Enforcers enforcers;
  private final Policy policy;

  AggregateRule(Memo memo, Enforcers enforcers, Policy policy) {
    this.memo = memo;
    this.costs = memo.costs();
    this.enforcers = enforcers;
    this.policy = policy;
  }

  List<Recipe> recipes(Goal goal, Aggregate aggregate, Group input) {
    if (goal.distribution() instanceof Wanted.Any) {
      double bytes =
          OfferDerivation.bytesToAggregate(input.estimate(), goal.group().estimate(), costs);
      return Handdown.particular(
          goal, OfferDerivation.clusterings(input, aggregate.keys(), bytes, costs), policy);
    }
    List<Recipe> recipes = new ArrayList<>();
    for (Wanted distribution : Handdown.clustering(goal, input, aggregate.keys())) {
      if (policy.reuse() && !aggregate.keys().isEmpty()) {
        groupingOrders(goal, aggregate, input)
            .forEach(
                order ->
                    streamed(goal, aggregate, input, new Required(distribution, order))
                        .ifPresent(recipes::add));
      }
      if (goal.order().isEmpty()) {
        recipes.add(
            hashed(
                goal,
                aggregate.toldBy(telling(aggregate, input, List.of())),
                ask(input, Required.unordered(distribution)),
                input.estimate(),
                distribution));
        inTwoPhases(goal, aggregate, input, distribution).ifPresent(recipes::add);
      }
    }
    return recipes;
  }

  private static Goal ask(Group input, Required required) {
    return required.distribution() instanceof Wanted.Replicated
        ? Goal.inPlace(input, required)
        : Goal.moving(input, required);
  }

  /**
   * The input orders worth trying. Any order of any of the keys would group rows, so only those
   * that the input offers or the parent requires are tried.
   */
  private static Set<List<SortKey>> groupingOrders(Goal goal, Aggregate aggregate, Group input) {
    Set<List<SortKey>> orders = new LinkedHashSet<>(Handdown.orders(goal, input));
    if (!(goal.distribution() instanceof Wanted.Replicated)) {
      orders.addAll(input.offers().orders());
    }
    return orders.stream()
        .map(order -> input.matcher().startWithin(order, aggregate.keys()))
        .filter(order -> goal.group().matcher().implies(order, goal.order()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private Optional<Recipe> streamed(
      Goal goal, Aggregate aggregate, Group input, Required required) {
    Facts facts = input.facts();
    List<Column> sorted = required.order().stream().map(SortKey::column).toList();
    List<Column> segment =
        facts.isUnique(aggregate.keys())
            ? aggregate.keys()
            : aggregate.keys().stream()
                .filter(key -> facts.determines(sorted, List.of(key)))
                .toList();
    boolean whole = segment.size() == aggregate.keys().size();
    if ((sorted.isEmpty() && !whole) || !facts.determines(segment, sorted)) {
      return Optional.empty();
    }
    List<Column> leading = fewest(List.of(), segment, input);
    Estimate groups = goal.group().estimate();
    // Hashing a segment at a time keeps the table small, which is worth about a third.
    double work =
        whole
            ? Work.stream(input.estimate()) + Work.copy(groups)
            : hashing(input.estimate(), groups) * 2 / 3;
    double cost = costs.of(work, input.estimate(), required.distribution());
    return Optional.of(
        Step.over(
            ask(input, required),
            new StreamAggregate(aggregate.toldBy(telling(aggregate, input, leading)), leading),
            cost,
            groups,
            goal.required()));
  }

  /** Keys that determine all others, and among them the given ones. */
  private static List<Column> telling(Aggregate aggregate, Group input, List<Column> given) {
    return aggregate.states().isPresent()
        ? aggregate.keys()
        : fewest(given, aggregate.keys(), input);
  }

  /**
   * The given keys, and those of the others that they and narrower ones do not determine. Constants
   * stay if there is nothing else.
   */
  private static List<Column> fewest(List<Column> given, List<Column> keys, Group input) {
    Stream<Column> narrowestFirst =
        keys.stream()
            .sorted(Comparator.comparingDouble(key -> input.estimate().column(key).bytes()));
    List<Column> essential =
        input.facts().essential(Stream.concat(given.stream(), narrowestFirst).toList());
    List<Column> kept =
        keys.stream().filter(key -> given.contains(key) || essential.contains(key)).toList();
    return kept.isEmpty() ? keys : kept;
  }

  private Step hashed(
      Goal goal, Aggregate aggregate, Recipe input, Estimate rows, Wanted distribution) {
    Estimate groups = goal.group().estimate();
    double work =
        hashing(rows, groups)
            + costs.misses(groups, distribution, rows.rows())
            + costs.spill(groups, distribution, rows.bytes());
    return Step.over(
        input,
        new HashAggregate(aggregate),
        costs.of(work, rows, distribution),
        groups,
        goal.required());
  }

  private Optional<Recipe> inTwoPhases(
      Goal goal, Aggregate aggregate, Group input, Wanted distribution) {
    Optional<Wanted> moved = byKeys(distribution, aggregate, input.facts());
    if (aggregate.states().isPresent() || !enforcers.mayShrink(input) || moved.isEmpty()) {
      return Optional.empty();
    }
    Aggregate finishing = memo.finishing(aggregate);
    PartialAggregate partial = new PartialAggregate(finishing);
    Estimate states =
        Estimator.states(
            partial,
            input.estimate(),
            goal.group()
                .estimate()
                .withRows(GroupCount.inTasks(input, aggregate.keys(), costs.cluster().slices())));
    Step shrink =
        new Step(
            partial,
            List.of(Goal.anyhow(input)),
            hashing(input.estimate(), states),
            states,
            Required.NOTHING,
            List.of());
    return Optional.of(
        hashed(
            goal,
            finishing,
            enforcers.exchange(shrink, states, Required.unordered(moved.get())),
            states,
            moved.get()));
  }

  /**
   * The distribution in terms of the aggregate's own keys, the only values that a state row keeps.
   */
  private static Optional<Wanted> byKeys(Wanted distribution, Aggregate aggregate, Facts facts) {
    if (!(distribution instanceof Wanted.Routed routed)) {
      return Optional.of(distribution).filter(Wanted.Single.class::isInstance);
    }
    ColumnSet grouping = ColumnSet.of(aggregate.keys());
    List<Operand> keys =
        routed.keys().stream()
            .<Operand>flatMap(
                key ->
                    key instanceof Literal
                        ? Stream.of(key)
                        : facts.equivalent(key, grouping).stream())
            .toList();
    return keys.size() == routed.keys().size()
        ? Optional.of(routed.withKeys(keys))
        : Optional.empty();
  }

  private static double hashing(Estimate input, Estimate groups) {
    return Work.probeTable(input) + Work.buildTable(groups);
  }
}
