package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import java.util.List;

/**
 * Skips {@code offset} rows of the whole input in the given order, and returns the next {@code
 * count}. As a physical operator it needs its input in one task and already in that order.
 */
public record Limit(List<SortKey> order, long offset, long count)
    implements LogicalOperator, PhysicalOperator {
  /** The count of an OFFSET without LIMIT. */
  public static final long ALL = Long.MAX_VALUE;

  public Limit {
    order = List.copyOf(order);
  }

  /** How many of the first rows matter. */
  public long end() {
    return count > ALL - offset ? ALL : offset + count;
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
