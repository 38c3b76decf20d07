package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.systems.JobCostMetric;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;

/**
 * Formats the round in which one job of each template ran alone. The templates that took the first
 * contestant the most processor time come last, before the sums.
 */
record EachTemplateAloneTable(List<ComparedSystem> contestants, SystemComparisonRound round) {
  private static final String HEADING = "%-22s";
  private static final String CELL = "%22s";

  List<String> lines() {
    StringBuilder header = new StringBuilder(HEADING.formatted("each alone"));
    contestants.forEach(contestant -> header.append(CELL.formatted(contestant + " cpu ms")));
    contestants.stream()
        .filter(contestant -> !contestant.isDuckDb())
        .forEach(contestant -> header.append(CELL.formatted(contestant + " wire MB")));
    List<String> lines = new ArrayList<>(List.of(header.toString()));
    BenchmarkReport first = round.report(contestants.getFirst());
    first.templates().entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                template -> template.getValue().costs().amount(JobCostMetric.PROCESS_CPU_MS)))
        .map(template -> template.getKey())
        .forEach(
            name ->
                lines.add(
                    row(name, report -> Objects.requireNonNull(report.templates().get(name)))));
    first
        .groups()
        .keySet()
        .forEach(
            name ->
                lines.add(row(name, report -> Objects.requireNonNull(report.groups().get(name)))));
    lines.add(row("total", BenchmarkReport::total));
    lines.add("");
    return lines;
  }

  private String row(String heading, Function<BenchmarkReport, BenchmarkJobStatistics> jobs) {
    StringBuilder row = new StringBuilder(HEADING.formatted(heading));
    for (ComparedSystem contestant : contestants) {
      row.append(
          cell(jobs.apply(round.report(contestant)), JobCostMetric.PROCESS_CPU_MS, "%.0f", 1));
    }
    for (ComparedSystem contestant : contestants) {
      if (!contestant.isDuckDb()) {
        row.append(
            cell(jobs.apply(round.report(contestant)), JobCostMetric.WIRE_BYTES, "%.2f", 1e6));
      }
    }
    return row.toString();
  }

  private static String cell(
      BenchmarkJobStatistics jobs, JobCostMetric cost, String format, double unit) {
    return CELL.formatted(
        jobs.costs()
            .of(cost)
            .map(amount -> String.format(Locale.ROOT, format, amount / unit))
            .orElse("-"));
  }
}
