package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.JoinedTables;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.SqlStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What ALTER TABLE ... ADD LAYOUT asks for.
 *
 * @param fields the positions in the table of the fields that the layout stores
 * @param layout in terms of those fields, not the table's
 */
public record SecondLayoutDefinition(List<Integer> fields, Layout layout) {
  /**
   * Resolves the statement's names. The partition and sort keys are stored even if the list of
   * columns leaves them out. Without a partitioning clause, the layout is partitioned like the
   * table.
   */
  public static SecondLayoutDefinition bind(
      SqlStatement.AddLayout add, Table table, StatementBinder statement) {
    return bind(add, table, new LayoutBinder(table.fields(), statement.cluster()));
  }

  /**
   * Likewise for a stored join. A name without a table refers to the table's own column, if it has
   * one, and otherwise to its partner's.
   */
  public static SecondLayoutDefinition bind(
      SqlStatement.AddLayout add, JoinedTables joined, StatementBinder statement) {
    return bind(
        add,
        joined.table(),
        new LayoutBinder(
            joined.fields(),
            statement.cluster(),
            name -> LayoutJoinBinder.positionOf(name, joined)));
  }

  private static SecondLayoutDefinition bind(
      SqlStatement.AddLayout add, Table table, LayoutBinder binder) {
    Layout layout = binder.layout(add.layout(), table.layout().partitioning());
    if (layout.partitioning() instanceof TablePartitioning.Replicated) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a second layout cannot be replicated; partition it, or use ALTER TABLE ... SET REPLICATED");
    }

    Set<Integer> stored = new LinkedHashSet<>(binder.positions(add.columns()));
    if (stored.isEmpty()) {
      binder.fields().forEach(field -> stored.add(binder.positionOf().apply(field.name())));
    }
    layout.keyFields().forEach(stored::add);
    List<Integer> fields = List.copyOf(stored);
    return new SecondLayoutDefinition(fields, layout.renumbered(fields::indexOf));
  }
}
