package io.stowage.bench.demo;

import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.systems.JobCostMetric;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** One night's outcomes under both planners, side by side. */
record DemoSavingsReport(
    String reference, List<BenchmarkJobOutcome> aware, List<BenchmarkJobOutcome> blind) {
  private static final String ROW = "  %-22s %12s %12s %7s";

  boolean allRight() {
    return problems().findAny().isEmpty();
  }

  List<String> lines() {
    if (!allRight()) {
      return problems()
          .map(job -> "%s %s: %s".formatted(job.verdict(), job.job(), job.problem()))
          .toList();
    }
    return List.of(
        "",
        "All %d answers agree with %s. What layout reuse saved, as measured just now:"
            .formatted(aware.size() + blind.size(), reference),
        "",
        ROW.formatted("", "blind", "aware", "saved"),
        row(
            "megabytes shuffled",
            "%,.1f",
            night -> total(night, JobCostMetric.SHUFFLED_BYTES) / 1e6),
        row("exchanges", "%,.0f", night -> total(night, JobCostMetric.EXCHANGES)),
        row("rows sorted", "%,.0f", night -> total(night, JobCostMetric.SORTED_ROWS)),
        row(
            "seconds",
            "%,.1f",
            night ->
                night.stream().mapToDouble(job -> job.startMs() + job.elapsedMs()).max().orElse(0)
                    / 1e3),
        "",
        "The seconds of so small a night vary from run to run; ./stowage bench night times a larger one.");
  }

  private Stream<BenchmarkJobOutcome> problems() {
    return Stream.concat(aware.stream(), blind.stream())
        .filter(job -> job.verdict() != BenchmarkJobOutcome.Verdict.RIGHT);
  }

  private String row(
      String title, String format, ToDoubleFunction<List<BenchmarkJobOutcome>> figure) {
    double without = figure.applyAsDouble(blind);
    double with = figure.applyAsDouble(aware);
    return ROW.formatted(
        title,
        String.format(Locale.ROOT, format, without),
        String.format(Locale.ROOT, format, with),
        without == 0 ? "-" : Math.round(100 * (1 - with / without)) + "%");
  }

  private static double total(List<BenchmarkJobOutcome> night, JobCostMetric cost) {
    return night.stream().mapToDouble(job -> job.costs().of(cost).orElseThrow()).sum();
  }
}
