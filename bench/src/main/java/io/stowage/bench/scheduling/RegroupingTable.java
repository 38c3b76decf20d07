package io.stowage.bench.scheduling;

import io.stowage.bench.workload.WorkloadTable;
import java.util.List;

/**
 * A table whose jobs group it by a column on which it is not partitioned. Each group has four rows,
 * which lie in different partitions, so a job exchanges about all the rows that it keeps.
 *
 * @param hundreds of rows. In each hundred, {@code v} takes every value from 0 to 99.
 * @param keptPercent the share of the rows that a job keeps
 */
record RegroupingTable(String name, long hundreds, int keptPercent) {
  private static final int ROWS_PER_GROUP = 4;

  WorkloadTable table() {
    long rows = 100 * hundreds;
    return new WorkloadTable.Computed(
        name,
        "PARTITIONED BY HASH (id) SORTED BY (id)",
        "SELECT i AS id, i * 1000003 %% %d AS k, i %% 100 AS v FROM generate_series(CAST(0 AS BIGINT), %d) AS series(i)"
            .formatted(rows / ROWS_PER_GROUP, rows - 1));
  }

  /** Another {@code constant} makes another job of the same cost. */
  CheckedWrite job(long constant) {
    String output = "groups_" + constant;
    long kept = hundreds * keptPercent;
    long total = kept * constant + kept * (keptPercent - 1) / 2;
    return new CheckedWrite(
        output,
        "SELECT k, count(*) AS n, sum(v + %d) AS total FROM %s WHERE v < %d GROUP BY k"
            .formatted(constant, name, keptPercent),
        new CheckedQuery(
            "SELECT sum(n), sum(total) FROM " + output,
            () -> List.of(Long.toString(kept), Long.toString(total))));
  }
}
