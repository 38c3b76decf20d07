package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rows of a table that pass a filter.
 *
 * @param fields for each of {@code columns}, the position of the field that it reads; no repeats
 * @param filter over {@code columns}
 * @param part the whole table, unless the optimizer has chosen to read a second layout
 */
public record Scan(
    String table, List<Column> columns, List<Integer> fields, Expr filter, TablePart part)
    implements LogicalOperator {
  public Scan {
    columns = List.copyOf(columns);
    fields = List.copyOf(fields);
  }

  /** A scan of a whole table. */
  public Scan(String table, List<Column> columns, List<Integer> fields, Expr filter) {
    this(table, columns, fields, filter, TablePart.WHOLE);
  }

  public Scan withFilter(Expr other) {
    return new Scan(table, columns, fields, other, part);
  }

  public Scan withPart(TablePart other) {
    return new Scan(table, columns, fields, filter, other);
  }

  /**
   * This scan, as a whole scan of the table that {@link TableManifest#part} makes of its part.
   * Workers are sent this form, so they need not know about second layouts.
   */
  public Scan asStored(Table scanned) {
    if (!(part instanceof TablePart.InLayout(String name))) {
      return withPart(TablePart.WHOLE);
    }
    SecondLayout layout = scanned.secondLayout(name);
    return new Scan(
        layout.asTable(scanned).name(),
        columns,
        fields.stream().map(layout.fields()::indexOf).toList(),
        filter);
  }

  /** The same scan, with one more column, for the {@linkplain Table#ROW_ID row ids}. */
  public Scan withRowIds(Column rowId) {
    return new Scan(
        table,
        Stream.concat(columns.stream(), Stream.of(rowId)).toList(),
        Stream.concat(fields.stream(), Stream.of(Table.ROW_ID)).toList(),
        filter,
        part);
  }

  public boolean readsRowIds() {
    return fields.contains(Table.ROW_ID);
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

  /**
   * Whether a plan may run it twice in place of keeping its rows. A scan of PostgreSQL takes the
   * source's connections each time, and a view there may give other rows.
   */
  public boolean isRepeatable() {
    return !table.startsWith(ExternalTableName.READ_POSTGRES + "(");
  }
}
