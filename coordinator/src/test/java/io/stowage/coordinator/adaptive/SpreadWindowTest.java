package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many tasks share a window's large partitions, within the byte bound. */
class SpreadWindowTest {
  private PlanRunnerFixture fixture;

  @AfterEach
  void close() {
    fixture.close();
  }

  @BeforeEach
  void createTable(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 4, 1);
    fixture.run(
        "CREATE TABLE legs PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i % 977 AS kg, i / 7::float8 AS km, i % 20 AS depot, CASE WHEN i % 5 > 0 THEN 0 ELSE i END AS account FROM generate_series(1, 100000) g(i)");
    OptimizerSettings usual = OptimizerSettings.DEFAULT;
    fixture.settings =
        new OptimizerSettings(
            PlannerMode.AWARE,
            true,
            true,
            true,
            new ExchangeWidthPolicy(16 << 10, 32),
            usual.budget(),
            usual.transformations(),
            Set.of(),
            Set.of());
  }

  private static List<SpreadWindow.Step> steps(FinishedJob job) {
    return job.executed()
        .plan()
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof SpreadWindow spread
                    ? Stream.of(spread.step())
                    : Stream.empty())
        .toList();
  }

  @Test
  void totalsLeaveTheRowsWhereTheyAre() throws InterruptedException {
    for (String sql :
        List.of(
            "SELECT id, km / sum(km) OVER (), count(*) OVER () FROM legs",
            "SELECT id, kg - avg(kg) OVER (PARTITION BY depot) FROM legs WHERE kg > 5",
            "SELECT a.id, max(b.km) OVER () FROM legs a JOIN legs b USING (id)")) {
      FinishedJob job = fixture.runWithinBound(sql);
      assertThat(steps(job)).as(sql).containsExactly(SpreadWindow.Step.TOTALS);
      assertThat(job.shuffled()).as(sql).isLessThan(20_000);
    }
  }

  @Test
  void totalsThatTurnOutTooManyAreNotBroadcast() throws InterruptedException {
    fixture.run(
        "CREATE TABLE codes PARTITIONED BY HASH (id) AS SELECT id, depot, id::text AS code FROM legs");
    FinishedJob job =
        fixture.runWithinBound(
            "SELECT id, count(*) OVER (PARTITION BY n) FROM (SELECT id, depot + length(code) * id AS n FROM codes) c");
    assertThat(steps(job)).isEmpty();
  }

  @Test
  void anOrderedWindowRunsInRanges() throws InterruptedException {
    FinishedJob job =
        fixture.runWithinBound(
            "SELECT id, rank() OVER w, ntile(7) OVER v, sum(km) OVER w, lag(km, 3) OVER v, first_value(km) OVER v FROM legs WINDOW w AS (ORDER BY kg DESC), v AS (ORDER BY depot, id)");
    assertThat(steps(job)).filteredOn(SpreadWindow.Step.ACROSS_RANGES::equals).hasSize(2);
  }

  @Test
  void soDoesAHotKey() throws InterruptedException {
    fixture.limits =
        new AdaptiveThresholds(
            1000, AdaptiveThresholds.REPLICATED_BYTES, 1 << 26, 64, Duration.ofMinutes(1));
    for (String key : List.of("account", "account + id / 1000000")) {
      FinishedJob job =
          fixture.runWithinBound(
              "SELECT id, row_number() OVER (PARTITION BY %s ORDER BY km) FROM legs"
                  .formatted(key));
      assertThat(steps(job)).as(key).contains(SpreadWindow.Step.ACROSS_RANGES);
    }
  }
}
