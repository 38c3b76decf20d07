package io.stowage.catalog.audit;

import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Set;

/**
 * Lets a superuser give up the audit's files that are lost, as after the restore of an older
 * catalog. Until then the audit cannot be read, nor the cluster backed up.
 */
public final class LostAuditFiles {
  private LostAuditFiles() {}

  /**
   * What a TRUNCATE of the stored table does. It removes no record that could still be read, so a
   * holder that is only down counts until its drain has ended.
   */
  public static TableChange removalFrom(
      TableManifest stored, ClusterTopology topology, Set<WorkerId> emptied) {
    List<FileId> lost =
        stored.files().stream()
            .filter(
                file ->
                    file.holders().stream().allMatch(holder -> isGone(holder, topology, emptied)))
            .map(DataFile::id)
            .toList();
    if (lost.isEmpty()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "TRUNCATE removes only lost files from the audit, and it has none; drain any worker that will never return");
    }
    Table table = stored.table();
    var noRows =
        new TableChange.Append(
            table.layoutVersion(),
            table.layout(),
            List.of(),
            table.statistics().fields(),
            List.of());
    return new TableChange.ChangeRows(noRows, List.of(), lost, List.of(), List.of());
  }

  private static boolean isGone(WorkerId holder, ClusterTopology topology, Set<WorkerId> emptied) {
    return topology
        .worker(holder)
        .filter(worker -> worker.serves() || !emptied.contains(holder))
        .isEmpty();
  }
}
