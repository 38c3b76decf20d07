package io.stowage.bench.night;

import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.systems.Costs;
import java.util.List;
import java.util.Objects;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The sum of some jobs' outcomes. Times are those of the jobs that published.
 *
 * @param planningMs absent, as are the costs, if the system does not report them
 */
public record Figures(
    int jobs,
    long wrong,
    long failed,
    Spread elapsedMs,
    @Nullable Spread planningMs,
    @Nullable Costs costs) {
  public static Figures of(List<Outcome> outcomes) {
    List<Costs> costs = outcomes.stream().map(Outcome::costs).filter(Objects::nonNull).toList();
    return new Figures(
        outcomes.size(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.WRONG).count(),
        outcomes.stream().filter(outcome -> outcome.verdict() == Verdict.FAILED).count(),
        Spread.of(
            outcomes.stream()
                .filter(outcome -> outcome.verdict() != Verdict.FAILED)
                .mapToDouble(Outcome::elapsedMs)),
        costs.isEmpty() ? null : Spread.of(costs.stream().mapToDouble(Costs::planningMs)),
        costs.isEmpty() ? null : costs.stream().reduce(Costs.NONE, Costs::plus));
  }

  public long right() {
    return jobs - wrong - failed;
  }

  /** Percentiles by nearest rank, so each is a value that was measured. */
  public record Spread(double p50, double p99, double max) {
    static Spread of(DoubleStream values) {
      double[] sorted = values.sorted().toArray();
      return new Spread(percentile(sorted, 50), percentile(sorted, 99), percentile(sorted, 100));
    }

    private static double percentile(double[] sorted, int percent) {
      return sorted.length == 0 ? 0 : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
  }
}
