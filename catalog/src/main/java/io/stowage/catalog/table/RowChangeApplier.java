package io.stowage.catalog.table;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Builds the manifest that a DELETE, UPDATE, MERGE or TRUNCATE makes of a table. The deleted rows
 * go first, and the new ones are then appended as by an INSERT.
 */
final class RowChangeApplier {
  private RowChangeApplier() {}

  static TableManifest changed(TableManifest current, TableChange.ChangeRows change, long version) {
    List<DataFile> files = keptFiles(current, change);
    long deleted = SecondLayoutChanges.rows(current.files()) - SecondLayoutChanges.rows(files);
    TableManifest kept =
        withFiles(current, files, current.table().statistics().rows() - deleted, version);
    TableManifest next =
        change.added().files().isEmpty()
            ? kept
            : TableManifestBuilder.appended(kept, change.added(), version);
    return SecondLayoutChanges.afterRowChange(
        current,
        new TableManifest(next.table().withUniqueKeys(change.uniqueKeys()), next.files()),
        change.touched(),
        version);
  }

  static TableManifest truncated(TableManifest current, long version) {
    return SecondLayoutChanges.afterRowChange(
        current,
        withFiles(current, List.of(), 0, version),
        SecondLayoutChanges.ids(current.files()),
        version);
  }

  private static List<DataFile> keptFiles(TableManifest current, TableChange.ChangeRows change) {
    Map<FileId, DataFile> files = new LinkedHashMap<>();
    current.files().forEach(file -> files.put(file.id(), file));
    change.dropped().forEach(files::remove);
    for (TableChange.ChangeRows.Deletion deletion : change.deletions()) {
      DataFile before = Objects.requireNonNull(files.get(deletion.file()));
      DataFile after = before.withDeletionVector(Optional.of(deletion.vector()));
      TableManifestBuilder.require(
          0 < after.rows() && after.rows() < before.rows(),
          current.table().name(),
          "a deletion vector does not fit its file");
      files.put(after.id(), after);
    }
    return List.copyOf(files.values());
  }

  /** The table with only some of its rows. */
  private static TableManifest withFiles(
      TableManifest current, List<DataFile> files, long rows, long version) {
    Table table = current.table();
    List<FieldStatistics> statistics =
        table.statistics().fields().stream()
            .map(field -> field.afterDeleting(rows, table.statistics().rows()))
            .toList();
    return TableManifestBuilder.of(
        table.name(),
        new TableChange.TableContents(table.fields(), table.layout(), List.of(), statistics, files),
        table.layoutVersion(),
        version);
  }
}
