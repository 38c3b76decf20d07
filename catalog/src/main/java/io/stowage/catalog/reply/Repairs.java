package io.stowage.catalog.reply;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * What repair should do next, the most endangered files first.
 *
 * @param asOf to be quoted when reporting the work
 */
public record Repairs(long asOf, List<Repair> repairs) {
  /**
   * One file that is short of copies or away from home. Files without any live holder are never
   * listed: nothing can be done for them.
   *
   * @param file with its live holders only
   * @param copies on how many live machines it is
   * @param targets the workers that should get a copy
   * @param surplus the holders that can do without theirs; none while there are targets
   */
  public record Repair(
      String table, DataFile file, int copies, List<WorkerId> targets, List<WorkerId> surplus) {}
}
