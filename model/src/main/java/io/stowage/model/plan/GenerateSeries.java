package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.SortDirection;
import java.util.List;

/**
 * Generates the {@code count} integers {@code first}, {@code first + step} and so on. Each task
 * generates one contiguous portion.
 */
public record GenerateSeries(Column column, long first, long step, long count)
    implements LogicalOperator, PhysicalOperator {
  /** The order of each task's output. */
  public List<SortKey> order() {
    return List.of(new SortKey(column, step > 0 ? SortDirection.ASC : SortDirection.DESC));
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return List.of(column);
  }
}
