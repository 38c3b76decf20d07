package io.stowage.bench.runner;

import io.stowage.bench.systems.JobCostMetric;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A night's results.
 *
 * @param wallMs from the first submission until the last job ended
 * @param jobsPerHour counts only the jobs whose answers were right, and the time until their last
 *     third copy existed. It is 0 if the benchmark gave up waiting for that.
 * @param cluster null unless the system is Stowage
 */
public record BenchmarkReport(
    Setup setup,
    double wallMs,
    long jobsPerHour,
    BenchmarkJobStatistics total,
    @Nullable ClusterUsage cluster,
    Map<String, BenchmarkJobStatistics> groups,
    Map<String, BenchmarkJobStatistics> templates,
    List<BenchmarkJobOutcome> jobs) {
  private static final String ROW = "%-22s %5s %6s %6s %9s %9s %11s %12s %9s %9s";
  private static final String UNKNOWN = "-";

  /** What was run, in the words of the command's options. */
  public record Setup(
      String workload, String system, String planner, double scale, long seed, int concurrency) {}

  public static BenchmarkReport of(Setup setup, List<BenchmarkJobOutcome> jobs) {
    double wallMs =
        jobs.stream().mapToDouble(job -> job.startMs() + job.elapsedMs()).max().orElse(0);
    BenchmarkJobStatistics total = BenchmarkJobStatistics.of(jobs);
    return new BenchmarkReport(
        setup,
        wallMs,
        perHour(total, wallMs / 1e3),
        total,
        null,
        BenchmarkJobStatistics.by(BenchmarkJobOutcome::group, jobs),
        BenchmarkJobStatistics.by(BenchmarkJobOutcome::template, jobs),
        jobs);
  }

  public BenchmarkReport with(ClusterUsage use) {
    Double copiesSeconds = use.copiesSeconds();
    long rate = copiesSeconds == null ? 0 : perHour(total, use.jobsSeconds() + copiesSeconds);
    return new BenchmarkReport(setup, wallMs, rate, total, use, groups, templates, jobs);
  }

  private static long perHour(BenchmarkJobStatistics total, double seconds) {
    return Math.round(total.right() * 3600 / seconds);
  }

  /** The problems, a table, and last the {@link #summary}. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>(problems());
    lines.add(
        ROW.formatted(
            "",
            "jobs",
            "wrong",
            "failed",
            "p50 ms",
            "p99 ms",
            "max plan ms",
            "shuffled MB",
            "naive MB",
            "wire MB"));
    templates.forEach((name, statistics) -> lines.add(row(name, statistics)));
    lines.add("");
    groups.forEach((name, statistics) -> lines.add(row(name, statistics)));
    lines.add(row("total", total));
    lines.add("");
    if (cluster != null) {
      lines.add(cluster.summary());
    }
    lines.add(summary());
    return lines;
  }

  /** A line for each job that is not right, and one if third copies were never made. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>();
    jobs.stream()
        .filter(job -> job.problem() != null)
        .forEach(job -> problems.add(job.verdict() + " " + job.job() + ": " + job.problem()));
    if (cluster != null && cluster.copiesSeconds() == null) {
      problems.add("FAILED: outputs still lacked copies after --copies-wait");
    }
    return problems;
  }

  /** Scripts compare versions by this line, so its form must not change. */
  public String summary() {
    return String.format(
        Locale.ROOT,
        "%s system=%s planner=%s scale=%s jobs=%d wrong=%d failed=%d p50_ms=%.1f p99_ms=%.1f max_planning_ms=%s shuffled_bytes=%s wire_bytes=%s jobs_per_hour=%d",
        setup.workload(),
        setup.system(),
        setup.planner(),
        setup.scale(),
        total.jobs(),
        total.wrong(),
        total.failed(),
        total.elapsedMs().p50(),
        total.elapsedMs().p99(),
        maxPlanningMs(total),
        bytes(JobCostMetric.SHUFFLED_BYTES),
        bytes(JobCostMetric.WIRE_BYTES),
        jobsPerHour);
  }

  private static String row(String name, BenchmarkJobStatistics statistics) {
    return ROW.formatted(
        name,
        statistics.jobs(),
        statistics.wrong(),
        statistics.failed(),
        tenths(statistics.elapsedMs().p50()),
        tenths(statistics.elapsedMs().p99()),
        maxPlanningMs(statistics),
        megabytes(statistics, JobCostMetric.SHUFFLED_BYTES),
        megabytes(statistics, JobCostMetric.NAIVE_BYTES),
        megabytes(statistics, JobCostMetric.WIRE_BYTES));
  }

  private static String maxPlanningMs(BenchmarkJobStatistics statistics) {
    return statistics.planningMs() == null ? UNKNOWN : tenths(statistics.planningMs().max());
  }

  private String bytes(JobCostMetric cost) {
    return total.costs().of(cost).map(bytes -> Long.toString(bytes.longValue())).orElse(UNKNOWN);
  }

  private static String megabytes(BenchmarkJobStatistics statistics, JobCostMetric cost) {
    return statistics.costs().of(cost).map(bytes -> tenths(bytes / 1e6)).orElse(UNKNOWN);
  }

  private static String tenths(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
