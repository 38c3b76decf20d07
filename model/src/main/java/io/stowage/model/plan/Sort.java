package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;

/**
 * Sorts each task's rows.
 *
 * @param presorted how many of the first keys the input is sorted by already. If any, it streams,
 *     sorting one segment at a time.
 */
public record Sort(List<SortKey> order, int presorted) implements PhysicalOperator {
  public Sort {
    order = List.copyOf(order);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
