package io.stowage.bench.skew;

import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Each job runs twice over the same rows: by a key whose values are all equally frequent, and by
 * one that gives 30% of the rows to a single value. No layout serves either key.
 *
 * @param scale 1 makes four million calls
 */
public record SkewedKeyWorkload(double scale) implements Workload {
  private static final String EVEN = "even";
  private static final String SKEWED = "skewed";
  private static final int CALLS_PER_ACCOUNT = 4;

  private static final SortedMap<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "join",
              "SELECT c.call_id, a.contract, a.plan FROM calls c JOIN accounts a ON a.account = c.%s",
              "join_totals",
              "SELECT a.plan, count(*) AS calls, max(c.seconds) AS longest FROM calls c JOIN accounts a ON a.account = c.%s GROUP BY a.plan",
              "join_by_key",
              "SELECT a.account, a.plan, count(*) AS calls FROM calls c JOIN accounts a ON a.account = c.%s GROUP BY a.account, a.plan",
              "aggregate",
              "SELECT %1$s AS account, count(*) AS calls, min(seconds) AS shortest, max(seconds) AS longest FROM calls GROUP BY %1$s",
              "distinct",
              "SELECT %1$s AS account, count(DISTINCT callee) AS callees FROM calls GROUP BY %1$s",
              "window_rank",
              "SELECT call_id, rank() OVER (PARTITION BY %s ORDER BY seconds DESC) AS place FROM calls",
              "window_running",
              "SELECT call_id, sum(seconds) OVER (PARTITION BY %s ORDER BY call_id) AS seconds_so_far FROM calls",
              "window_whole",
              "SELECT call_id, seconds, sum(seconds) OVER (PARTITION BY %s) AS total_seconds FROM calls",
              "window_top",
              "SELECT * FROM (SELECT call_id, %1$s AS account, row_number() OVER (PARTITION BY %1$s ORDER BY seconds DESC, call_id) AS place FROM calls) AS ranked WHERE place <= 2"));

  @Override
  public List<WorkloadTable> tables() {
    long accounts = Math.max(1, Math.round(1e6 * scale));
    String account = "i * 1000003 %% 3037000493 %% %d".formatted(accounts);
    return List.of(
        new WorkloadTable.Computed(
            "calls",
            "PARTITIONED BY HASH (call_id)",
            """
            SELECT i AS call_id, %1$s AS even, CASE WHEN i %% 10 < 3 THEN 0 ELSE %1$s END AS skewed,
                   i * 7919 %% 999983 AS callee, i * 31 %% 3607 AS seconds
            FROM (SELECT CAST(n AS BIGINT) AS i FROM generate_series(0, %2$d) AS g(n)) AS numbers
            """
                .formatted(account, accounts * CALLS_PER_ACCOUNT - 1)),
        new WorkloadTable.Computed(
            "accounts",
            "PARTITIONED BY HASH (contract)",
            """
            SELECT i + 1 AS contract, CAST(i AS BIGINT) AS account, 'plan ' || CAST(i %% 97 AS VARCHAR) AS plan
            FROM generate_series(0, %d) AS g(i)
            """
                .formatted(accounts - 1)));
  }

  @Override
  public List<WorkloadJob> jobs(String prefix, int count, long seed) {
    Random random = new Random(seed);
    List<WorkloadJob> jobs = new ArrayList<>();
    for (int round = 0; jobs.size() < count; round++) {
      int first = jobs.size();
      for (Map.Entry<String, String> query : QUERIES.entrySet()) {
        for (String key : List.of(EVEN, SKEWED)) {
          String template = query.getKey() + "_" + key;
          jobs.add(
              new WorkloadJob(
                  prefix + round + "_" + template,
                  template,
                  key,
                  "",
                  query.getValue().formatted(key),
                  false,
                  List.of()));
        }
      }
      Collections.shuffle(jobs.subList(first, jobs.size()), random);
    }
    return List.copyOf(jobs.subList(0, count));
  }

  /** For each query, how many times longer it took at the median for the hot key. */
  public static List<String> slowdowns(BenchmarkReport report) {
    List<String> lines = new ArrayList<>();
    for (String query : QUERIES.keySet()) {
      BenchmarkJobStatistics even = report.templates().get(query + "_" + EVEN);
      BenchmarkJobStatistics skewed = report.templates().get(query + "_" + SKEWED);
      if (even != null && skewed != null) {
        lines.add(
            String.format(
                Locale.ROOT,
                "%-14s skewed / even = %.2f",
                query,
                skewed.elapsedMs().p50() / even.elapsedMs().p50()));
      }
    }
    return lines;
  }
}
