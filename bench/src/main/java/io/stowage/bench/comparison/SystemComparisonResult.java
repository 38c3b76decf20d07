package io.stowage.bench.comparison;

import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a comparison. Ratios are those of the first system to each of the others.
 *
 * @param movedMore the jobs that shuffled more bytes under aware than under blind
 * @param ranSlower the jobs that took more milliseconds under aware than under blind
 * @param templates statistics over all rounds, as are {@code groups}
 * @param eachAlone a further round with one job of each template at a time, if there was one. The
 *     ratios and statistics leave it out.
 */
public record SystemComparisonResult(
    List<ComparedSystem> contestants,
    List<MetricRatio> ratios,
    List<JobRegressionVsBlindPlanner> movedMore,
    List<JobRegressionVsBlindPlanner> ranSlower,
    Map<ComparedSystem, Map<String, BenchmarkJobStatistics>> groups,
    Map<ComparedSystem, Map<String, BenchmarkJobStatistics>> templates,
    List<SystemComparisonRound> rounds,
    @Nullable SystemComparisonRound eachAlone) {
  static SystemComparisonResult of(
      List<ComparedSystem> contestants,
      List<SystemComparisonRound> rounds,
      @Nullable SystemComparisonRound eachAlone) {
    return new SystemComparisonResult(
        contestants,
        contestants.stream()
            .skip(1)
            .flatMap(rival -> MetricRatio.between(contestants.getFirst(), rival, rounds).stream())
            .toList(),
        JobRegressionVsBlindPlanner.movedMore(rounds),
        JobRegressionVsBlindPlanner.ranSlower(rounds),
        figuresBy(BenchmarkJobOutcome::group, contestants, rounds),
        figuresBy(BenchmarkJobOutcome::template, contestants, rounds),
        rounds,
        eachAlone);
  }

  List<SystemComparisonRound> checkedRounds() {
    return Stream.concat(rounds.stream(), Stream.ofNullable(eachAlone)).toList();
  }

  /** How many jobs, of any contestant, failed or were wrong. */
  public long problems() {
    return checkedRounds().stream()
        .flatMap(round -> round.turns().values().stream())
        .mapToLong(result -> result.report().problems().size())
        .sum();
  }

  /** The printed report. Its last line is {@code ifAllRight}, unless a job failed or was wrong. */
  public List<String> lines(String ifAllRight) {
    return new SystemComparisonPrinter(this).lines(ifAllRight);
  }

  private static Map<ComparedSystem, Map<String, BenchmarkJobStatistics>> figuresBy(
      Function<BenchmarkJobOutcome, String> heading,
      List<ComparedSystem> contestants,
      List<SystemComparisonRound> rounds) {
    Map<ComparedSystem, Map<String, BenchmarkJobStatistics>> figures =
        new EnumMap<>(ComparedSystem.class);
    for (ComparedSystem contestant : contestants) {
      List<BenchmarkJobOutcome> outcomes =
          rounds.stream().flatMap(round -> round.report(contestant).jobs().stream()).toList();
      figures.put(contestant, BenchmarkJobStatistics.by(heading, outcomes));
    }
    return figures;
  }
}
