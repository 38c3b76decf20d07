package io.stowage.bench.comparison;

import static io.stowage.bench.comparison.ComparedSystem.AWARE;
import static io.stowage.bench.comparison.ComparedSystem.BLIND;
import static io.stowage.bench.comparison.ComparedSystem.DUCKDB;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SystemComparisonResultTest {
  private static final String ALL_RIGHT = "Every answer was right.";
  private static final List<ComparedSystem> CONTESTANTS = List.of(AWARE, BLIND, DUCKDB);

  private final SystemComparisonResult comparison =
      SystemComparisonResult.of(
          CONTESTANTS,
          List.of(
              round(1, right("a", 100, 10), right("a", 400, 100)),
              round(2, right("b", 200, 30), right("b", 100, 30)),
              round(3, right("c", 50, 80), right("c", 100, 40))),
          null);

  @Test
  void ratiosAreComputedPerRoundAndTheWorstIsFromTheFirstSystemsView() {
    assertThat(comparison.ratios())
        .containsExactly(
            new MetricRatio("jobs_per_hour", BLIND, List.of(4.0, 0.5, 2.0), 2, 0.5),
            new MetricRatio("shuffled_bytes", BLIND, List.of(0.1, 1.0, 2.0), 1, 2),
            new MetricRatio("jobs_per_hour", DUCKDB, List.of(1.0, 0.5, 2.0), 1, 0.5));
  }

  @Test
  void listsTheJobsThatLayoutsMadeWorse() {
    assertThat(comparison.movedMore())
        .containsExactly(new JobRegressionVsBlindPlanner("c", "t", 80, 40));
    assertThat(comparison.ranSlower())
        .containsExactly(new JobRegressionVsBlindPlanner("b", "t", 200, 100));
    assertThat(comparison.lines(ALL_RIGHT))
        .contains("Jobs in which aware moved more than blind: 1")
        .endsWith(ALL_RIGHT);
  }

  @Test
  void aRivalsWrongAnswerVoidsTheRatios() {
    BenchmarkJobOutcome wrong =
        new BenchmarkJobOutcome(
            "a", "t", "g", 0, 1, Verdict.WRONG, "a row is missing", ReportedJobCosts.NONE);

    SystemComparisonResult spoilt =
        SystemComparisonResult.of(CONTESTANTS, List.of(round(1, right("a", 1, 1), wrong)), null);

    assertThat(spoilt.problems()).isOne();
    assertThat(spoilt.lines(ALL_RIGHT)).contains("blind: WRONG a: a row is missing");
    assertThat(spoilt.lines(ALL_RIGHT).getLast()).contains("do not count");
  }

  private static SystemComparisonRound round(
      int number, BenchmarkJobOutcome aware, BenchmarkJobOutcome blind) {
    BenchmarkJobOutcome duckDb =
        new BenchmarkJobOutcome(
            aware.job(), "t", "g", 0, 100, Verdict.RIGHT, null, ReportedJobCosts.NONE);
    return new SystemComparisonRound(
        number, 0, Map.of(AWARE, turn(aware), BLIND, turn(blind), DUCKDB, turn(duckDb)));
  }

  private static SystemComparisonRound.SystemResult turn(BenchmarkJobOutcome job) {
    return new SystemComparisonRound.SystemResult(
        0, 0, BenchmarkReport.of(new BenchmarkReport.Setup("", "", "", 1, 0, 1), List.of(job)));
  }

  private static BenchmarkJobOutcome right(String job, double millis, double shuffledBytes) {
    ReportedJobCosts costs =
        new ReportedJobCosts(Map.of(JobCostMetric.SHUFFLED_BYTES, shuffledBytes));
    return new BenchmarkJobOutcome(job, "t", "g", 0, millis, Verdict.RIGHT, null, costs);
  }
}
