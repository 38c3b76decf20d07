package io.stowage.bench.comparison;

import com.google.common.collect.Streams;
import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.systems.JobCostMetric;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * A job that moved more bytes, or took longer, under the aware planner than under the blind one.
 */
public record JobRegressionVsBlindPlanner(String job, String template, double aware, double blind) {
  static List<JobRegressionVsBlindPlanner> movedMore(List<SystemComparisonRound> rounds) {
    return in(rounds, job -> job.costs().of(JobCostMetric.SHUFFLED_BYTES).orElse(0.0));
  }

  /** Jobs run side by side, so a single one may have been slowed by its neighbours. */
  static List<JobRegressionVsBlindPlanner> ranSlower(List<SystemComparisonRound> rounds) {
    return in(rounds, BenchmarkJobOutcome::elapsedMs);
  }

  private static List<JobRegressionVsBlindPlanner> in(
      List<SystemComparisonRound> rounds, ToDoubleFunction<BenchmarkJobOutcome> figure) {
    return rounds.stream()
        .filter(round -> round.turns().containsKey(ComparedSystem.AWARE))
        .filter(round -> round.turns().containsKey(ComparedSystem.BLIND))
        .flatMap(
            round ->
                Streams.zip(
                    round.report(ComparedSystem.AWARE).jobs().stream(),
                    round.report(ComparedSystem.BLIND).jobs().stream(),
                    (aware, blind) -> between(aware, blind, figure)))
        .flatMap(setback -> setback)
        .toList();
  }

  private static Stream<JobRegressionVsBlindPlanner> between(
      BenchmarkJobOutcome aware,
      BenchmarkJobOutcome blind,
      ToDoubleFunction<BenchmarkJobOutcome> figure) {
    JobRegressionVsBlindPlanner pair =
        new JobRegressionVsBlindPlanner(
            aware.job(),
            aware.template(),
            figure.applyAsDouble(aware),
            figure.applyAsDouble(blind));
    boolean bothRan =
        aware.verdict() != BenchmarkJobOutcome.Verdict.FAILED
            && blind.verdict() != BenchmarkJobOutcome.Verdict.FAILED;
    return bothRan && pair.aware > pair.blind ? Stream.of(pair) : Stream.empty();
  }
}
