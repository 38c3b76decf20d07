package io.stowage.bench.multinight;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The costs of a scenario, by period.
 *
 * @param setup the workload and the options that decide the jobs, which two runs must share to be
 *     comparable
 */
record MultiNightReport(String setup, List<BenchmarkPeriodCosts> periods) {
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private static final List<Figure> FIGURES =
      List.of(
          new Figure("jobs", 0, Comparison.NONE, BenchmarkPeriodCosts::jobs),
          new Figure("wrong or failed", 0, Comparison.NONE, BenchmarkPeriodCosts::problems),
          new Figure("background jobs", 0, Comparison.NONE, BenchmarkPeriodCosts::backgroundJobs),
          new Figure("exchanges, MB", 1, Comparison.PER_JOB, costs -> costs.exchangeBytes() / 1e6),
          new Figure("background, MB", 1, Comparison.NONE, costs -> costs.backgroundBytes() / 1e6),
          new Figure(
              "both, MB", 1, Comparison.PER_JOB, costs -> costs.exchangeAndBackgroundBytes() / 1e6),
          new Figure(
              "total with copies, MB", 1, Comparison.PER_JOB, costs -> costs.totalBytes() / 1e6),
          new Figure(
              "sorted rows, millions", 1, Comparison.PER_JOB, costs -> costs.sortedRows() / 1e6),
          new Figure(
              "workers' CPU, s",
              1,
              Comparison.IF_EQUALLY_LONG,
              BenchmarkPeriodCosts::workerCpuSeconds),
          new Figure(
              "running the jobs, s",
              1,
              Comparison.IF_EQUALLY_LONG,
              BenchmarkPeriodCosts::jobSeconds),
          new Figure("planning p99, ms", 0, Comparison.NONE, BenchmarkPeriodCosts::planningP99Ms),
          new Figure(
              "second layouts", 0, Comparison.NONE, costs -> (double) costs.storage().layouts()),
          new Figure(
              "their disk, %", 1, Comparison.NONE, costs -> costs.storage().extraDiskPercent()),
          new Figure(
              "tables' files", 0, Comparison.NONE, costs -> (double) costs.storage().files()));

  /** How a figure is compared with a baseline's, whose nights may have fewer jobs. */
  private enum Comparison {
    NONE,
    PER_JOB,
    /** For times, since a shorter night spends more of its time on compiling code. */
    IF_EQUALLY_LONG;

    boolean allows(BenchmarkPeriodCosts ours, BenchmarkPeriodCosts theirs) {
      return this == PER_JOB || (this == IF_EQUALLY_LONG && ours.jobs() == theirs.jobs());
    }
  }

  private record Figure(
      String title,
      int decimals,
      Comparison comparison,
      ToDoubleFunction<BenchmarkPeriodCosts> value) {
    String format(BenchmarkPeriodCosts costs, Optional<BenchmarkPeriodCosts> baseline) {
      double ours = value.applyAsDouble(costs);
      String share =
          baseline
              .filter(theirs -> comparison.allows(costs, theirs))
              .map(theirs -> value.applyAsDouble(theirs) * costs.jobs() / theirs.jobs())
              .filter(theirs -> theirs > 0)
              .map(theirs -> String.format(Locale.ROOT, "(%.1f%%)", 100 * ours / theirs))
              .orElse("");
      return String.format(Locale.ROOT, "%12." + decimals + "f %-9s", ours, share);
    }
  }

  static MultiNightReport read(Path file) throws IOException {
    return JSON.readValue(file.toFile(), MultiNightReport.class);
  }

  void write(Path file) throws IOException {
    JSON.writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
  }

  /** A table with a column for each period. Percentages are of the baseline's figures. */
  List<String> lines(Optional<MultiNightReport> baseline) {
    List<String> lines = new ArrayList<>(List.of(setup));
    lines.add(row("", index -> "%16s      ".formatted(periods.get(index).name())));
    for (Figure figure : FIGURES) {
      lines.add(
          row(
              figure.title(),
              index ->
                  figure.format(periods.get(index), baseline.map(it -> it.periods().get(index)))));
    }
    return lines;
  }

  private String row(String title, IntFunction<String> cell) {
    return IntStream.range(0, periods.size())
        .mapToObj(cell)
        .collect(Collectors.joining("", "%-22s".formatted(title), ""))
        .stripTrailing();
  }
}
