package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.systems.JobCostMetric;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One metric of the first system divided by that of another. Only values of the same round are
 * divided, since they come from the same jobs and much the same state of the machine.
 *
 * @param worst the ratio least favourable to the first system: the lowest for jobs an hour, and the
 *     highest for a cost
 */
public record MetricRatio(
    String figure, ComparedSystem rival, List<Double> rounds, double median, double worst) {
  private static final List<JobCostMetric> COSTS =
      List.of(JobCostMetric.WIRE_BYTES, JobCostMetric.SHUFFLED_BYTES, JobCostMetric.SORTED_ROWS);

  /** The ratios of the metrics that both systems report, and that were never zero for the rival. */
  static List<MetricRatio> between(
      ComparedSystem first, ComparedSystem rival, List<SystemComparisonRound> rounds) {
    SystemPair pair = new SystemPair(first, rival, rounds);
    Optional<MetricRatio> speed =
        pair.ratio("jobs_per_hour", report -> Optional.of((double) report.jobsPerHour()), true);
    Optional<MetricRatio> allBytes =
        pair.ratio(
            "total_bytes",
            report -> Optional.ofNullable(report.cluster()).map(use -> (double) use.totalBytes()),
            false);
    Stream<Optional<MetricRatio>> costs =
        COSTS.stream()
            .map(
                cost ->
                    pair.ratio(cost.column(), report -> report.total().costs().of(cost), false));
    return Stream.concat(Stream.of(speed, allBytes), costs).flatMap(Optional::stream).toList();
  }

  private record SystemPair(
      ComparedSystem first, ComparedSystem rival, List<SystemComparisonRound> rounds) {
    Optional<MetricRatio> ratio(
        String name, Function<BenchmarkReport, Optional<Double>> figure, boolean moreIsBetter) {
      List<Double> ratios = new ArrayList<>();
      for (SystemComparisonRound round : rounds) {
        Optional<Double> ours = figure.apply(round.report(first));
        double theirs = figure.apply(round.report(rival)).orElse(0.0);
        if (ours.isEmpty() || theirs == 0) {
          return Optional.empty();
        }
        ratios.add(ours.get() / theirs);
      }
      List<Double> sorted = ratios.stream().sorted().toList();
      double median = (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
      return Optional.of(
          new MetricRatio(
              name, rival, ratios, median, moreIsBetter ? sorted.getFirst() : sorted.getLast()));
    }
  }
}
