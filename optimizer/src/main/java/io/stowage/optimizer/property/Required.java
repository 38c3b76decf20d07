package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/** The properties that an operator asks of an input: a distribution, and an order within tasks. */
public record Required(Wanted distribution, List<SortKey> order) {
  public static final Required NOTHING = unordered(Wanted.ANY);

  public Required {
    order = List.copyOf(order);
  }

  public static Required unordered(Wanted distribution) {
    return new Required(distribution, List.of());
  }

  /** This requirement, of other columns. */
  public Required renamed(UnaryOperator<Column> replacement) {
    return new Required(
        distribution instanceof Wanted.Routed routed
            ? routed.withKeys(
                routed.keys().stream()
                    .map(key -> key instanceof Column column ? replacement.apply(column) : key)
                    .toList())
            : distribution,
        order.stream()
            .map(key -> new SortKey(replacement.apply(key.column()), key.direction()))
            .toList());
  }

  public Required withNullsTogether() {
    return distribution instanceof Wanted.Routed routed
        ? new Required(new Wanted.Routed(routed.scheme(), routed.keys(), true), order)
        : this;
  }

  public Required withOrder(List<SortKey> other) {
    return new Required(distribution, other);
  }
}
