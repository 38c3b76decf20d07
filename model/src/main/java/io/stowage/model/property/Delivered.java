package io.stowage.model.property;

import io.stowage.model.expr.SortKey;
import java.util.List;

/**
 * The physical properties of an operator's output.
 *
 * @param order how each task's rows are sorted; it may name columns that have since been dropped
 */
public record Delivered(Distribution distribution, List<SortKey> order) {
  public Delivered {
    order = List.copyOf(order);
  }

  public static Delivered unordered(Distribution distribution) {
    return new Delivered(distribution, List.of());
  }
}
