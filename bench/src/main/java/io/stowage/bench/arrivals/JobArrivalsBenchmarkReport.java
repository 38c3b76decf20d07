package io.stowage.bench.arrivals;

import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The results of a night of jobs that arrived on a timetable.
 *
 * @param faultsFromSecond when the first fault came, or infinity if there was none
 * @param lastCopySecond when the last output had all its copies. The rates are taken until then.
 * @param totals over its jobs, from {@code system.jobs}. Checks and drops are not among them.
 * @param costs of its finished jobs, by the table that each wrote
 * @param samples the cluster's health, every few seconds
 */
record JobArrivalsBenchmarkReport(
    long startEpochSecond,
    List<JobArrivalOutcome> outcomes,
    double faultsFromSecond,
    double lastCopySecond,
    int outputsNeverCopied,
    Map<String, Long> totals,
    Map<String, JobArrivalCost> costs,
    List<ClusterHealthSample> samples) {
  private static final int PROBLEMS_SHOWN = 10;
  private static final List<String> SUMMED =
      List.of(
          "scanned_rows",
          "output_rows",
          "shuffled_bytes",
          "naive_bytes",
          "wire_bytes",
          "local_wire_bytes",
          "replica_bytes",
          "retry_bytes",
          "spilled_bytes",
          "retries");

  /**
   * Sums the night's rows of {@code system.jobs}. {@code workers} is the fewest workers that were
   * up at any time, since a job cannot have tasks on a dead one.
   */
  static Map<String, Long> totals(StowageSystemUnderTest cluster, String prefix, long workers)
      throws SQLException {
    Map<String, String> figures = new LinkedHashMap<>();
    SUMMED.forEach(column -> figures.put(column, "sum(" + column + ")"));
    figures.put("max_planning_ms", "max(planning_ms)");
    figures.put("jobs_on_all_workers", "count(*) FILTER (WHERE workers >= %d)".formatted(workers));
    figures.put("users", "count(DISTINCT user_name)");
    String sql =
        "SELECT %s FROM %s".formatted(String.join(", ", figures.values()), finishedJobs(prefix));
    Iterator<@Nullable Object> values = cluster.query(sql).values().getFirst().iterator();
    Map<String, Long> totals = new LinkedHashMap<>();
    figures
        .keySet()
        .forEach(
            name ->
                totals.put(name, values.next() instanceof Number number ? number.longValue() : 0L));
    return totals;
  }

  /** The night's rows of {@code system.jobs}, as they follow FROM. */
  static String finishedJobs(String prefix) {
    return "system.jobs WHERE state = 'done' AND target LIKE '%%.%s%%' AND sql_text LIKE 'CREATE%%'"
        .formatted(prefix);
  }

  long count(Verdict verdict) {
    return outcomes.stream().filter(outcome -> outcome.verdict() == verdict).count();
  }

  List<String> lines() {
    List<String> lines =
        new ArrayList<>(
            List.of("minute    sent   p50 s   p99 s  pending copies MB  unfinished jobs"));
    outcomes.stream()
        .collect(
            Collectors.groupingBy(
                outcome -> (int) (outcome.sent() / 60), TreeMap::new, Collectors.toList()))
        .forEach(
            (minute, sent) ->
                lines.add(
                    "%6d %7d %7.2f %7.2f %18.1f %16d"
                        .formatted(
                            minute,
                            sent.size(),
                            spread(sent).p50(),
                            spread(sent).p99(),
                            largest(minute, ClusterHealthSample::pendingCopyBytes) / 1e6,
                            largest(minute, ClusterHealthSample::unfinishedJobs))));
    changesOfHealth()
        .forEach(
            health ->
                lines.add(
                    "at %.0f s: %d workers and %d coordinators up, at least %d copies"
                        .formatted(
                            health.at(),
                            health.workersUp(),
                            health.coordinatorsUp(),
                            health.fewestCopies())));
    outcomes.stream()
        .filter(outcome -> outcome.problem() != null)
        .limit(PROBLEMS_SHOWN)
        .forEach(outcome -> lines.add(outcome.job() + ": " + outcome.problem()));
    if (outputsNeverCopied > 0) {
      lines.add(outputsNeverCopied + " outputs still lacked copies after --copies-wait");
    }
    outcomes.stream()
        .collect(Collectors.groupingBy(JobArrivalOutcome::size, TreeMap::new, Collectors.toList()))
        .forEach((size, jobs) -> lines.add(sizeSummary(size, jobs)));
    lines.add(summary());
    return lines;
  }

  private long largest(int minute, ToLongFunction<ClusterHealthSample> backlog) {
    return samples.stream()
        .filter(sample -> (int) (sample.at() / 60) == minute)
        .mapToLong(backlog)
        .max()
        .orElse(0);
  }

  private Stream<ClusterHealthSample> changesOfHealth() {
    return IntStream.range(0, samples.size())
        .filter(i -> i == 0 || !samples.get(i).sameStateAs(samples.get(i - 1)))
        .mapToObj(samples::get);
  }

  private String sizeSummary(String size, List<JobArrivalOutcome> jobs) {
    BenchmarkJobStatistics.Percentiles seconds = spread(jobs);
    NamedFigures figures =
        new NamedFigures()
            .add("jobs", jobs.size())
            .add("p50_s", seconds.p50())
            .add("p99_s", seconds.p99())
            .add("max_s", seconds.max())
            .add("total_s", jobs.stream().mapToDouble(JobArrivalOutcome::seconds).sum());
    // A job counts as one under faults if it was still running at the first, or came later.
    jobs.stream()
        .collect(
            Collectors.groupingBy(
                job -> job.ended() < faultsFromSecond ? "before_faults" : "during_faults",
                TreeMap::new,
                Collectors.toList()))
        .forEach(
            (period, part) ->
                figures
                    .add(period + "_jobs", part.size())
                    .add(period + "_p50_s", spread(part).p50())
                    .add(period + "_p99_s", spread(part).p99()));
    return "size=%s %s".formatted(size, figures.addAll(JobArrivalCost.summary(jobs, costs)));
  }

  private String summary() {
    double lastArrival = outcomes.stream().mapToDouble(JobArrivalOutcome::arrived).max().orElse(0);
    double lastJob = outcomes.stream().mapToDouble(JobArrivalOutcome::ended).max().orElse(0);
    double end = Math.max(lastJob, lastCopySecond);
    StringBuilder line =
        new StringBuilder(
            "arrivals jobs=%d wrong=%d failed=%d p50_s=%.2f p99_s=%.2f max_s=%.2f after_last_arrival_s=%.1f third_copies_after_s=%.1f"
                .formatted(
                    outcomes.size(),
                    count(Verdict.WRONG),
                    count(Verdict.FAILED),
                    spread(outcomes).p50(),
                    spread(outcomes).p99(),
                    spread(outcomes).max(),
                    lastJob - lastArrival,
                    end - lastJob));
    totals.forEach((name, total) -> line.append(" %s=%d".formatted(name, total)));
    return line
        + " rows_per_second=%.0f jobs_per_hour=%.0f"
            .formatted(
                totals.getOrDefault("scanned_rows", 0L) / end, count(Verdict.RIGHT) * 3600 / end);
  }

  private static BenchmarkJobStatistics.Percentiles spread(List<JobArrivalOutcome> outcomes) {
    return BenchmarkJobStatistics.Percentiles.of(
        outcomes.stream().mapToDouble(JobArrivalOutcome::seconds));
  }
}
