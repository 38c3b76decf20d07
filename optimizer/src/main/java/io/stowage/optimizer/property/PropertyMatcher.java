package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Compares partitioning keys and sort orders using the facts about a result. For example, given
 * {@code a = 5} and {@code b = c}, an order by (a, b) satisfies a required order by (c).
 */
public record PropertyMatcher(LogicalFacts facts, ColumnSet returned) {

  /**
   * The canonical form of a requirement, so that equivalent requirements share one entry in the
   * search.
   */
  public RequiredProperties canonical(RequiredProperties required) {
    RequiredDistribution distribution = required.distribution();
    if (distribution instanceof RequiredDistribution.Routed routed) {
      boolean nullsMatter =
          routed.nullsTogether() && !routed.keys().stream().allMatch(facts::isNotNull);
      distribution =
          new RequiredDistribution.Routed(
              routed.scheme(), canonicalKeys(routed.keys()), nullsMatter);
    }
    return new RequiredProperties(distribution, canonicalOrder(required.order()));
  }

  /** Each key as a constant if it is one, or else as a column that is still returned. */
  public List<ColumnOrLiteral> canonicalKeys(List<? extends ColumnOrLiteral> keys) {
    List<ColumnOrLiteral> canonical = new ArrayList<>(keys.size());
    for (ColumnOrLiteral key : keys) {
      Optional<Literal> constant = facts.constant(key);
      canonical.add(constant.isPresent() ? constant.get() : representative((Column) key));
    }
    return canonical;
  }

  /** The order without the keys that earlier ones determine. */
  public List<SortKey> canonicalOrder(List<SortKey> order) {
    List<SortKey> canonical = new ArrayList<>(order.size());
    ColumnSet known = facts.closure(ColumnSet.EMPTY);
    for (SortKey key : order) {
      if (!known.contains(key.column())) {
        canonical.add(new SortKey(representative(key.column()), key.direction()));
        known = facts.closure(known.with(key.column()));
      }
    }
    return canonical;
  }

  private Column representative(Column column) {
    return facts
        .equivalent(column, returned)
        .or(() -> facts.equivalent(column, facts.scope()))
        .orElse(column);
  }

  /** How many of the wanted keys rows in the given order are sorted by already. */
  public int presorted(List<SortKey> given, List<SortKey> wanted) {
    ColumnSet known = facts.closure(ColumnSet.EMPTY);
    int next = 0;
    for (int i = 0; i < wanted.size(); i++) {
      SortKey key = wanted.get(i);
      if (known.contains(key.column())) {
        continue;
      }
      while (next < given.size() && known.contains(given.get(next).column())) {
        next++;
      }
      if (next == given.size() || !same(given.get(next), key)) {
        return i;
      }
      known = facts.closure(known.with(key.column()));
    }
    return wanted.size();
  }

  public boolean implies(List<SortKey> given, List<SortKey> wanted) {
    return presorted(given, wanted) == wanted.size();
  }

  /** The shortest prefix of the given order that implies the wanted one, if any does. */
  public Optional<List<SortKey>> prefixImplying(List<SortKey> given, List<SortKey> wanted) {
    if (!implies(given, wanted)) {
      return Optional.empty();
    }
    int length = given.size();
    while (length > 0 && implies(given.subList(0, length - 1), wanted)) {
      length--;
    }
    return Optional.of(given.subList(0, length));
  }

  /** The longest prefix of an order that never separates rows with equal keys. */
  public List<SortKey> prefixWithin(List<SortKey> order, List<Column> keys) {
    ColumnSet determined = facts.closure(ColumnSet.of(keys));
    return order.stream().takeWhile(key -> determined.contains(key.column())).toList();
  }

  /**
   * An order that groups rows by {@code keys} and sorts each group by {@code within}. It keeps as
   * much of the given order as it can, and appends only what is missing.
   */
  public List<SortKey> complete(List<SortKey> given, List<Column> keys, List<SortKey> within) {
    if (facts.isUnique(keys)) {
      return List.of();
    }
    List<SortKey> order = new ArrayList<>(prefixWithin(given, keys));
    keys.stream()
        .sorted(Comparator.comparingInt(Column::id))
        .map(SortKey::ascending)
        .forEach(order::add);
    order.addAll(within);
    return canonicalOrder(order);
  }

  /** Whether these keys can be read from the rows, to route by them. */
  public boolean canRoute(List<ColumnOrLiteral> keys) {
    return returned.containsAll(ColumnSet.of(keys));
  }

  /** Whether these keys can be read from the rows, to compare them. */
  public boolean canCompare(List<SortKey> order) {
    return order.stream().allMatch(key -> returned.contains(key.column()));
  }

  private boolean same(SortKey a, SortKey b) {
    return a.direction().equals(b.direction()) && facts.same(a.column(), b.column());
  }
}
