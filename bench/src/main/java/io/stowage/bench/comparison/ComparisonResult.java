package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.runner.JobStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The result of a comparison. Ratios are those of the first system to each of the others.
 *
 * @param movedMore the jobs that shuffled more bytes under aware than under blind
 * @param ranSlower the jobs that took more milliseconds under aware than under blind
 * @param templates statistics over all rounds, as are {@code groups}
 */
public record ComparisonResult(
    List<ComparedSystem> contestants,
    List<MetricRatio> ratios,
    List<JobWorseThanBlind> movedMore,
    List<JobWorseThanBlind> ranSlower,
    Map<ComparedSystem, Map<String, JobStatistics>> groups,
    Map<ComparedSystem, Map<String, JobStatistics>> templates,
    List<ComparisonRound> rounds) {
  static ComparisonResult of(List<ComparedSystem> contestants, List<ComparisonRound> rounds) {
    return new ComparisonResult(
        contestants,
        contestants.stream()
            .skip(1)
            .flatMap(rival -> MetricRatio.between(contestants.getFirst(), rival, rounds).stream())
            .toList(),
        JobWorseThanBlind.movedMore(rounds),
        JobWorseThanBlind.ranSlower(rounds),
        figuresBy(BenchmarkJobOutcome::group, contestants, rounds),
        figuresBy(BenchmarkJobOutcome::template, contestants, rounds),
        rounds);
  }

  /** How many jobs, of any contestant, failed or were wrong. */
  public long problems() {
    return rounds.stream()
        .flatMap(round -> round.turns().values().stream())
        .mapToLong(result -> result.report().problems().size())
        .sum();
  }

  /** The printed report. Its last line is {@code ifAllRight}, unless a job failed or was wrong. */
  public List<String> lines(String ifAllRight) {
    return new ComparisonPrinter(this).lines(ifAllRight);
  }

  private static Map<ComparedSystem, Map<String, JobStatistics>> figuresBy(
      Function<BenchmarkJobOutcome, String> heading,
      List<ComparedSystem> contestants,
      List<ComparisonRound> rounds) {
    Map<ComparedSystem, Map<String, JobStatistics>> figures = new EnumMap<>(ComparedSystem.class);
    for (ComparedSystem contestant : contestants) {
      List<BenchmarkJobOutcome> outcomes =
          rounds.stream().flatMap(round -> round.report(contestant).jobs().stream()).toList();
      figures.put(contestant, JobStatistics.by(heading, outcomes));
    }
    return figures;
  }
}
