package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** Returns each task's first {@code count} rows as they come, and stops reading. */
public record PartialLimit(long count) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
