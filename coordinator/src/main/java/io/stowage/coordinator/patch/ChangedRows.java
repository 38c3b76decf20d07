package io.stowage.coordinator.patch;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The rows that a table has lost and gained between two versions, as two tables that can be
 * scanned. Rows that a compaction has moved are in both, and so are those of a file that may have
 * got deleted rows back.
 *
 * @param inOneLineage whether the files can only have lost rows between the two versions
 */
public record ChangedRows(TableManifest removed, TableManifest added, boolean inOneLineage) {
  /** The manifests may leave out the files that are the same in both. */
  public static ChangedRows between(
      String table, TableManifest before, TableManifest after, boolean inOneLineage) {
    Map<FileId, DataFile> gained = new LinkedHashMap<>();
    after.files().forEach(file -> gained.put(file.id(), file));
    List<DataFile> lost = new ArrayList<>();
    for (DataFile file : before.files()) {
      DataFile later = gained.get(file.id());
      if (later != null && later.liveRowsId().equals(file.liveRowsId())) {
        gained.remove(file.id());
      } else if (later == null || !inOneLineage) {
        lost.add(file);
      } else {
        gained.remove(file.id());
        FullRunNeeded.unless(
            file.storedRows() <= Integer.MAX_VALUE,
            "the deleted rows of \"%s\" cannot be listed".formatted(table));
        lost.add(file.rowsLostIn(later));
      }
    }
    return new ChangedRows(
        subset(table + ".rows.removed", before.table(), lost),
        subset(table + ".rows.added", after.table(), List.copyOf(gained.values())),
        inOneLineage);
  }

  public Stream<TableManifest> both() {
    return Stream.of(removed, added);
  }

  private static TableManifest subset(String name, Table whole, List<DataFile> files) {
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    TableStatistics all = whole.statistics();
    double share = (double) rows / Math.max(1, all.rows());
    var statistics =
        new TableStatistics(
            rows,
            (long) Math.ceil(share * (double) all.largestSliceRows()),
            files.size(),
            all.fields().stream().map(field -> field.afterDeleting(rows, all.rows())).toList());
    return new TableManifest(
        new Table(
            name,
            whole.fields(),
            whole.layout(),
            whole.layoutVersion(),
            whole.dataVersion(),
            List.of(),
            statistics),
        files);
  }
}
