package io.stowage.catalog.schema;

import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.schema.ColumnIds.ColumnId;
import io.stowage.catalog.schema.ColumnIds.NamedId;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives column ids to the versions that cluster version 6 has kept without them, so that views
 * follow a RESTORE past a rename or a drop. It traces each such column back through the versions:
 * by its id in the files across an ALTER TABLE, and by its name across a CREATE OR REPLACE.
 */
public record KeptColumnIdsMigration(CatalogObjects objects) {
  public void apply() {
    index()
        .list(Optional.empty(), Optional.empty())
        .map(HistoryEntry::tableId)
        .distinct()
        .toList()
        .forEach(this::trace);
  }

  private void trace(long table) {
    List<HistoryEntry> entries = index().newestFirst(table).toList();
    ColumnIds present =
        objects.history().columnIdsOf(table, entries.getFirst().version()).orElseThrow();
    if (present.changes() == 0) {
      return;
    }
    List<NamedId> columns = present.older();
    for (int i = 1; i < entries.size(); i++) {
      List<Field> newer = fieldsOf(entries.get(i - 1));
      List<Field> older = fieldsOf(entries.get(i));
      columns = columns.stream().map(column -> before(column, newer, older)).toList();
      columns = withDropped(columns, newer, older, entries.get(i).serial());
      index().putColumnIds(entries.get(i), new ColumnIds(present.changes(), columns));
    }
  }

  /** Gives each column that an ALTER TABLE dropped after this entry an id that no view has. */
  private static List<NamedId> withDropped(
      List<NamedId> columns, List<Field> newer, List<Field> older, long serial) {
    Set<Long> kept = Set.copyOf(Field.idsOf(newer));
    List<NamedId> all = new ArrayList<>(columns);
    for (int i = 0; i < older.size() && !kept.isEmpty(); i++) {
      String name = older.get(i).name();
      var neverChanged = new NamedId(new ColumnId(name, 0), name);
      if (!kept.contains(older.get(i).identityAt(i).id()) && !columns.contains(neverChanged)) {
        all.removeIf(column -> column.name().equals(name));
        all.add(new NamedId(new ColumnId(name, -serial), name));
      }
    }
    return List.copyOf(all);
  }

  private static NamedId before(NamedId column, List<Field> newer, List<Field> older) {
    return newer.stream()
        .filter(field -> isRenamedOrDropped(column) && field.name().equals(column.name()))
        .flatMap(field -> field.identity().stream())
        .flatMapToInt(
            identity ->
                IntStream.range(0, older.size())
                    .filter(i -> older.get(i).identityAt(i).id() == identity.id()))
        .mapToObj(i -> new NamedId(column.id(), older.get(i).name()))
        .findFirst()
        .orElse(column);
  }

  private static boolean isRenamedOrDropped(NamedId column) {
    return !column.name().equals(column.id().firstName()) || column.id().since() < 0;
  }

  private List<Field> fieldsOf(HistoryEntry entry) {
    return new PastTableReader(objects, UserIdentity.ADMIN).read(entry).version().table().fields();
  }

  private HistoryIndex index() {
    return objects.history().index();
  }
}
