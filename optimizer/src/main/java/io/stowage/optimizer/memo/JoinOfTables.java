package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.fact.LogicalFactDerivation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An inner equi-join of two {@link FilteredTable}s, with their columns placed in the wide table.
 */
public record JoinOfTables(FilteredTable own, FilteredTable partner, JoinedTables joined) {
  /**
   * Describes a join from the side of {@code own}. Empty if no stored join can hold it, because it
   * has no keys, matches NULLs, has the same table on both sides, or has an external one.
   *
   * @param keys each with a column of either input, in any order
   */
  public static Optional<JoinOfTables> of(
      FilteredTable own, FilteredTable partner, List<Join.Key> keys, TableLookup tables) {
    Table table = tables.get(own.scan().table());
    Table other = tables.get(partner.scan().table());
    if (keys.isEmpty()
        || keys.stream().anyMatch(Join.Key::nullSafe)
        || table.name().equals(other.name())
        || table.isExternal()
        || other.isExternal()) {
      return Optional.empty();
    }
    List<TableJoin.FieldPair> pairs = new ArrayList<>();
    for (Join.Key key : keys) {
      boolean ownIsLeft = own.scan().columns().contains(key.left());
      pairs.add(
          new TableJoin.FieldPair(
              table.fields().get(own.fieldOf(ownIsLeft ? key.left() : key.right())).name(),
              other.fields().get(partner.fieldOf(ownIsLeft ? key.right() : key.left())).name()));
    }
    return JoinedTables.find(table, new TableJoin(other.name(), pairs), tables)
        .map(joined -> new JoinOfTables(own, partner, joined));
  }

  public boolean hasColumn(Column column) {
    return own.scan().columns().contains(column) || partner.scan().columns().contains(column);
  }

  /** The position in the wide table of the field that has a column's values. */
  public int positionOf(Column column) {
    return own.scan().columns().contains(column)
        ? own.fieldOf(column)
        : joined.positionOfPartnerField(partner.fieldOf(column));
  }

  /** The column that stands for this one. Keys that share a field also share a column. */
  Column canonical(Column column) {
    int position = positionOf(column);
    return position < joined.table().fields().size()
        ? own.scan().columnOf(position).orElseThrow()
        : column;
  }

  /** The columns that the filters of both inputs read. */
  public Stream<Column> columnsTested() {
    return Stream.concat(own.columnsTested(), partner.columnsTested());
  }

  /** Whether the filter of a scan drops every row that has NULL in this column. */
  public boolean rejectsNull(Column column) {
    return Stream.of(own.scan(), partner.scan())
        .anyMatch(scan -> LogicalFactDerivation.scan(scan, List.of()).isNotNull(column));
  }
}
