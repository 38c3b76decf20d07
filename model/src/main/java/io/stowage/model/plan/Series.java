package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * The {@code count} integers {@code first}, {@code first + step}, .... Each task takes a stretch.
 */
public record Series(Column column, long first, long step, long count)
    implements LogicalOperator, PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return List.of(column);
  }
}
