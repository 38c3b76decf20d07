package io.stowage.bench.runner;

import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Statistics over the outcomes of some jobs. Times count only the jobs that published.
 *
 * @param planningMs absent if the system does not report it
 */
public record BenchmarkJobStatistics(
    int jobs,
    long wrong,
    long failed,
    Percentiles elapsedMs,
    @Nullable Percentiles planningMs,
    ReportedJobCosts costs) {
  public static BenchmarkJobStatistics of(List<BenchmarkJobOutcome> outcomes) {
    double[] planningMs =
        outcomes.stream()
            .flatMap(outcome -> outcome.costs().of(JobCostMetric.PLANNING_MS).stream())
            .mapToDouble(Double::doubleValue)
            .toArray();
    return new BenchmarkJobStatistics(
        outcomes.size(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.WRONG).count(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.FAILED).count(),
        Percentiles.of(
            outcomes.stream()
                .filter(outcome -> outcome.verdict() != Verdict.FAILED)
                .mapToDouble(BenchmarkJobOutcome::elapsedMs)),
        planningMs.length == 0 ? null : Percentiles.of(DoubleStream.of(planningMs)),
        outcomes.stream()
            .map(BenchmarkJobOutcome::costs)
            .reduce(ReportedJobCosts.NONE, ReportedJobCosts::plus));
  }

  /** Groups the outcomes by {@code heading}, and returns the statistics of each group. */
  public static Map<String, BenchmarkJobStatistics> by(
      Function<BenchmarkJobOutcome, String> heading, List<BenchmarkJobOutcome> outcomes) {
    return outcomes.stream()
        .collect(
            Collectors.groupingBy(
                heading,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), BenchmarkJobStatistics::of)));
  }

  public long right() {
    return jobs - wrong - failed;
  }

  /** Percentiles by nearest rank, so each is a value that was measured. */
  public record Percentiles(double p50, double p99, double max) {
    public static Percentiles of(DoubleStream values) {
      double[] sorted = values.sorted().toArray();
      return new Percentiles(
          percentile(sorted, 50), percentile(sorted, 99), percentile(sorted, 100));
    }

    public static double percentile(double[] sorted, int percent) {
      return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
  }
}
