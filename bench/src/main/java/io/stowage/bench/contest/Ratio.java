package io.stowage.bench.contest;

import io.stowage.bench.night.Report;
import io.stowage.bench.systems.Cost;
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
public record Ratio(
    String figure, Contestant rival, List<Double> rounds, double median, double worst) {
  private static final List<Cost> COSTS =
      List.of(Cost.WIRE_BYTES, Cost.SHUFFLED_BYTES, Cost.SORTED_ROWS);

  /** The ratios of the metrics that both systems report, and that were never zero for the rival. */
  static List<Ratio> between(Contestant first, Contestant rival, List<Round> rounds) {
    Pairing pairing = new Pairing(first, rival, rounds);
    Optional<Ratio> speed =
        pairing.ratio("jobs_per_hour", report -> Optional.of((double) report.jobsPerHour()), true);
    Optional<Ratio> allBytes =
        pairing.ratio(
            "total_bytes",
            report -> Optional.ofNullable(report.cluster()).map(use -> (double) use.totalBytes()),
            false);
    Stream<Optional<Ratio>> costs =
        COSTS.stream()
            .map(
                cost ->
                    pairing.ratio(cost.column(), report -> report.total().costs().of(cost), false));
    return Stream.concat(Stream.of(speed, allBytes), costs).flatMap(Optional::stream).toList();
  }

  private record Pairing(Contestant first, Contestant rival, List<Round> rounds) {
    Optional<Ratio> ratio(
        String name, Function<Report, Optional<Double>> figure, boolean moreIsBetter) {
      List<Double> ratios = new ArrayList<>();
      for (Round round : rounds) {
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
          new Ratio(
              name, rival, ratios, median, moreIsBetter ? sorted.getFirst() : sorted.getLast()));
    }
  }
}
