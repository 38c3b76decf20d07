package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Optional;

/**
 * The root of a query whose rows go into a table.
 *
 * @param columns one for each of {@code fields}, of the same type; may repeat
 * @param spread the declared spread; if empty, the table records the one that the plan delivers
 * @param order the order of each file, over any of the input's columns; if empty, and no spread is
 *     declared, the table records the one that the plan delivers
 * @param globallyOrdered whether the partitions, one after the other, must be in that order too.
 *     Only without a declared spread.
 */
public record Write(
    String table,
    List<Field> fields,
    List<Column> columns,
    Optional<Spread> spread,
    List<SortKey> order,
    boolean globallyOrdered)
    implements LogicalOperator {
  public Write {
    fields = List.copyOf(fields);
    columns = List.copyOf(columns);
    order = List.copyOf(order);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
