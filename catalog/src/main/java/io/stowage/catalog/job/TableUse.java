package io.stowage.catalog.job;

import java.util.List;

/**
 * How users' jobs have lately used a table.
 *
 * @param latestReads the numbers of the last {@link #REMEMBERED_READS} attempts that read it. They
 *     come from the same sequence as layout versions.
 * @param millicores its share of the processor time of those jobs, over the last minutes
 */
public record TableUse(String table, List<Long> latestReads, long millicores) {
  public static final int REMEMBERED_READS = 32;

  public TableUse {
    latestReads = List.copyOf(latestReads);
  }
}
