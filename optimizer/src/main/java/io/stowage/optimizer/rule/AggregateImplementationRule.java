package io.stowage.optimizer.rule;

import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.optimizer.cost.CostModel;
import io.stowage.optimizer.cost.OperatorCosts;
import io.stowage.optimizer.estimate.CardinalityEstimator;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.memo.GroupCountEstimator;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.OfferedPropertyDerivation;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OperatorAlternative;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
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
final class AggregateImplementationRule {
  private final Memo memo;
  private final CostModel costs;
  private final SortAndExchangeEnforcers enforcers;
  private final ImplementationRulePolicy policy;

  AggregateImplementationRule(
      Memo memo, SortAndExchangeEnforcers enforcers, ImplementationRulePolicy policy) {
    this.memo = memo;
    this.costs = memo.costs();
    this.enforcers = enforcers;
    this.policy = policy;
  }

  List<PlanAlternative> alternatives(OptimizationGoal goal, Aggregate aggregate, MemoGroup input) {
    if (goal.distribution() instanceof RequiredDistribution.Any) {
      double bytes =
          OfferedPropertyDerivation.bytesToAggregate(
              input.estimate(), goal.group().estimate(), costs);
      return RequirementPushdown.withConcreteDistributions(
          goal,
          OfferedPropertyDerivation.clusterings(input, aggregate.keys(), bytes, costs),
          policy);
    }
    List<PlanAlternative> alternatives = new ArrayList<>();
    for (RequiredDistribution distribution :
        RequirementPushdown.clustering(goal, input, aggregate.keys())) {
      if (policy.reuse() && !aggregate.keys().isEmpty()) {
        groupingOrders(goal, aggregate, input)
            .forEach(
                order ->
                    streamed(goal, aggregate, input, new RequiredProperties(distribution, order))
                        .ifPresent(alternatives::add));
      }
      if (goal.order().isEmpty()) {
        alternatives.add(
            hashed(
                goal,
                aggregate.withDistinguishingKeys(distinguishingKeys(aggregate, input, List.of())),
                ask(input, RequiredProperties.unordered(distribution)),
                input.estimate(),
                distribution,
                keyCost(aggregate, input)));
        inTwoPhases(goal, aggregate, input, distribution).ifPresent(alternatives::add);
      }
    }
    return alternatives;
  }

  private static OptimizationGoal ask(MemoGroup input, RequiredProperties required) {
    return required.distribution() instanceof RequiredDistribution.Replicated
        ? OptimizationGoal.inPlace(input, required)
        : OptimizationGoal.moving(input, required);
  }

