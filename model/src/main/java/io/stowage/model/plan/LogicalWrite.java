package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Optional;

/**
 * The root of a query whose rows are written to a table. Any part of the layout that is not
 * declared is recorded as the plan happens to deliver it.
 *
 * @param columns one for each of {@code fields}, of the same type; may repeat
 * @param partitioning the declared partitioning
 * @param sortedBy the declared order of each file
 * @param orderBy a top-level ORDER BY, over any of the input's columns. Reading the partitions one
 *     after another gives this order. It is present only if no layout is declared.
 */
public record LogicalWrite(
    String table,
    List<Field> fields,
    List<Column> columns,
    Optional<TablePartitioning> partitioning,
    List<SortField> sortedBy,
    List<SortKey> orderBy)
    implements LogicalOperator {
  public LogicalWrite {
    fields = List.copyOf(fields);
    columns = List.copyOf(columns);
    sortedBy = List.copyOf(sortedBy);
    orderBy = List.copyOf(orderBy);
  }

  public boolean globallyOrdered() {
    return !orderBy.isEmpty();
  }

  /** The order that each task's rows must have. */
  public List<SortKey> order() {
    return globallyOrdered()
        ? orderBy
        : sortedBy.stream()
            .map(step -> new SortKey(columns.get(step.field()), step.direction()))
            .toList();
  }

  public LogicalWrite withPartitioning(TablePartitioning other) {
    return new LogicalWrite(table, fields, columns, Optional.of(other), sortedBy, orderBy);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
