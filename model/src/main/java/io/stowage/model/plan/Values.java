package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.type.Value;
import java.util.List;

/** Rows written out in the query, perhaps none. One task produces them all. */
public record Values(List<Column> columns, List<List<Value>> rows)
    implements LogicalOperator, PhysicalOperator {
  public Values {
    columns = List.copyOf(columns);
    rows = List.copyOf(rows);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
