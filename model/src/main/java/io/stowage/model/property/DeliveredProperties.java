package io.stowage.model.property;

import io.stowage.model.expr.SortKey;
import java.util.List;

/**
 * The physical properties of an operator's output.
 *
 * @param order how each task's rows are sorted; it may name columns that have since been dropped
 */
public record DeliveredProperties(Distribution distribution, List<SortKey> order) {
  public DeliveredProperties {
    order = List.copyOf(order);
  }

  public static DeliveredProperties unordered(Distribution distribution) {
    return new DeliveredProperties(distribution, List.of());
  }
}
