package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/** The properties that an operator asks of an input: a distribution, and an order within tasks. */
public record RequiredProperties(RequiredDistribution distribution, List<SortKey> order) {
  public static final RequiredProperties NOTHING = unordered(RequiredDistribution.ANY);

  public RequiredProperties {
    order = List.copyOf(order);
  }

  public static RequiredProperties unordered(RequiredDistribution distribution) {
    return new RequiredProperties(distribution, List.of());
  }

  /** This requirement, of other columns. */
  public RequiredProperties renamed(UnaryOperator<Column> replacement) {
    return new RequiredProperties(
        distribution instanceof RequiredDistribution.Routed routed
            ? routed.withKeys(
                routed.keys().stream()
                    .map(key -> key instanceof Column column ? replacement.apply(column) : key)
                    .toList())
            : distribution,
        order.stream()
            .map(key -> new SortKey(replacement.apply(key.column()), key.direction()))
            .toList());
  }

  public RequiredProperties withNullsTogether() {
    return distribution instanceof RequiredDistribution.Routed routed
        ? new RequiredProperties(
            new RequiredDistribution.Routed(routed.scheme(), routed.keys(), true), order)
        : this;
  }

  public RequiredProperties withOrder(List<SortKey> other) {
    return new RequiredProperties(distribution, other);
  }
}
