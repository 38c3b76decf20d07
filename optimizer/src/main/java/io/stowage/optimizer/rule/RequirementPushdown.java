package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.memo.OfferedPropertyDerivation;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.PropertyMatcher;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Translates an operator's own goal into requirements on its input, for operators that neither move
 * nor reorder rows. The operator's facts may be stronger than the input's: above {@code WHERE a =
 * 5}, an input sorted by (a, b) satisfies an order by b.
 */
final class RequirementPushdown {
  private RequirementPushdown() {}

  static List<RequiredProperties> requirements(OptimizationGoal goal, MemoGroup input) {
    List<List<SortKey>> orders = orders(goal, input);
    return distributions(goal, input).stream()
        .flatMap(
            distribution ->
                orders.stream().map(order -> new RequiredProperties(distribution, order)))
        .toList();
  }

  static List<RequiredDistribution> distributions(OptimizationGoal goal, MemoGroup input) {
    if (!(goal.distribution() instanceof RequiredDistribution.Routed routed)) {
      return List.of(goal.distribution());
    }
    LogicalFacts facts = goal.group().facts();
    Set<List<ColumnOrLiteral>> keys = new LinkedHashSet<>();
    for (OfferedPartitioning offer : input.offers().routings()) {
      if (facts.same(offer.keys(), routed.keys())) {
        keys.add(offer.keys());
      }
    }
    List<ColumnOrLiteral> translated =
        routed.keys().stream()
            .<ColumnOrLiteral>flatMap(key -> translate(key, facts, input).stream())
            .toList();
    if (translated.size() == routed.keys().size()) {
      keys.add(input.matcher().canonicalKeys(translated));
    }
    return keys.stream().<RequiredDistribution>map(routed::withKeys).toList();
  }

  static List<List<SortKey>> orders(OptimizationGoal goal, MemoGroup input) {
    if (goal.order().isEmpty()) {
      return List.of(List.of());
    }
    PropertyMatcher matcher = goal.group().matcher();
    Set<List<SortKey>> orders = new LinkedHashSet<>();
    for (List<SortKey> offered : input.offers().orders()) {
      matcher.prefixImplying(offered, goal.order()).ifPresent(orders::add);
    }
    List<SortKey> translated =
        goal.order().stream()
            .flatMap(
                key ->
                    columnOf(key.column(), matcher.facts(), input)
                        .map(c -> new SortKey(c, key.direction()))
                        .stream())
            .toList();
    if (translated.size() == goal.order().size()) {
      orders.add(input.matcher().canonicalOrder(translated));
    }
    return List.copyOf(orders);
  }

  /** The translated distributions that keep rows with equal keys, including NULLs, in one task. */
  static List<RequiredDistribution> clustering(
      OptimizationGoal goal, MemoGroup input, List<Column> keys) {
    return distributions(goal, input).stream()
        .filter(
            wanted ->
                !(wanted instanceof RequiredDistribution.Routed routed)
                    || (!keys.isEmpty() && input.facts().determines(keys, routed.keys())))
        .map(wanted -> RequiredProperties.unordered(wanted).withNullsTogether().distribution())
        .toList();
  }

  /**
   * Replaces a goal without a distribution by one goal for each distribution worth trying, for an
   * operator that needs equal keys in one task.
   *
   * @param routings from {@link OfferedPropertyDerivation#clusterings}; the last is that of a new
   *     exchange
   */
  static List<PlanAlternative> withConcreteDistributions(
      OptimizationGoal goal, List<OfferedPartitioning> routings, ImplementationRulePolicy policy) {
    List<RequiredDistribution> distributions = new ArrayList<>();
    if (routings.isEmpty() || (policy.reuse() && goal.group().offers().single())) {
      distributions.add(RequiredDistribution.SINGLE);
    }
    int first = policy.reuse() ? 0 : Math.max(0, routings.size() - 1);
    routings
        .subList(first, routings.size())
        .forEach(offer -> distributions.add(offer.asRequirement(true)));
    return distributions.stream()
        .<PlanAlternative>map(
            wanted ->
                OptimizationGoal.inPlace(
                    goal.group(), new RequiredProperties(wanted, goal.order())))
        .distinct()
        .toList();
  }

  private static Optional<? extends ColumnOrLiteral> translate(
      ColumnOrLiteral key, LogicalFacts facts, MemoGroup input) {
    Optional<Column> column = columnOf(key, facts, input);
    return column.isEmpty() && key instanceof Literal ? Optional.of(key) : column;
  }

  private static Optional<Column> columnOf(
      ColumnOrLiteral key, LogicalFacts facts, MemoGroup input) {
    return facts
        .equivalent(key, input.matcher().returned())
        .or(() -> facts.equivalent(key, input.facts().scope()));
  }
}
