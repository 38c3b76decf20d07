package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.Direction;
import java.util.List;

/**
 * The {@code count} integers {@code first}, {@code first + step}, .... Each task takes a stretch.
 */
public record Series(Column column, long first, long step, long count)
    implements LogicalOperator, PhysicalOperator {
  /** The order in which each task counts. */
  public List<SortKey> order() {
    return List.of(new SortKey(column, step > 0 ? Direction.ASC : Direction.DESC));
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return List.of(column);
  }
}
