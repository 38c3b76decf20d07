package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.List;
import java.util.Optional;

/**
 * The rows of a table that pass a filter.
 *
 * @param fields for each of {@code columns}, the position of the field that it reads; no repeats
 * @param filter over {@code columns}
 */
public record Scan(String table, List<Column> columns, List<Integer> fields, Expr filter)
    implements LogicalOperator {
  public Scan {
    columns = List.copyOf(columns);
    fields = List.copyOf(fields);
  }

  /** The column that reads a field, if one does. */
  public Optional<Column> columnOf(int field) {
    int index = fields.indexOf(field);
    return index < 0 ? Optional.empty() : Optional.of(columns.get(index));
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
