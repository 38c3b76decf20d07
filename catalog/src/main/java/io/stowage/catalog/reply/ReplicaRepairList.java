package io.stowage.catalog.reply;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * The files that repair should work on next, those with the fewest replicas first.
 *
 * @param asOf to be quoted when reporting the work
 */
public record ReplicaRepairList(long asOf, List<FileRepair> repairs) {
  /**
   * A file that has too few replicas, or is not on the workers of its copyset. Files without any
   * live holder are never listed, since they cannot be copied.
   *
   * @param file with its live holders only
   * @param copies on how many live machines it is. A data file and its deletion vectors count only
   *     where they are together.
   * @param targets the workers that should get a copy
   * @param surplus the holders whose replicas are not needed. It is empty while there are targets.
   */
  public record FileRepair(
      String table, DataFile file, int copies, List<WorkerId> targets, List<WorkerId> surplus) {}
}
