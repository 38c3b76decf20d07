package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.table.Field;
import java.util.List;

/**
 * The root of a query whose rows go to the client, task after task.
 *
 * @param columns one for each of {@code fields}; may repeat
 * @param order the top-level ORDER BY, over any of the input's columns
 */
public record ResultSink(List<Field> fields, List<Column> columns, List<SortKey> order)
    implements LogicalOperator, PhysicalOperator {
  public ResultSink {
    fields = List.copyOf(fields);
    columns = List.copyOf(columns);
    order = List.copyOf(order);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
