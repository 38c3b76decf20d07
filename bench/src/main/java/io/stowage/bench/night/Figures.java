package io.stowage.bench.night;

import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.systems.Cost;
import io.stowage.bench.systems.Costs;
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
public record Figures(
    int jobs, long wrong, long failed, Spread elapsedMs, @Nullable Spread planningMs, Costs costs) {
  public static Figures of(List<Outcome> outcomes) {
    double[] planningMs =
        outcomes.stream()
            .flatMap(outcome -> outcome.costs().of(Cost.PLANNING_MS).stream())
            .mapToDouble(Double::doubleValue)
            .toArray();
    return new Figures(
        outcomes.size(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.WRONG).count(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.FAILED).count(),
        Spread.of(
            outcomes.stream()
                .filter(outcome -> outcome.verdict() != Verdict.FAILED)
                .mapToDouble(Outcome::elapsedMs)),
        planningMs.length == 0 ? null : Spread.of(DoubleStream.of(planningMs)),
        outcomes.stream().map(Outcome::costs).reduce(Costs.NONE, Costs::plus));
  }

  /** Groups the outcomes by {@code heading}, and returns the statistics of each group. */
  public static Map<String, Figures> by(Function<Outcome, String> heading, List<Outcome> outcomes) {
    return outcomes.stream()
        .collect(
            Collectors.groupingBy(
                heading,
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), Figures::of)));
  }

  public long right() {
    return jobs - wrong - failed;
  }

  /** Percentiles by nearest rank, so each is a value that was measured. */
  public record Spread(double p50, double p99, double max) {
    public static Spread of(DoubleStream values) {
      double[] sorted = values.sorted().toArray();
      return new Spread(percentile(sorted, 50), percentile(sorted, 99), percentile(sorted, 100));
    }

    private static double percentile(double[] sorted, int percent) {
      return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
  }
}
