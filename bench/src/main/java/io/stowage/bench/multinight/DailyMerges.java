package io.stowage.bench.multinight;

import com.google.common.base.Splitter;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.LayoutClauseKeys;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each day, merges other rows into every table that grows daily: about 0.1% of them, scattered all
 * over the table. Each takes the place of an equal row, so the right answers of the jobs stay the
 * same, while the tables' files are what they would be after real changes.
 */
final class DailyMerges {
  private static final String CHANGES = "daily_changes";

  /** Three hexadecimal digits of a row's hash decide on which day it is merged. */
  private static final int DIGESTS = 1 << 12;

  private static final int DIGESTS_PER_DAY = 4;

  /** A job sends each file that it writes to this many other workers. */
  private static final int FURTHER_REPLICAS = 2;

  private final Workload workload;
  private final StowageSystemUnderTest cluster;
  private int day;

  DailyMerges(Workload workload, StowageSystemUnderTest cluster) {
    this.workload = workload;
    this.cluster = cluster;
  }

  /** Returns a line that says what the day's MERGEs cost, as shares of the tables. */
  String runNextDay() throws SQLException {
    long firstJob = cluster.number("SELECT max(id) FROM system.jobs") + 1;
    Set<String> names = workload.rowAges().keySet();
    for (WorkloadTable table : workload.tables()) {
      if (names.contains(table.name())) {
        merge(table);
      }
    }
    String tables =
        "SELECT sum(%%s) FROM system.tables WHERE name IN ('%s')"
            .formatted(String.join("', '", names));
    String jobs =
        "SELECT sum(%%s) FROM system.jobs WHERE id >= %d AND starts_with(sql_text, 'MERGE')"
            .formatted(firstJob);
    long rows = cluster.number(jobs.formatted("output_rows"));
    return String.format(
        Locale.ROOT,
        "Day %d: merged %.3f%% of the rows, wrote %.3f%% of the bytes, shuffled %d bytes for each merged row",
        ++day,
        100.0 * rows / cluster.number(tables.formatted("row_count")),
        100.0
            * cluster.number(jobs.formatted("replica_bytes"))
            / FURTHER_REPLICAS
            / cluster.number(tables.formatted("bytes")),
        cluster.number(jobs.formatted("shuffled_bytes")) / Math.max(1, rows));
  }

  /**
   * The rows are matched by their sort keys and their first column. Keys that several rows share
   * are left out.
   */
  private void merge(WorkloadTable table) throws SQLException {
    List<String> columns =
        cluster.columns(table.name()).stream().map(WorkloadTable.Column::name).toList();
    LayoutClauseKeys layout = LayoutClauseKeys.of(table.layout());
    List<String> keys =
        Stream.concat(
                layout.sortKeys().stream()
                    .flatMap(Splitter.on(", ")::splitToStream)
                    .map(key -> '"' + key + '"'),
                columns.stream().limit(1))
            .distinct()
            .toList();
    String digests =
        IntStream.range(day * DIGESTS_PER_DAY, (day + 1) * DIGESTS_PER_DAY)
            .mapToObj(digest -> "'%03x'".formatted(digest % DIGESTS))
            .collect(Collectors.joining(", "));
    cluster.submit(
        """
        CREATE OR REPLACE TABLE %s UNPARTITIONED PARTITIONS 1 AS SELECT %s FROM (
          SELECT *, count(*) OVER (PARTITION BY %s) AS sharing FROM %s WHERE left(md5(%s), 3) IN (%s)) AS chosen
        WHERE sharing = 1"""
            .formatted(
                CHANGES,
                list(columns, "%s", ", "),
                list(keys, "%s", ", "),
                table.name(),
                list(keys, "%s::text", " || "),
                digests));
    cluster.submit(
        "MERGE INTO %s t USING %s s ON %s WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT VALUES (%s)"
            .formatted(
                table.name(),
                CHANGES,
                list(keys, "t.%1$s = s.%1$s", " AND "),
                list(columns, "%1$s = s.%1$s", ", "),
                list(columns, "s.%s", ", ")));
    cluster.drop(CHANGES);
  }

  private static String list(List<String> columns, String format, String separator) {
    return columns.stream().map(format::formatted).collect(Collectors.joining(separator));
  }
}
