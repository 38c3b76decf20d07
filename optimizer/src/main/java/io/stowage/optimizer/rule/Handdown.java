package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.memo.OfferDerivation;
import io.stowage.optimizer.property.Matcher;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import io.stowage.optimizer.search.Goal;
import io.stowage.optimizer.search.Recipe;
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
final class Handdown {
  private Handdown() {}

  static List<Required> requirements(Goal goal, Group input) {
    List<List<SortKey>> orders = orders(goal, input);
    return distributions(goal, input).stream()
        .flatMap(distribution -> orders.stream().map(order -> new Required(distribution, order)))
        .toList();
  }

  static List<Wanted> distributions(Goal goal, Group input) {
    if (!(goal.distribution() instanceof Wanted.Routed routed)) {
      return List.of(goal.distribution());
    }
    Facts facts = goal.group().facts();
    Set<List<Operand>> keys = new LinkedHashSet<>();
    for (Offer offer : input.offers().routings()) {
      if (facts.same(offer.keys(), routed.keys())) {
        keys.add(offer.keys());
      }
    }
    List<Operand> translated =
        routed.keys().stream()
            .<Operand>flatMap(key -> translate(key, facts, input).stream())
            .toList();
    if (translated.size() == routed.keys().size()) {
      keys.add(input.matcher().canonicalKeys(translated));
    }
    return keys.stream().<Wanted>map(routed::withKeys).toList();
  }

  static List<List<SortKey>> orders(Goal goal, Group input) {
    if (goal.order().isEmpty()) {
      return List.of(List.of());
    }
    Matcher matcher = goal.group().matcher();
    Set<List<SortKey>> orders = new LinkedHashSet<>();
    for (List<SortKey> offered : input.offers().orders()) {
      matcher.startImplying(offered, goal.order()).ifPresent(orders::add);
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
  static List<Wanted> clustering(Goal goal, Group input, List<Column> keys) {
    return distributions(goal, input).stream()
        .filter(
            wanted ->
                !(wanted instanceof Wanted.Routed routed)
                    || (!keys.isEmpty() && input.facts().determines(keys, routed.keys())))
        .map(wanted -> Required.unordered(wanted).withNullsTogether().distribution())
        .toList();
  }

  /**
   * Replaces a goal without a distribution by one goal for each distribution worth trying, for an
   * operator that needs equal keys in one task.
   *
   * @param routings from {@link OfferDerivation#clusterings}; the last is that of a new exchange
   */
  static List<Recipe> particular(Goal goal, List<Offer> routings, Policy policy) {
    List<Wanted> distributions = new ArrayList<>();
    if (routings.isEmpty() || (policy.reuse() && goal.group().offers().single())) {
      distributions.add(Wanted.SINGLE);
    }
    int first = policy.reuse() ? 0 : Math.max(0, routings.size() - 1);
    routings
        .subList(first, routings.size())
        .forEach(offer -> distributions.add(offer.wanted(true)));
    return distributions.stream()
        .<Recipe>map(wanted -> Goal.inPlace(goal.group(), new Required(wanted, goal.order())))
        .distinct()
        .toList();
  }

  private static Optional<? extends Operand> translate(Operand key, Facts facts, Group input) {
    Optional<Column> column = columnOf(key, facts, input);
    return column.isEmpty() && key instanceof Literal ? Optional.of(key) : column;
  }

  private static Optional<Column> columnOf(Operand key, Facts facts, Group input) {
    return facts
        .equivalent(key, input.matcher().returned())
        .or(() -> facts.equivalent(key, input.facts().scope()));
  }
}
