package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The byte bound is that of the query as written, whatever a transformation might add to it. */
class TransformedPlanGuardTest {
  private static final String TOTALS =
      "SELECT customer, sum(kg), min(kg), max(kg), count(*) FROM weighings JOIN %s USING (pallet) %s GROUP BY customer";

  /** The optimizer expects most weighings to pass this, and one of each pallet does. */
  private static final String FINAL_ONLY = "WHERE note NOT LIKE '%trial%'";

  private PlanRunnerFixture fixture;

  @BeforeEach
  void createTables(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 4, 1);
    fixture.run(
        "CREATE TABLE weighings PARTITIONED BY HASH (id) AS SELECT i AS id, i % 2000 AS pallet, i % 97 AS kg, CASE WHEN i < 2000 THEN 'final' ELSE 'trial ' || i END AS note FROM generate_series(0, 199999) g(i)");
    fixture.run(
        "CREATE TABLE parcels PARTITIONED BY HASH (barcode) AS SELECT 7 * i AS barcode, i % 2000 AS pallet, i AS customer FROM generate_series(0, 19999) g(i)");
  }

  @AfterEach
  void close() {
    fixture.close();
  }

  private FinishedJob plain(PlannerMode planner, String sql) throws InterruptedException {
    fixture.settings = OptimizerSettings.DEFAULT.with(planner).with(TransformationMode.OFF);
    return fixture.run(sql);
  }

  private FinishedJob withinBound(String sql) throws InterruptedException {
    fixture.settings = OptimizerSettings.DEFAULT;
    return fixture.runWithinBound(sql);
  }

  private static long mostRows(FinishedJob job) {
    return job.executed().measured().values().stream()
        .mapToLong(DataSize::rows)
        .max()
        .orElseThrow();
  }

  @Test
  void anEarlyAggregateThatMergesNothingGivesWayBeforeAnyRowMoves() throws InterruptedException {
    assertThat(withinBound(TOTALS.formatted("parcels", FINAL_ONLY)).executed().bytesGivenUp())
        .hasValue(0);
  }

  @Test
  void noneIsTriedOnAGuessBelowAJoinThatMovesNothing() throws InterruptedException {
    fixture.run(
        "CREATE TABLE shipments PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i % 5000 AS customer FROM generate_series(1, 60000) g(i)");
    fixture.run(
        "CREATE TABLE legs PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i / 3 AS id, i * 7 % 241 AS origin, i * 13 % 239 AS target, i % 97 AS km, i % 89 AS cost FROM generate_series(1, 180000) g(i)");
    FinishedJob job =
        withinBound(
            "SELECT count(DISTINCT customer), count(*), sum(km), sum(cost) FROM legs JOIN shipments USING (id) GROUP BY origin, target");

    assertThat(job.planned().nodes())
        .filteredOn(node -> node.operator() instanceof PhysicalJoin)
        .singleElement()
        .matches(join -> join.inputs().stream().allMatch(input -> input.inputs().isEmpty()));
  }

  @Test
  void thePlainPlanSavesWhatWasMovedBeforeItTookOver() throws InterruptedException {
    fixture.run(
        "CREATE TABLE checks PARTITIONED BY HASH (id) AS SELECT i AS id FROM generate_series(0, 59999) g(i)");

    assertThat(
            withinBound(TOTALS.formatted("checks USING (id) JOIN parcels", FINAL_ONLY))
                .executed()
                .bytesGivenUp()
                .orElse(0))
        .isPositive();
  }

  @Test
  void aTransformationThatIsProvenToPayIsKept() throws InterruptedException {
    for (String condition : List.of("", "WHERE kg > 3")) {
      String sql = TOTALS.formatted("parcels", condition);
      FinishedJob job = withinBound(sql);

      assertThat(job.executed().bytesGivenUp()).isEmpty();
      assertThat(job.shuffled()).isLessThan(plain(PlannerMode.AWARE, sql).shuffled());
    }
  }

  @Test
  void aJoinOfVeryManyPairsMovesLittleUnderEitherPlan() throws InterruptedException {
    fixture.run(
        "CREATE TABLE offers PARTITIONED BY HASH (id) AS SELECT i AS id, i % 5 AS kg, 'r' || i % 11 AS region FROM generate_series(1, 200000) g(i)");
    FinishedJob job =
        fixture.run(
            "SELECT region, sum(pallet) FROM weighings JOIN offers USING (kg) GROUP BY region ORDER BY region");

    assertThat(job.executed().bytesGivenUp().orElse(0)).isZero();
    assertThat(job.rows()).hasSize(11);
    assertThat(job.shuffled()).isLessThan(100_000);
  }

  @Test
  void aPlanWhoseRestHasNoBoundDoesNotMakeBillionsOfPairs() throws InterruptedException {
    fixture.run(
        "CREATE TABLE offers PARTITIONED BY HASH (id) AS SELECT i AS id, i % 20 AS class, 'r' || i % 11 AS region FROM generate_series(1, 200000) g(i)");
    FinishedJob job =
        fixture.run(
            "SELECT upper(a.region), count(b.id) FROM offers a LEFT JOIN offers b USING (class) GROUP BY 1 ORDER BY 1");

    assertThat(mostRows(job)).isLessThan(5_000_000);
    assertThat(job.rows()).hasSize(11);
    assertThat(job.shuffled()).isLessThanOrEqualTo(job.executed().metrics().naiveBytes());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "avg(b.id)",
        "stddev(b.id)",
        "var_pop(b.id)",
        "max(b.region)",
        "sum(b.id) / count(*)"
      })
  void neitherDoesOneThatSortsAResultOfUnknownWidth(String result) throws InterruptedException {
    fixture.run(
        "CREATE TABLE offers PARTITIONED BY HASH (id) AS SELECT i AS id, i % 20 AS class, 'r' || i % 11 AS region FROM generate_series(1, 200000) g(i)");
    FinishedJob job =
        fixture.run(
            "SELECT a.region, %s FROM offers a JOIN offers b USING (class) GROUP BY 1 ORDER BY 1"
                .formatted(result));
    assertThat(mostRows(job)).isLessThan(5_000_000);
    assertThat(job.rows()).hasSize(11);
  }

  @Test
  void aJoinThatIsOnlyExpectedToHaveBillionsOfPairsEarnsNothing() throws InterruptedException {
    fixture.run(
        "CREATE OR REPLACE TABLE weighings PARTITIONED BY HASH (id) AS SELECT i AS id, i % 50 AS pallet, i % 97 AS kg, CASE WHEN i < 50 THEN 'final' ELSE 'trial ' || i END AS note FROM generate_series(0, 999999) g(i)");
    fixture.run(
        "CREATE TABLE crates PARTITIONED BY HASH (barcode) AS SELECT 7 * i AS barcode, i % 50 AS pallet, i AS customer FROM generate_series(0, 99999) g(i)");
    withinBound(TOTALS.formatted("crates", FINAL_ONLY));
    withinBound(TOTALS.formatted("crates", FINAL_ONLY).replace("JOIN", "LEFT JOIN"));
  }

  @Test
  void itsPairsAreCountedEvenIfTheRestOfThePlanHasNoBound() throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, 3 * i AS label, i::text AS code FROM generate_series(1, 300000) i");
    withinBound(
        "SELECT count(*) FROM t a JOIN t d ON d.id = a.id JOIN t c ON a.code::int IN (c.id, c.label) JOIN t b ON a.code::int IN (b.id, b.label)");
  }

  @Test
  void pairsThatCannotBeCountedEarnNothing() throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, 3 * i AS label, i::text AS code FROM generate_series(1, 300000) i");
    withinBound(
        "SELECT count(*) FROM (SELECT DISTINCT code FROM t) a JOIN t c ON a.code::int IN (c.id, c.label) JOIN t b ON a.code::int IN (b.id, b.label)");
  }

  @Test
  void otherRulesEarnNothingEither() throws InterruptedException {
    for (String sql :
        List.of(
            "SELECT count(*) FROM weighings w JOIN parcels p ON w.kg + 0.5 = p.customer OR w.note = p.barcode::text",
            "SELECT kg, pallet % 7, count(*) FROM weighings GROUP BY kg, ROLLUP (pallet % 7)",
            "SELECT count(*) FROM parcels WHERE customer IN (SELECT pallet FROM weighings %s)"
                .formatted(FINAL_ONLY))) {
      withinBound(sql);
    }
  }

  @Test
  void aJobThatAsksForItMayExceedTheBound() throws InterruptedException {
    String sql = TOTALS.formatted("parcels", FINAL_ONLY);
    fixture.settings = OptimizerSettings.DEFAULT.with(TransformationMode.UNBOUNDED);

    assertThat(fixture.run(sql).shuffled()).isGreaterThan(plain(PlannerMode.NAIVE, sql).shuffled());
  }

  @Test
  void aShareOfATotalIsComparedWithThePlainPlansWindow() throws InterruptedException {
    fixture.run(
        "CREATE TABLE loads PARTITIONED BY HASH (code) SORTED BY (code) AS SELECT i AS id, CASE WHEN i % 10 < 6 THEN 7 ELSE i % 5000 END AS lane, i % 97 AS kg, 'x' || i % 3001 AS code FROM generate_series(1, 240000) i");
    fixture.run(
        "CREATE TABLE legs PARTITIONED BY HASH (lane) AS SELECT i AS id, i % 9000 AS lane FROM generate_series(1, 60000) i");

    assertThat(
            withinBound(
                    "SELECT code, sum(share), count(*) FROM (SELECT lane, code, kg * 100.0 / sum(kg) OVER () AS share FROM loads) p JOIN legs USING (lane) GROUP BY code")
                .rows())
        .hasSize(3001);
  }
}
