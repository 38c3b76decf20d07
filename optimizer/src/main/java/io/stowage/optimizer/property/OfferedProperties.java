package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The partitionings and orders that are worth requiring of a result, because something below can
 * deliver them. They resemble System R's interesting orders. They are collected bottom-up, so that
 * the search need not try every subset and permutation of an operator's keys. They are only hints:
 * a wrong one wastes time, but cannot make a plan wrong.
 *
 * @param single whether all rows may come from one task
 * @param replicated whether every worker may have all rows
 */
public record OfferedProperties(
    List<OfferedPartitioning> routings,
    List<List<SortKey>> orders,
    boolean single,
    boolean replicated) {
  public static final OfferedProperties NONE =
      new OfferedProperties(List.of(), List.of(), false, false);
  public static final OfferedProperties SINGLE =
      new OfferedProperties(List.of(), List.of(), true, false);

  private static final int MOST_ROUTINGS = 8;
  private static final int MOST_ORDERS = 6;

  public OfferedProperties {
    routings = List.copyOf(routings);
    orders = List.copyOf(orders);
  }

  /** The routings and orders of both. */
  public OfferedProperties plus(OfferedProperties other) {
    return new OfferedProperties(
        Stream.concat(routings.stream(), other.routings.stream()).toList(),
        Stream.concat(orders.stream(), other.orders.stream()).toList(),
        single,
        replicated);
  }

  /** The offered routings under which rows that agree in {@code keys} are in one task. */
  public List<OfferedPartitioning> clusteredOn(List<Column> keys, LogicalFacts facts) {
    ColumnSet determined = facts.closure(ColumnSet.of(keys));
    return routings.stream()
        .flatMap(
            offer ->
                offer
                    .narrowedTo(
                        key -> !(key instanceof Column column) || determined.contains(column))
                    .stream())
        .toList();
  }

  /**
   * These offers in canonical columns, without duplicates or unusable entries, and with those that
   * save the most bytes first.
   */
  public OfferedProperties normalized(PropertyMatcher rows) {
    ColumnSet usable = rows.facts().closure(rows.returned());
    List<OfferedPartitioning> ranked = new ArrayList<>(routings);
    ranked.sort(
        Comparator.comparing((OfferedPartitioning offer) -> !offer.stored())
            .thenComparingDouble(offer -> -offer.bytes()));
    Map<RequiredDistribution, OfferedPartitioning> distinct = new LinkedHashMap<>();
    for (OfferedPartitioning offer : ranked) {
      offer
          .withKeys(rows.canonicalKeys(offer.keys()))
          .narrowedTo(key -> !(key instanceof Column column) || usable.contains(column))
          .ifPresent(
              tidy ->
                  distinct.merge(tidy.asRequirement(true), tidy, OfferedProperties::moreFlexible));
    }
    return new OfferedProperties(
        distinct.values().stream().limit(MOST_ROUTINGS).toList(),
        orders.stream()
            .map(
                order ->
                    rows.canonicalOrder(order).stream()
                        .takeWhile(key -> usable.contains(key.column()))
                        .toList())
            .filter(order -> !order.isEmpty())
            .distinct()
            .limit(MOST_ORDERS)
            .toList(),
        single,
        replicated);
  }

  private static OfferedPartitioning moreFlexible(
      OfferedPartitioning first, OfferedPartitioning second) {
    return new OfferedPartitioning(
        first.scheme(), first.keys(), first.stored() && second.stored(), first.bytes());
  }

  /** Routings and orders with their columns replaced, as far as there are replacements. */
  public OfferedProperties renamed(Function<Column, Optional<Column>> replacement) {
    Function<ColumnOrLiteral, Optional<? extends ColumnOrLiteral>> rename =
        key -> key instanceof Column column ? replacement.apply(column) : Optional.of(key);
    return new OfferedProperties(
        routings.stream()
            .flatMap(offer -> offer.narrowedTo(key -> rename.apply(key).isPresent()).stream())
            .map(
                offer ->
                    offer.withKeys(
                        offer.keys().stream()
                            .<ColumnOrLiteral>map(key -> rename.apply(key).orElseThrow())
                            .toList()))
            .toList(),
        orders.stream()
            .map(
                order ->
                    order.stream()
                        .takeWhile(key -> replacement.apply(key.column()).isPresent())
                        .map(
                            key ->
                                new SortKey(
                                    replacement.apply(key.column()).orElseThrow(), key.direction()))
                        .toList())
            .toList(),
        single,
        replicated);
  }
}
