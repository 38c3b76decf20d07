package io.stowage.bench.multinight;

import com.google.common.base.Stopwatch;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.runner.DependencyOrderedJobRunner;
import io.stowage.bench.systems.FinishedJobPoller;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;

/**
 * Runs every night twice, under two sets of fixed names: with {@code incremental} on, and off. The
 * two take turns at going first. Background jobs on an output count for its side, and all others
 * for both.
 */
final class PatchedNightsComparison {
  private static final List<String> SIDES = List.of("on", "off");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The system starts background work within four seconds. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(5);

  private final FreightWorkload workload;
  private final StowageSystemUnderTest cluster;
  private final DoubleSupplier workerCpuSeconds;
  private final int concurrency;
  private final PrintWriter out;
  private final double[] cpuSeconds = new double[SIDES.size()];
  private boolean allRight = true;

  PatchedNightsComparison(
      FreightWorkload workload,
      StowageSystemUnderTest cluster,
      DoubleSupplier workerCpuSeconds,
      int concurrency,
      PrintWriter out) {
    this.workload = workload;
    this.cluster = cluster;
    this.workerCpuSeconds = workerCpuSeconds;
    this.concurrency = concurrency;
    this.out = out;
  }

  /**
   * Returns whether all outputs agreed. The first night, which has nothing to reuse, is not
   * counted.
   */
  boolean run(int days, int window, int correctedDays)
      throws SQLException, IOException, InterruptedException {
    var changes = new DailyChanges(workload, cluster, correctedDays);
    changes.holdBack(days);
    runNight(days, window);
    awaitBackgroundJobs();
    Arrays.fill(cpuSeconds, 0);
    long uncounted = cluster.number("SELECT max(id) FROM system.jobs");
    for (int age = days - 1; age >= 0; age--) {
      changes.runDay(age);
      awaitBackgroundJobs();
      runNight(age, window);
      out.printf(
          Locale.ROOT,
          "After night %d the workers have used %.1f s with patches, and %.1f s without%n",
          days - age,
          cpuSeconds[0],
          cpuSeconds[1]);
    }
    awaitBackgroundJobs();
    report(uncounted);
    return allRight;
  }

  private void runNight(int age, int window)
      throws SQLException, IOException, InterruptedException {
    for (String side : age % 2 == 0 ? SIDES : SIDES.reversed()) {
      double before = workerCpuSeconds.getAsDouble();
      forEach(
          workload.recurringNight(side + "_", age, window),
          job ->
              cluster.submit(
                  "SET incremental = %s; %s"
                      .formatted(side, StowageSystemUnderTest.statement(job))));
      new ThirdCopyWaiter(cluster).await();
      cpuSeconds[SIDES.indexOf(side)] += workerCpuSeconds.getAsDouble() - before;
    }
    forEach(workload.recurringNight("", age, window), this::compare);
  }

  private void compare(WorkloadJob job) throws SQLException {
    List<WorkloadTable.Column> columns = cluster.columns("off_" + job.name());
    TableChecksum full = TableChecksum.of("off_" + job.name(), columns, cluster::query);
    TableChecksum patched = TableChecksum.of("on_" + job.name(), columns, cluster::query);
    if (!full.matches(patched)) {
      throw new SQLException("expected %s, but found %s".formatted(full, patched));
    }
  }

  private void forEach(List<WorkloadJob> jobs, DependencyOrderedJobRunner.JobAction action)
      throws InterruptedException {
    for (DependencyOrderedJobRunner.JobRun run :
        DependencyOrderedJobRunner.run(jobs, concurrency, action)) {
      if (run.failure() != null) {
        allRight = false;
        out.printf("FAILED %s: %s%n", run.job().name(), run.failure());
      }
    }
  }

  private void awaitBackgroundJobs() throws SQLException, InterruptedException {
    var history = new FinishedJobPoller(cluster);
    Stopwatch quiet = Stopwatch.createStarted();
    while (quiet.elapsed().compareTo(QUIET_PERIOD) < 0) {
      if (history.next().showsBackgroundWork()) {
        quiet.reset().start();
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void report(long uncounted) throws SQLException {
    String sums =
        """
        SELECT coalesce(template, 'ALL'),
               sum(mb) FILTER (WHERE patched), sum(mb) FILTER (WHERE whole),
               sum(seconds) FILTER (WHERE patched), sum(seconds) FILTER (WHERE whole),
               count(*) FILTER (WHERE reused_rows > 0)
        FROM (SELECT coalesce(substring(target FROM '^(?:on|off)_(.*)'), 'background, on inputs') AS template,
                     target !~ '^off_' AS patched, target !~ '^on_' AS whole, reused_rows,
                     (wire_bytes + replica_bytes + retry_bytes) / 1e6 AS mb, cpu_ms / 1e3 AS seconds
              FROM system.jobs WHERE id > %d AND (user_name = 'system' OR target ~ '^(on|off)_')) AS jobs
        GROUP BY ROLLUP (template) ORDER BY template"""
            .formatted(uncounted);
    out.printf(
        "%-24s %9s %9s %10s %10s %8s%n",
        "template", "MB on", "MB off", "task s on", "task s off", "patches");
    for (List<?> row : cluster.query(sums).values()) {
      out.printf(Locale.ROOT, "%-24s %9.1f %9.1f %10.2f %10.2f %8d%n", row.toArray());
    }
  }
}
