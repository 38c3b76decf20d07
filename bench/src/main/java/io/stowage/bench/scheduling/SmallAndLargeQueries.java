package io.stowage.bench.scheduling;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A small query with one exchange, and a large one that only computes. Each takes a constant, so
 * that no two jobs are alike and none can be answered from an earlier one.
 *
 * @param keys the large query joins 10,000 pairs of rows for each
 */
record SmallAndLargeQueries(long keys) {
  static final String SCHEMA = "scheduling";

  private static final long KEYS_AT_SCALE_ONE = 30_000;
  private static final long ROWS_PER_KEY = 100;
  private static final long SMALL_ROWS = 1_000_000;
  private static final long SMALL_GROUPS = 50_000;
  private static final String LAYOUT = "PARTITIONED BY HASH (id) SORTED BY (id)";
  private static final String SERIES = " FROM generate_series(CAST(0 AS BIGINT), %d) AS series(i)";

  static SmallAndLargeQueries atScale(double scale) {
    return new SmallAndLargeQueries(Math.max(1, Math.round(KEYS_AT_SCALE_ONE * scale)));
  }

  /** Makes the tables, for all users to read. */
  void load(StowageSystemUnderTest admin) throws SQLException, IOException, InterruptedException {
    admin.submit("CREATE SCHEMA " + SCHEMA);
    ParallelTableLoader.loadAll(tables(), admin::load);
    SimulatedUsers.share(admin, SCHEMA);
    new ThirdCopyWaiter(admin).await();
  }

  List<WorkloadTable> tables() {
    return List.of(
        new WorkloadTable.Computed(
            SCHEMA + ".small",
            LAYOUT,
            ("SELECT i AS id, i * 7919 %% %d AS g" + SERIES)
                .formatted(SMALL_GROUPS, SMALL_ROWS - 1)),
        new WorkloadTable.Computed(
            SCHEMA + ".large",
            LAYOUT,
            ("SELECT i / %d AS id, i AS v" + SERIES)
                .formatted(ROWS_PER_KEY, keys * ROWS_PER_KEY - 1)));
  }

  CheckedQuery small(long constant) {
    long sum = SMALL_ROWS * (SMALL_ROWS - 1) / 2 + SMALL_ROWS * constant;
    return new CheckedQuery(
        "SELECT count(*), sum(s) FROM (SELECT g, sum(id + %d) AS s FROM %s.small GROUP BY g) AS sums"
            .formatted(constant, SCHEMA),
        () -> List.of(Long.toString(SMALL_GROUPS), Long.toString(sum)));
  }

  CheckedQuery large(long constant) {
    return large(constant, keys);
  }

  /** The large query over only the first keys. */
  CheckedQuery large(long constant, long firstKeys) {
    return new CheckedQuery(
        "SELECT count(*), max(md5(CAST(a.v + b.v + %1$d AS VARCHAR))) FROM %2$s.large a JOIN %2$s.large b USING (id) WHERE id < %3$d"
            .formatted(constant, SCHEMA, firstKeys),
        () ->
            List.of(
                Long.toString(firstKeys * ROWS_PER_KEY * ROWS_PER_KEY),
                largestDigest(constant, firstKeys)));
  }

  /** Key 0 has the values 0 to 99, so its pairs have the sums 0 to 198. Key 1's begin at 200. */
  @SuppressWarnings("deprecation") // MD5 is what the query computes, and protects nothing.
  private static String largestDigest(long constant, long firstKeys) {
    long sumsPerKey = 2 * ROWS_PER_KEY;
    return LongStream.range(0, firstKeys * sumsPerKey)
        .parallel()
        .filter(sum -> sum % sumsPerKey != sumsPerKey - 1)
        .mapToObj(
            sum -> Hashing.md5().hashString(Long.toString(sum + constant), US_ASCII).toString())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