  /**
   * The input orders worth trying. Any order of any of the keys would group rows, so only those
   * that the input offers or the parent requires are tried.
   */
  private static Set<List<SortKey>> groupingOrders(
      OptimizationGoal goal, Aggregate aggregate, MemoGroup input) {
    Set<List<SortKey>> orders = new LinkedHashSet<>(RequirementPushdown.orders(goal, input));
    if (!(goal.distribution() instanceof RequiredDistribution.Replicated)) {
      orders.addAll(input.offers().orders());
    }
    return orders.stream()
        .map(order -> input.matcher().prefixWithin(order, aggregate.keys()))
        .filter(order -> goal.group().matcher().implies(order, goal.order()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private Optional<PlanAlternative> streamed(
      OptimizationGoal goal, Aggregate aggregate, MemoGroup input, RequiredProperties required) {
    LogicalFacts facts = input.facts();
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
    OutputEstimate groups = goal.group().estimate();
    // Hashing a segment at a time keeps the table small, which is worth about a third.
    double work =
        whole
            ? OperatorCosts.stream(input.estimate()) + OperatorCosts.copy(groups)
            : hashing(input.estimate(), groups) * 2 / 3;
    double cost =
        costs.of(work, input.estimate(), required.distribution()) + keyCost(aggregate, input);
    return Optional.of(
        OperatorAlternative.over(
            ask(input, required),
            new StreamAggregate(
                aggregate.withDistinguishingKeys(distinguishingKeys(aggregate, input, leading)),
                leading),
            cost,
            groups,
            goal.required()));
  }

  /** Keys that determine all others, and among them the given ones. */
  private static List<Column> distinguishingKeys(
      Aggregate aggregate, MemoGroup input, List<Column> given) {
    return aggregate.states().isPresent()
        ? aggregate.keys()
        : fewest(given, aggregate.keys(), input);
  }

  /**
   * The given keys, and those of the others that they and narrower ones do not determine. Constants
   * stay if there is nothing else.
   */
  private static List<Column> fewest(List<Column> given, List<Column> keys, MemoGroup input) {
    Stream<Column> narrowestFirst =
        keys.stream()
            .sorted(Comparator.comparingDouble(key -> input.estimate().column(key).bytes()));
    List<Column> essential =
        input.facts().essential(Stream.concat(given.stream(), narrowestFirst).toList());
    List<Column> kept =
        keys.stream().filter(key -> given.contains(key) || essential.contains(key)).toList();
    return kept.isEmpty() ? keys : kept;
  }

  private OperatorAlternative hashed(
      OptimizationGoal goal,
      Aggregate aggregate,
      PlanAlternative input,
      OutputEstimate rows,
      RequiredDistribution distribution,
      double keyCost) {
    OutputEstimate groups = goal.group().estimate();
    double work =
        hashing(rows, groups)
            + costs.cacheMisses(groups, distribution, rows.rows())
            + costs.spill(groups, distribution, rows.bytes());
    return OperatorAlternative.over(
        input,
        new HashAggregate(aggregate),
        costs.of(work, rows, distribution) + keyCost,
        groups,
        goal.required());
  }

  private Optional<PlanAlternative> inTwoPhases(
      OptimizationGoal goal,
      Aggregate aggregate,
      MemoGroup input,
      RequiredDistribution distribution) {
    Optional<RequiredDistribution> moved = byKeys(distribution, aggregate, input.facts());
    if (aggregate.states().isPresent() || !enforcers.mayShrink(input) || moved.isEmpty()) {
      return Optional.empty();
    }
    // The state of string_agg has all its values, so collecting it twice would save only the keys.
    if (aggregate.calls().stream()
        .anyMatch(call -> call.function() == AggregateFunction.STRING_AGG)) {
      return Optional.empty();
    }
    Aggregate finishing = memo.finishing(aggregate);
    PartialAggregate partial = new PartialAggregate(finishing);
    OutputEstimate states =
        CardinalityEstimator.states(
            partial,
            input.estimate(),
            goal.group()
                .estimate()
                .withRows(
                    GroupCountEstimator.inTasks(
                        input, aggregate.keys(), costs.cluster().slices())));
    OperatorAlternative shrink =
        new OperatorAlternative(
            partial,
            List.of(OptimizationGoal.unconstrained(input)),
            hashing(input.estimate(), states),
            states,
            RequiredProperties.NOTHING,
            List.of());
    return Optional.of(
        hashed(
            goal,
            finishing,
            enforcers.exchange(shrink, states, RequiredProperties.unordered(moved.get())),
            states,
            moved.get(),
            keyCost(aggregate, input)));
  }

  /**
   * The distribution in terms of the aggregate's own keys, the only values that a state row keeps.
   */
  private static Optional<RequiredDistribution> byKeys(
      RequiredDistribution distribution, Aggregate aggregate, LogicalFacts facts) {
    if (!(distribution instanceof RequiredDistribution.Routed routed)) {
      return Optional.of(distribution).filter(RequiredDistribution.Single.class::isInstance);
    }
    ColumnSet grouping = ColumnSet.of(aggregate.keys());
    List<ColumnOrLiteral> keys =
        routed.keys().stream()
            .<ColumnOrLiteral>flatMap(
                key ->
                    key instanceof Literal
                        ? Stream.of(key)
                        : facts.equivalent(key, grouping).stream())
            .toList();
    return keys.size() == routed.keys().size()
        ? Optional.of(routed.withKeys(keys))
        : Optional.empty();
  }

  /** It is the same for every way to run an aggregate, so it only decides between logical plans. */
  private static double keyCost(Aggregate aggregate, MemoGroup input) {
    return OperatorCosts.furtherKeys(input.estimate(), aggregate.keys().size());
  }

  private static double hashing(OutputEstimate input, OutputEstimate groups) {
    return OperatorCosts.probeTable(input) + OperatorCosts.buildTable(groups);
  }
}
