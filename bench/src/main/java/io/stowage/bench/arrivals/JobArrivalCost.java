package io.stowage.bench.arrivals;

import io.stowage.bench.runner.BenchmarkJobStatistics.Percentiles;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** What {@code system.jobs} says that one finished job of the night used. */
record JobArrivalCost(double cpuMs, double workers, double wireBytes, double retryBytes) {
  /** Returns the costs by the table that each job wrote. */
  static Map<String, JobArrivalCost> read(StowageSystemUnderTest cluster, String prefix)
      throws SQLException {
    String sql =
        "SELECT target, cpu_ms, workers, wire_bytes, retry_bytes FROM "
            + JobArrivalsBenchmarkReport.finishedJobs(prefix);
    Map<String, JobArrivalCost> costs = new HashMap<>();
    for (List<@Nullable Object> row : cluster.query(sql).values()) {
      costs.put(
          String.valueOf(row.getFirst()),
          new JobArrivalCost(number(row, 1), number(row, 2), number(row, 3), number(row, 4)));
    }
    return costs;
  }

  private static double number(List<@Nullable Object> row, int column) {
    return row.get(column) instanceof Number number ? number.doubleValue() : 0;
  }

  /**
   * The figures of those {@code jobs} that have a cost. A job's cores are its processor time over
   * the time that its client waited.
   */
  static NamedFigures summary(List<JobArrivalOutcome> jobs, Map<String, JobArrivalCost> costs) {
    List<JobArrivalCost> known = new ArrayList<>();
    DoubleStream.Builder cores = DoubleStream.builder();
    for (JobArrivalOutcome job : jobs) {
      JobArrivalCost cost = costs.get(job.job());
      if (cost != null) {
        known.add(cost);
        cores.add(cost.cpuMs() / 1e3 / job.seconds());
      }
    }
    return new NamedFigures()
        .add("costed_jobs", known.size())
        .add("p50_cores", Percentiles.of(cores.build()).p50())
        .add(
            "p50_workers",
            Percentiles.of(known.stream().mapToDouble(JobArrivalCost::workers)).p50())
        .add("exchanged_mb", known.stream().mapToDouble(JobArrivalCost::wireBytes).sum() / 1e6)
        .add("repeated_mb", known.stream().mapToDouble(JobArrivalCost::retryBytes).sum() / 1e6);
  }
}
