package io.stowage.catalog.schema;

import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.schema.ColumnIds.NamedId;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives column ids to the versions that cluster version 6 has kept without them, so that views
 * follow a RESTORE past a rename. It traces each renamed column back through the versions: by its
 * id in the files across an ALTER TABLE, and by its name across a CREATE OR REPLACE.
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
    List<NamedId> columns =
        present.older().stream().filter(KeptColumnIdsMigration::isRenamed).toList();
    if (columns.isEmpty()) {
      return;
    }
    for (int i = 1; i < entries.size(); i++) {
      List<Field> newer = fieldsOf(entries.get(i - 1));
      List<Field> older = fieldsOf(entries.get(i));
      columns = columns.stream().map(column -> before(column, newer, older)).toList();
      index().putColumnIds(entries.get(i), new ColumnIds(present.changes(), columns));
    }
  }

  private static NamedId before(NamedId column, List<Field> newer, List<Field> older) {
    return newer.stream()
        .filter(field -> isRenamed(column) && field.name().equals(column.name()))
        .flatMap(field -> field.identity().stream())
        .flatMapToInt(
            identity ->
                IntStream.range(0, older.size())
                    .filter(i -> older.get(i).identityAt(i).id() == identity.id()))
        .mapToObj(i -> new NamedId(column.id(), older.get(i).name()))
        .findFirst()
        .orElse(column);
  }

  private static boolean isRenamed(NamedId column) {
    return !column.name().equals(column.id().firstName());
  }

  private List<Field> fieldsOf(HistoryEntry entry) {
    return new PastTableReader(objects, UserIdentity.ADMIN).read(entry).version().table().fields();
  }

  private HistoryIndex index() {
    return objects.history().index();
  }
}
