package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;

/** Returns each task's first {@code count} rows in the given order, from unsorted input. */
public record TopN(List<SortKey> order, long count) implements PhysicalOperator {
  public TopN {
    order = List.copyOf(order);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
