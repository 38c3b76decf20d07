package io.stowage.bench.runner;

import static io.stowage.bench.runner.BenchmarkJobOutcome.Verdict.FAILED;
import static io.stowage.bench.runner.BenchmarkJobOutcome.Verdict.RIGHT;
import static io.stowage.bench.runner.BenchmarkJobOutcome.Verdict.WRONG;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.bench.systems.DuckDbSystemUnderTest;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorkloadRunnerTest {
  @Test
  void wrongAnswersAndFailuresAreDistinguishedAndPropagateToReaders(@TempDir Path folder)
      throws Exception {
    List<WorkloadTable> tables =
        List.of(
            new WorkloadTable.Computed("good", "", "SELECT 1 AS a"),
            new WorkloadTable.Computed("spoilt", "", "SELECT 1 AS a"));
    List<WorkloadJob> jobs =
        List.of(
            job("a", "FROM good"),
            job("b", "FROM spoilt"),
            job("c", "FROM b", "b"),
            job("d", "FROM absent"),
            job("e", "FROM good", "d"));
    try (SystemUnderTest system =
            new DuckDbSystemUnderTest(DuckDbSystemUnderTest.Storage.PARQUET, folder, 1, Map.of());
        DuckDbAnswerChecker answers = new DuckDbAnswerChecker(tables, folder)) {
      WorkloadRunner runner = new WorkloadRunner(system, answers, 2, _ -> {});
      runner.load(tables);
      system.drop("spoilt");
      system.load(new WorkloadTable.Computed("spoilt", "", "SELECT 2 AS a"));

      assertThat(
              runner.run(new BenchmarkJobList(List.of(), jobs), WorkloadRunner.TimingListener.NONE))
          .extracting(BenchmarkJobOutcome::verdict)
          .containsExactly(RIGHT, WRONG, WRONG, FAILED, FAILED);

      BenchmarkJobList another =
          new BenchmarkJobList(List.of(), List.of(job("a", "SELECT a + 1 AS a FROM good")));
      assertThat(runner.run(another, WorkloadRunner.TimingListener.NONE))
          .as("an earlier job list's answer is not used again")
          .extracting(BenchmarkJobOutcome::verdict)
          .containsExactly(RIGHT);
    }
  }

  @Test
  void jobsRunAtExactlyTheGivenConcurrencyAndAfterTheirInputs() throws InterruptedException {
    CountDownLatch threeStarted = new CountDownLatch(3);
    AtomicInteger running = new AtomicInteger();
    List<WorkloadJob> jobs =
        IntStream.range(0, 20)
            .mapToObj(i -> i % 2 == 0 ? job("j" + i, "") : job("j" + i, "", "j" + (i - 1)))
            .toList();

    List<DependencyOrderedJobRunner.JobRun> runs =
        DependencyOrderedJobRunner.run(
            jobs,
            3,
            _ -> {
              assertThat(running.incrementAndGet()).isLessThanOrEqualTo(3);
              threeStarted.countDown();
              assertThat(Uninterruptibles.awaitUninterruptibly(threeStarted, Duration.ofMinutes(1)))
                  .isTrue();
              running.decrementAndGet();
            });

    for (int reader = 1; reader < runs.size(); reader += 2) {
      assertThat(runs.get(reader).startMs()).isGreaterThanOrEqualTo(runs.get(reader - 1).endMs());
    }
  }

  @Test
  void theSummaryKeepsItsFormAndCountsOnlyRightAnswers() {
    List<BenchmarkJobOutcome> outcomes =
        List.of(
            new BenchmarkJobOutcome("a", "t", "g", 0, 100, RIGHT, null, costs(4, 10, 5)),
            new BenchmarkJobOutcome(
                "b", "t", "g", 100, 900, WRONG, "a row is missing", costs(6, 20, 7)),
            new BenchmarkJobOutcome("c", "t", "g", 0, 1, FAILED, "refused", ReportedJobCosts.NONE));

    assertThat(
            BenchmarkReport.of(
                    new BenchmarkReport.Setup("night", "stowage", "aware", 0.5, 1, 8), outcomes)
                .lines())
        .startsWith("WRONG b: a row is missing", "FAILED c: refused")
        .endsWith(
            "night system=stowage planner=aware scale=0.5 jobs=3 wrong=1 failed=1 p50_ms=100.0 p99_ms=900.0"
                + " max_planning_ms=6.0 shuffled_bytes=30 wire_bytes=12 jobs_per_hour=3600");
  }

  @Test
  void theRateCountsTheTimeUntilTheLastThirdCopy() {
    BenchmarkReport report =
        BenchmarkReport.of(
            new BenchmarkReport.Setup("night", "stowage", "aware", 1, 1, 8),
            List.of(
                new BenchmarkJobOutcome(
                    "a", "t", "g", 0, 1000, RIGHT, null, ReportedJobCosts.NONE)));

    assertThat(report.with(oneSecondOfJobsAnd(3.0)).jobsPerHour()).isEqualTo(900);
    assertThat(report.with(oneSecondOfJobsAnd(3.0)).problems()).isEmpty();
    assertThat(report.with(oneSecondOfJobsAnd(null)).jobsPerHour()).isZero();
    assertThat(report.with(oneSecondOfJobsAnd(null)).problems()).hasSize(1);
  }

  private static ClusterUsage oneSecondOfJobsAnd(@Nullable Double copiesSeconds) {
    return new ClusterUsage(
        3,
        0,
        1,
        copiesSeconds,
        0,
        null,
        0,
        null,
        0,
        0,
        0,
        0,
        List.of(),
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        Map.of());
  }

  private static ReportedJobCosts costs(double planningMs, double shuffled, double wire) {
    return new ReportedJobCosts(
        Map.of(
            JobCostMetric.PLANNING_MS,
            planningMs,
            JobCostMetric.SHUFFLED_BYTES,
            shuffled,
            JobCostMetric.WIRE_BYTES,
            wire));
  }

  private static WorkloadJob job(String name, String query, String... inputs) {
    return new WorkloadJob(name, name, "test", "", query, false, List.of(inputs));
  }
}
