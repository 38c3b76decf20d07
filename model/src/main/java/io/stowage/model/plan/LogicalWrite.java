package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import java.util.ArrayList;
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
 *     after another gives this order. It starts with {@code sortedBy}, and agrees with a declared
 *     partitioning.
 * @param readerKeys what later jobs are expected to exchange the table on. It only guides the
 *     optimizer's choice of an undeclared layout, and is not sent to workers.
 * @param subpartitioning the declared subpartitioning. Writers divide their rows by it, so it asks
 *     nothing of the plan.
 * @param avoidsExchange whether the operators below should deliver the declared partitioning if
 *     they can, whatever that costs.
 */
public record LogicalWrite(
    String table,
    List<Field> fields,
    List<Column> columns,
    Optional<TablePartitioning> partitioning,
    List<SortField> sortedBy,
    List<SortKey> orderBy,
    List<ReaderKeys> readerKeys,
    Optional<Subpartitioning> subpartitioning,
    boolean avoidsExchange)
    implements LogicalOperator {
  public LogicalWrite {
    fields = List.copyOf(fields);
    columns = List.copyOf(columns);
    sortedBy = List.copyOf(sortedBy);
    orderBy = List.copyOf(orderBy);
    readerKeys = List.copyOf(readerKeys);
  }

  /** A write of whose readers nothing is known. */
  public LogicalWrite(
      String table,
      List<Field> fields,
      List<Column> columns,
      Optional<TablePartitioning> partitioning,
      List<SortField> sortedBy,
      List<SortKey> orderBy) {
    this(
        table,
        fields,
        columns,
        partitioning,
        sortedBy,
        orderBy,
        List.of(),
        Optional.empty(),
        false);
  }

  /** A write in a layout that is declared in full. */
  public LogicalWrite(String table, List<Field> fields, List<Column> columns, Layout layout) {
    this(
        table,
        fields,
        columns,
        Optional.of(layout.partitioning()),
        layout.order(),
        List.of(),
        List.of(),
        layout.subpartitioning(),
        false);
  }

  /** The positions of fields on which readers of earlier such tables exchanged so many bytes. */
  public record ReaderKeys(List<Integer> fields, long bytes) {
    public ReaderKeys {
      fields = List.copyOf(fields);
    }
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
    return new LogicalWrite(
        table,
        fields,
        columns,
        Optional.of(other),
        sortedBy,
        orderBy,
        readerKeys,
        subpartitioning,
        avoidsExchange);
  }

  public LogicalWrite withReaderKeys(List<ReaderKeys> expected) {
    return new LogicalWrite(
        table,
        fields,
        columns,
        partitioning,
        sortedBy,
        orderBy,
        expected,
        subpartitioning,
        avoidsExchange);
  }

  public LogicalWrite withSubpartitioning(Optional<Subpartitioning> other) {
    return new LogicalWrite(
        table, fields, columns, partitioning, sortedBy, orderBy, readerKeys, other, avoidsExchange);
  }

  public LogicalWrite avoidingExchange(boolean avoids) {
    return new LogicalWrite(
        table,
        fields,
        columns,
        partitioning,
        sortedBy,
        orderBy,
        readerKeys,
        subpartitioning,
        avoids);
  }

  /**
   * This write of a table's own rows in a layout that {@linkplain Layout#canHoldOrder can hold
   * their order}, made to keep that order. Rows with equal sort keys follow their former positions.
   *
   * <pre>
   *   declared                        becomes
   *   range(day) sorted(day)          the same, ORDER BY day, position
   *   range(day, id) sorted(day)      the same, ORDER BY day, since the ranges decide among ties
   *   unpartitioned/8                 ORDER BY position, in the partitions that this sort delivers
   * </pre>
   */
  public LogicalWrite keepingOrder(Column position) {
    TablePartitioning declared = partitioning.orElseThrow();
    List<SortKey> keys = new ArrayList<>(order());
    if (!(declared instanceof TablePartitioning.Partitioned routed)
        || routed.keys().size() <= keys.size()) {
      keys.add(SortKey.ascending(position));
    }
    return declared instanceof TablePartitioning.Unpartitioned(int partitions) && partitions > 1
        ? new LogicalWrite(table, fields, columns, Optional.empty(), List.of(), keys)
        : withInput(columns, keys);
  }

  /** The same write, of other columns of its input. */
  public LogicalWrite withInput(List<Column> otherColumns, List<SortKey> otherOrderBy) {
    return new LogicalWrite(
        table,
        fields,
        otherColumns,
        partitioning,
        sortedBy,
        otherOrderBy,
        readerKeys,
        subpartitioning,
        avoidsExchange);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return columns;
  }
}
