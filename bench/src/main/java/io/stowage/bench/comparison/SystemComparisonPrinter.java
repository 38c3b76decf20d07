package io.stowage.bench.comparison;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.runner.ClusterUsage;
import io.stowage.bench.systems.JobCostMetric;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Formats a comparison as tables for a terminal, with the most important figures last. */
final class SystemComparisonPrinter {
  private static final String TURN =
      "%-5s %-7s %9s %6s %6s %8s %8s %7s %9s %8s %9s %11s %9s %9s %6s";

  private final SystemComparisonResult comparison;
  private final List<String> lines = new ArrayList<>();

  SystemComparisonPrinter(SystemComparisonResult comparison) {
    this.comparison = comparison;
  }

  List<String> lines(String ifAllRight) {
    jobsWorseThanBlind("aware ran slower than blind", "ms", comparison.ranSlower());
    jobsWorseThanBlind("aware moved more than blind", "bytes", comparison.movedMore());
    headings("template", comparison.templates());
    headings("group", comparison.groups());
    SystemComparisonRound alone = comparison.eachAlone();
    if (alone != null) {
      lines.addAll(new EachTemplateAloneTable(comparison.contestants(), alone).lines());
    }
    problems();
    rounds();
    network();
    ratios(ifAllRight);
    return lines;
  }

  private void jobsWorseThanBlind(
      String what, String unit, List<JobRegressionVsBlindPlanner> jobs) {
    if (!comparison
        .contestants()
        .containsAll(List.of(ComparedSystem.AWARE, ComparedSystem.BLIND))) {
      return;
    }
    lines.add("Jobs in which " + what + ": " + jobs.size());
    jobs.stream()
        .sorted(Comparator.comparing(JobRegressionVsBlindPlanner::template))
        .map(
            job ->
                text(
                    "  %-36s %,14.0f against %,14.0f %s",
                    job.job(), job.aware(), job.blind(), unit))
        .forEach(lines::add);
    lines.add("");
  }

  private void headings(
      String kind, Map<ComparedSystem, Map<String, BenchmarkJobStatistics>> figures) {
    List<ComparedSystem> contestants = comparison.contestants();
    row(
        kind,
        contestants.stream().map(contestant -> contestant + " p50 ms"),
        contestants.stream().map(contestant -> contestant + " wire MB"));
    for (String heading : Objects.requireNonNull(figures.get(contestants.getFirst())).keySet()) {
      List<BenchmarkJobStatistics> each =
          contestants.stream()
              .map(contestant -> Objects.requireNonNull(figures.get(contestant)))
              .map(byHeading -> Objects.requireNonNull(byHeading.get(heading)))
              .toList();
      row(
          heading,
          each.stream().map(one -> text("%.1f", one.elapsedMs().p50())),
          each.stream().map(one -> millions(one, JobCostMetric.WIRE_BYTES)));
    }
    lines.add("");
  }

  private void row(String heading, Stream<String> times, Stream<String> bytes) {
    lines.add(
        text("%-22s", heading)
            + Stream.concat(times, bytes).map(cell -> text("%15s", cell)).collect(joining()));
  }

  private void problems() {
    for (SystemComparisonRound round : comparison.checkedRounds()) {
      round
          .turns()
          .forEach(
              (contestant, result) ->
                  result.report().problems().forEach(line -> lines.add(contestant + ": " + line)));
    }
  }

  private void rounds() {
    lines.add(
        text(
            TURN,
            "round",
            "",
            "jobs/hour",
            "wrong",
            "failed",
            "p50 ms",
            "p99 ms",
            "cpu s",
            "others' s",
            "wire MB",
            "broadcast",
            "shuffled MB",
            "M sorted",
            "exchanges",
            "sorts"));
    for (SystemComparisonRound round : comparison.rounds()) {
      for (ComparedSystem contestant : comparison.contestants()) {
        SystemComparisonRound.SystemResult result = round.turn(contestant);
        BenchmarkReport report = result.report();
        BenchmarkJobStatistics total = report.total();
        lines.add(
            text(
                TURN,
                round.number(),
                contestant,
                report.jobsPerHour(),
                total.wrong(),
                total.failed(),
                text("%.1f", total.elapsedMs().p50()),
                text("%.1f", total.elapsedMs().p99()),
                text("%.1f", result.cpuSeconds()),
                text("%.1f", result.othersCpuSeconds()),
                millions(total, JobCostMetric.WIRE_BYTES),
                millions(total, JobCostMetric.BROADCAST_BYTES),
                millions(total, JobCostMetric.SHUFFLED_BYTES),
                millions(total, JobCostMetric.SORTED_ROWS),
                count(total, JobCostMetric.EXCHANGES),
                count(total, JobCostMetric.SORTS)));
      }
    }
  }

  private void network() {
    lines.add("");
    for (SystemComparisonRound round : comparison.rounds()) {
      for (ComparedSystem contestant : comparison.contestants()) {
        ClusterUsage use = round.report(contestant).cluster();
        if (use != null) {
          lines.add(text("%-5s %-7s %s", round.number(), contestant, use.summary()));
        }
      }
    }
  }

  private void ratios(String ifAllRight) {
    lines.add("");
    lines.add(text("%-32s %8s %8s   %s", "ratio", "median", "worst", "by round"));
    for (MetricRatio ratio : comparison.ratios()) {
      lines.add(
          text(
              "%-16s %-15s %8.3f %8.3f   %s",
              comparison.contestants().getFirst() + " / " + ratio.rival(),
              ratio.figure(),
              ratio.median(),
              ratio.worst(),
              ratio.rounds().stream().map(value -> text("%.3f", value)).collect(joining(" "))));
    }
    lines.add(
        comparison.problems() == 0
            ? ifAllRight
            : comparison.problems() + " jobs failed or were wrong: these ratios do not count.");
  }

  private static String millions(BenchmarkJobStatistics statistics, JobCostMetric cost) {
    return statistics.costs().of(cost).map(amount -> text("%.1f", amount / 1e6)).orElse("-");
  }

  private static String count(BenchmarkJobStatistics statistics, JobCostMetric cost) {
    return statistics.costs().of(cost).map(amount -> text("%.0f", amount)).orElse("-");
  }

  @FormatMethod
  private static String text(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
