package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.adaptive.PlanRunnerFixture.FinishedJob;
import io.stowage.model.plan.Exchange;
import io.stowage.optimizer.transform.TransformationMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large input is filtered by its partner's keys before it moves, within the byte bound. */
class KeysFirstTest {
  private static final String RELABELLED =
      """
      SELECT p.id FROM claims k JOIN parcels p USING (id)
      WHERE %s AND EXISTS (SELECT FROM parcels q WHERE q.barcode = p.barcode AND q.id <> p.id)""";

  private PlanRunnerFixture fixture;

  @BeforeEach
  void start(@TempDir Path folder) {
    fixture = new PlanRunnerFixture(folder, 3, 1);
  }

  @AfterEach
  void close() {
    fixture.close();
  }

  private void createParcels() throws InterruptedException {
    fixture.run(
        "CREATE TABLE parcels PARTITIONED BY HASH (id) AS SELECT i AS id, 'b' || i % 59000 AS barcode FROM generate_series(1, 60000) g(i)");
    fixture.run(
        "CREATE TABLE claims PARTITIONED BY HASH (id) AS SELECT 10 * i AS id, i % 100 AS reason, 'lost ' || i AS note FROM generate_series(1, 6000) g(i)");
  }

  private static boolean sentKeys(FinishedJob job) {
    return job.executed()
        .plan()
        .nodes()
        .filter(node -> node.operator() instanceof Exchange)
        .anyMatch(node -> node.columns().stream().anyMatch(it -> it.name().equals("partner_key")));
  }

  @Test
  void fewRowsDoNotMakeATableMove() throws InterruptedException {
    createParcels();
    FinishedJob job = fixture.runWithinBound(RELABELLED.formatted("reason = 7"));

    assertThat(job.rows()).hasSize(2);
    assertThat(sentKeys(job)).isTrue();
    assertThat(job.shuffled()).isLessThan(10_000);
  }

  @Test
  void norDoTheyIfTheyWereExpectedToBeMany() throws InterruptedException {
    createParcels();
    FinishedJob job =
        fixture.runWithinBound(
            RELABELLED.formatted("length(note) <> 9 AND note NOT LIKE '%lost ___%'"));

    assertThat(job.rows()).hasSize(99);
    assertThat(sentKeys(job)).isTrue();
    assertThat(job.shuffled()).isLessThan(20_000);
  }

  @Test
  void manyKeysAreNotSent() throws InterruptedException {
    createParcels();

    assertThat(sentKeys(fixture.runWithinBound(RELABELLED.formatted("reason >= 0")))).isFalse();
  }

  @Test
  void aPartnerOfWhichOnlyAPartMovesIsNotRunAlone() throws InterruptedException {
    createParcels();
    fixture.run(
        "CREATE TABLE scans PARTITIONED BY HASH (n) AS SELECT i AS n, i * 7 % 60000 AS id FROM generate_series(1, 60000) g(i)");
    fixture.settings = PlanRunnerFixture.SPREADING.with(TransformationMode.ALWAYS);
    String sql =
        "SELECT n FROM (SELECT id FROM claims UNION ALL SELECT id FROM scans WHERE n < 9) few LEFT JOIN scans USING (id)";

    assertThat(fixture.run(sql).rows()).hasSameSizeAs(fixture.runNaively(sql).rows());
  }

  /** Each job joins two tables in place, which pays for the filters that are forced on it. */
  @Test
  void randomJoinsKeepTheirRowsAndTheBound() throws InterruptedException {
    for (String table : List.of("a", "b", "c")) {
      fixture.run(
          "CREATE TABLE %s PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, nullif(i * %d %% 211, 3) AS k, nullif(i %% 7, 0)::text AS t, i %% 9 / 2.0 AS n FROM generate_series(1, 600) g(i)"
              .formatted(table, (int) table.charAt(0)));
    }
    int jobs = Integer.getInteger("jobs", 60);
    int filtered = 0;
    for (int seed : IntStream.range(0, jobs).toArray()) {
      String sql = randomJoin(new Random(seed));
      fixture.settings = PlanRunnerFixture.SPREADING.with(TransformationMode.ALWAYS);
      FinishedJob naive = fixture.runNaively(sql);
      FinishedJob job = fixture.run(sql);

      assertThat(job.rows().stream().sorted().toList())
          .as(sql)
          .isEqualTo(naive.rows().stream().sorted().toList());
      assertThat(job.executed().metrics().naiveBytes())
          .as(sql)
          .isBetween(job.shuffled(), naive.shuffled());
      filtered += sentKeys(job) ? 1 : 0;
    }
    assertThat(filtered).isGreaterThan(jobs / 6);
  }

  private static String randomJoin(Random random) {
    String few =
        "(SELECT id, a.k, b.t, a.n FROM a %s JOIN b USING (id) WHERE a.id %% %d = 1 %s) x"
            .formatted(
                oneOf(random, "", "LEFT", "FULL"),
                2 + random.nextInt(90),
                oneOf(random, "", "", "ORDER BY 1 LIMIT 9", "OR b.id < 3"));
    String many =
        oneOf(
            random,
            "c y",
            "(SELECT * FROM c WHERE id % 3 > 0) y",
            "(SELECT id, b.k, c.t, c.n FROM b JOIN c USING (id)) y",
            "(SELECT * FROM b UNION ALL SELECT * FROM c) y",
            "(SELECT min(id) AS id, k, t, n FROM c GROUP BY k, t, n) y");
    String on =
        oneOf(
                random,
                "x.k = y.k",
                "x.id = y.k",
                "x.k IS NOT DISTINCT FROM y.k",
                "x.k = y.k AND x.t IS NOT DISTINCT FROM y.t",
                "x.k = y.k AND x.k = y.id",
                "x.t = y.t AND x.n = y.n")
            + oneOf(random, "", " AND x.id <> y.id");
    return switch (random.nextInt(4)) {
      case 0, 1 ->
          "SELECT x.id, y.id FROM %s %s JOIN %s ON %s"
              .formatted(few, oneOf(random, "", "LEFT", "LEFT", "RIGHT", "FULL"), many, on);
      case 2 ->
          "SELECT id FROM %s WHERE %s EXISTS (SELECT FROM %s WHERE %s)"
              .formatted(few, oneOf(random, "", "NOT"), many, on);
      default ->
          "SELECT id FROM %s WHERE k %s IN (SELECT k FROM %s WHERE y.id > %d)"
              .formatted(few, oneOf(random, "", "NOT"), many, random.nextInt(600));
    };
  }

  private static String oneOf(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
