package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.SqlStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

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
      SqlStatement.AddLayout add, Table table, ClusterShape cluster) {
    LayoutBinder binder = new LayoutBinder(table.fields(), cluster);
    Layout layout = binder.layout(add.layout(), table.layout().partitioning());
    if (layout.partitioning() instanceof TablePartitioning.Replicated) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a second layout cannot be replicated; partition it, or use ALTER TABLE ... SET REPLICATED");
    }

    Set<Integer> stored = new LinkedHashSet<>(binder.positions(add.columns()));
    if (stored.isEmpty()) {
      IntStream.range(0, table.fields().size()).forEach(stored::add);
    }
    layout.keyFields().forEach(stored::add);
    List<Integer> fields = List.copyOf(stored);
    return new SecondLayoutDefinition(fields, layout.renumbered(fields::indexOf));
  }
}
