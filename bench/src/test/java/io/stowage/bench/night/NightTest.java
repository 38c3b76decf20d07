package io.stowage.bench.night;

import static io.stowage.bench.night.Outcome.Verdict.FAILED;
import static io.stowage.bench.night.Outcome.Verdict.RIGHT;
import static io.stowage.bench.night.Outcome.Verdict.WRONG;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.bench.systems.Cost;
import io.stowage.bench.systems.Costs;
import io.stowage.bench.systems.DuckDbOnParquet;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Slate;
import io.stowage.bench.workload.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NightTest {
  @Test
  void wrongAnswersAndFailuresAreDistinguishedAndPropagateToReaders(@TempDir Path folder)
      throws Exception {
    List<Table> tables =
        List.of(
            new Table.Computed("good", "", "SELECT 1 AS a"),
            new Table.Computed("spoilt", "", "SELECT 1 AS a"));
    List<Job> jobs =
        List.of(
            job("a", "FROM good"),
            job("b", "FROM spoilt"),
            job("c", "FROM b", "b"),
            job("d", "FROM absent"),
            job("e", "FROM good", "d"));
    try (SystemUnderTest system = new DuckDbOnParquet(folder, 1, Map.of());
        Answers answers = new Answers(tables, folder)) {
      Night night = new Night(system, answers, 2, _ -> {});
      night.load(tables);
      system.drop("spoilt");
      system.load(new Table.Computed("spoilt", "", "SELECT 2 AS a"));

      assertThat(night.run(new Slate(List.of(), jobs), Night.Timekeeper.NONE))
          .extracting(Outcome::verdict)
          .containsExactly(RIGHT, WRONG, WRONG, FAILED, FAILED);

      Slate another = new Slate(List.of(), List.of(job("a", "SELECT a + 1 AS a FROM good")));
      assertThat(night.run(another, Night.Timekeeper.NONE))
          .as("an earlier job list's answer is not used again")
          .extracting(Outcome::verdict)
          .containsExactly(RIGHT);
    }
  }

  @Test
  void jobsRunAtExactlyTheGivenConcurrencyAndAfterTheirInputs() throws InterruptedException {
    CountDownLatch threeStarted = new CountDownLatch(3);
    AtomicInteger running = new AtomicInteger();
    List<Job> jobs =
        IntStream.range(0, 20)
            .mapToObj(i -> i % 2 == 0 ? job("j" + i, "") : job("j" + i, "", "j" + (i - 1)))
            .toList();

    List<Schedule.Turn> turns =
        Schedule.run(
            jobs,
            3,
            _ -> {
              assertThat(running.incrementAndGet()).isLessThanOrEqualTo(3);
              threeStarted.countDown();
              assertThat(Uninterruptibles.awaitUninterruptibly(threeStarted, Duration.ofMinutes(1)))
                  .isTrue();
              running.decrementAndGet();
            });

    for (int reader = 1; reader < turns.size(); reader += 2) {
      assertThat(turns.get(reader).startMs()).isGreaterThanOrEqualTo(turns.get(reader - 1).endMs());
    }
  }

  @Test
  void theSummaryKeepsItsFormAndCountsOnlyRightAnswers() {
    List<Outcome> outcomes =
        List.of(
            new Outcome("a", "t", "g", 0, 100, RIGHT, null, costs(4, 10, 5)),
            new Outcome("b", "t", "g", 100, 900, WRONG, "a row is missing", costs(6, 20, 7)),
            new Outcome("c", "t", "g", 0, 1, FAILED, "refused", Costs.NONE));

    assertThat(
            Report.of(new Report.Setup("night", "stowage", "aware", 0.5, 1, 8), outcomes).lines())
        .startsWith("WRONG b: a row is missing", "FAILED c: refused")
        .endsWith(
            "night system=stowage planner=aware scale=0.5 jobs=3 wrong=1 failed=1 p50_ms=100.0 p99_ms=900.0"
                + " max_planning_ms=6.0 shuffled_bytes=30 wire_bytes=12 jobs_per_hour=3600");
  }

  private static Costs costs(double planningMs, double shuffled, double wire) {
    return new Costs(
        Map.of(Cost.PLANNING_MS, planningMs, Cost.SHUFFLED_BYTES, shuffled, Cost.WIRE_BYTES, wire));
  }

  private static Job job(String name, String query, String... inputs) {
    return new Job(name, name, "test", "", query, false, List.of(inputs));
  }
}
