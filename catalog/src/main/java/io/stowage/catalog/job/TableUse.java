package io.stowage.catalog.job;

import io.stowage.model.table.Table;
import java.util.List;

/**
 * How users' jobs have lately used a table.
 *
 * @param latestReads the numbers of the last {@link #REMEMBERED_READS} attempts that read it. They
 *     come from the same sequence as layout versions.
 */
public record TableUse(String table, List<Long> latestReads) {
  public static final int REMEMBERED_READS = 32;

  /** So many reads are expected to be followed by enough to pay for moving the table. */
  public static final int OFTEN = 8;

  public TableUse {
    latestReads = List.copyOf(latestReads);
  }

  /** How many of them have read the table as it lies now. */
  public long readsOf(Table present) {
    return latestReads.stream().filter(attempt -> attempt > present.layoutVersion()).count();
  }
}
