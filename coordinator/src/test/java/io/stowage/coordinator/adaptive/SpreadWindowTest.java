package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.transform.TransformationMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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

  /**
   * Like a broadcast join, it may be cut into tasks if no operator above needs its rows together.
   */
  @Test
  void totalsOfRowsInOnePartitionAreRightInManyTasks() throws InterruptedException {
    fixture.run(
        "CREATE TABLE rates REPLICATED SORTED BY (id) AS SELECT id, kg, depot FROM legs WHERE id <= 5000");
    fixture.settings = fixture.settings.with(TransformationMode.ALWAYS);
    fixture.limits =
        new AdaptiveThresholds(
            100, AdaptiveThresholds.REPLICATED_BYTES, 1 << 26, 64, Duration.ofMinutes(1));
    AtomicInteger tasks = new AtomicInteger();
    fixture.interceptor =
        (stage, sent, send) -> {
          if (stage.plan().nodes().anyMatch(SpreadWindowTest::isTotalsOfOnePartition)) {
            tasks.addAndGet(sent.size());
          }
          return send.get();
        };
    String totals =
        "WITH w AS (SELECT id, kg, sum(kg) OVER (PARTITION BY depot) AS total FROM rates) ";
    fixture.runWithinBound(totals + "SELECT * FROM w");
    assertThat(tasks).hasValueGreaterThan(1);
    for (String reader :
        List.of(
            "SELECT total, count(*) FROM w GROUP BY total",
            "SELECT id, total, row_number() OVER (ORDER BY id) FROM w",
            "SELECT * FROM w ORDER BY id LIMIT 7 OFFSET 3000",
            "SELECT a.id, a.total, b.total FROM w a FULL JOIN w b ON a.id = b.kg",
            "SELECT count(DISTINCT total) FROM w UNION ALL SELECT count(DISTINCT kg + total) FROM w",
            "(SELECT * FROM w ORDER BY id LIMIT 7) UNION ALL (SELECT * FROM w ORDER BY id OFFSET 4990)")) {
      assertThat(steps(fixture.runWithinBound(totals + reader)))
          .as(reader)
          .contains(SpreadWindow.Step.TOTALS);
    }
  }

  private static boolean isTotalsOfOnePartition(PhysicalPlan node) {
    return node.operator() instanceof SpreadWindow spread
        && spread.step() == SpreadWindow.Step.TOTALS
        && node.distribution() instanceof Distribution.Single;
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
