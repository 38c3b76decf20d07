package io.stowage.bench.night;

import io.stowage.bench.systems.Cost;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A night's results.
 *
 * @param wallMs from the first submission until the last job ended
 * @param jobsPerHour counts only the jobs whose answers were right
 * @param cluster null unless the system is Stowage
 */
public record Report(
    Setup setup,
    double wallMs,
    long jobsPerHour,
    Figures total,
    @Nullable ClusterUse cluster,
    Map<String, Figures> groups,
    Map<String, Figures> templates,
    List<Outcome> jobs) {
  private static final String ROW = "%-22s %5s %6s %6s %9s %9s %11s %12s %9s %9s";
  private static final String UNKNOWN = "-";

  /** What was run, in the words of the command's options. */
  public record Setup(
      String workload, String system, String planner, double scale, long seed, int concurrency) {}

  public static Report of(Setup setup, List<Outcome> jobs) {
    double wallMs =
        jobs.stream().mapToDouble(job -> job.startMs() + job.elapsedMs()).max().orElse(0);
    Figures total = Figures.of(jobs);
    long jobsPerHour = Math.round(total.right() * 3_600_000 / wallMs);
    return new Report(
        setup,
        wallMs,
        jobsPerHour,
        total,
        null,
        Figures.by(Outcome::group, jobs),
        Figures.by(Outcome::template, jobs),
        jobs);
  }

  public Report with(ClusterUse use) {
    return new Report(setup, wallMs, jobsPerHour, total, use, groups, templates, jobs);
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
    templates.forEach((name, figures) -> lines.add(row(name, figures)));
    lines.add("");
    groups.forEach((name, figures) -> lines.add(row(name, figures)));
    lines.add(row("total", total));
    lines.add("");
    if (cluster != null) {
      lines.add(cluster.summary());
    }
    lines.add(summary());
    return lines;
  }

  /** A line for each job that is not right. */
  public List<String> problems() {
    return jobs.stream()
        .filter(job -> job.problem() != null)
        .map(job -> job.verdict() + " " + job.job() + ": " + job.problem())
        .toList();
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
        bytes(Cost.SHUFFLED_BYTES),
        bytes(Cost.WIRE_BYTES),
        jobsPerHour);
  }

  private static String row(String name, Figures figures) {
    return ROW.formatted(
        name,
        figures.jobs(),
        figures.wrong(),
        figures.failed(),
        tenths(figures.elapsedMs().p50()),
        tenths(figures.elapsedMs().p99()),
        maxPlanningMs(figures),
        megabytes(figures, Cost.SHUFFLED_BYTES),
        megabytes(figures, Cost.NAIVE_BYTES),
        megabytes(figures, Cost.WIRE_BYTES));
  }

  private static String maxPlanningMs(Figures figures) {
    return figures.planningMs() == null ? UNKNOWN : tenths(figures.planningMs().max());
  }

  private String bytes(Cost cost) {
    return total.costs().of(cost).map(bytes -> Long.toString(bytes.longValue())).orElse(UNKNOWN);
  }

  private static String megabytes(Figures figures, Cost cost) {
    return figures.costs().of(cost).map(bytes -> tenths(bytes / 1e6)).orElse(UNKNOWN);
  }

  private static String tenths(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
