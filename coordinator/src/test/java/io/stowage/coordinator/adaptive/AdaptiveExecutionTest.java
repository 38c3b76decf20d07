package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.Value;
import io.stowage.optimizer.HotKeySplit;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.protocol.engine.TaskOutcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the runner changes once it has measured, and that no change breaks the byte bound. */
final class AdaptiveExecutionTest {
  @TempDir Path folder;
  private PlanRunnerFixture fixture;

  @BeforeEach
  void load() throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 6, 2);
    fixture.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i % 50000 AS k, i % 10 AS v FROM generate_series(1, 200000) g(i)");
    fixture.run(
        "CREATE TABLE dims PARTITIONED BY HASH (n) AS SELECT i AS n, i % 50000 AS k, i % 200 AS a, i % 200 AS b FROM generate_series(1, 200000) g(i)");
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aBuildSideEstimated200TimesTooSmallIsNotBroadcastAndNoByteIsWasted()
      throws InterruptedException {
    String sql = "SELECT f.v, d.n FROM facts f JOIN dims d ON d.k = f.k WHERE d.a = d.b";
    List<Long> received = Collections.synchronizedList(new ArrayList<>());
    PlanRunnerFixture.FinishedJob naive = fixture.runNaively(sql);
    fixture.interceptor =
        (_, _, send) ->
            send.get()
                .thenApply(
                    outcomes -> {
                      outcomes.forEach(
                          outcome ->
                              received.add(
                                  ((TaskOutcome.Done) outcome)
                                      .report()
                                      .counters()
                                      .shuffledBytes()));
                      return outcomes;
                    });
    PlanRunnerFixture.FinishedJob finished = fixture.run(sql);

    assertThat(exchanges(finished.planned(), ExchangeKind.Broadcast.class))
        .singleElement()
        .satisfies(build -> assertThat(build.estimate().rows()).isBetween(900L, 1100L));
    assertThat(exchanges(finished.executed().plan(), ExchangeKind.Broadcast.class)).isEmpty();
    assertThat(finished.executed().metrics().replans()).isPositive();
    assertThat(received.stream().mapToLong(Long::longValue).sum())
        .isEqualTo(finished.shuffled())
        .isEqualTo(naive.shuffled());
    assertThat(finished.rows()).hasSize(800_000);
  }

  @Test
  void aBuildSideThatTurnsOutSmallIsBroadcast() throws InterruptedException {
    PlanRunnerFixture.FinishedJob finished =
        agreesWithNaive(
            "SELECT f.v, d.n FROM facts f JOIN dims d ON d.k = f.k WHERE d.n + d.a < 30");

    assertThat(exchanges(finished.planned(), ExchangeKind.Broadcast.class)).isEmpty();
    assertThat(exchanges(finished.executed().plan(), ExchangeKind.Broadcast.class)).hasSize(1);
    assertThat(finished.shuffled()).isLessThan(3000);
  }

  @Test
  void aFilteredProbeSideIsCountedOnlyUntilItCoversTheBroadcast() throws InterruptedException {
    List<PhysicalOperator> stages = Collections.synchronizedList(new ArrayList<>());
    fixture.interceptor =
        (stage, _, send) -> {
          stage.plan().nodes().forEach(node -> stages.add(node.operator()));
          return send.get();
        };
    PlanRunnerFixture.FinishedJob finished =
        agreesWithNaive(
            "SELECT sum(f.v + d.n) FROM facts f JOIN dims d ON d.k = f.k WHERE f.v > 2 AND d.n < 20");

    assertThat(stages).hasAtLeastOneElementOfType(PartialLimit.class);
    assertThat(exchanges(finished.executed().plan(), ExchangeKind.Broadcast.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PARTITIONED BY HASH (k)", "UNPARTITIONED PARTITIONS 1"})
  @Timeout(300)
  void aRunningStageIsStoppedOnceItsRowsCanOnlyMeetAnEmptyInput(String layout)
      throws InterruptedException {
    fixture.run(
        "CREATE TABLE t %s AS SELECT i AS n, -i AS k FROM generate_series(1, 1000) i"
            .formatted(layout));
    assertThat(
            fixture
                .run(
                    "SELECT count(*) FROM (SELECT n FROM t WHERE md5(n::text) < '0') e JOIN (SELECT DISTINCT (a.n * b.n + c.n * d.n) % 1000 AS n FROM t a, t b, t c, t d) x USING (n)")
                .rows())
        .containsExactly("0");
  }

  /** Each query has a part of a trillion rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT n FROM t WHERE md5(n::text) < '0') e JOIN huge x USING (n) JOIN huge y USING (n)",
        "(SELECT n FROM t WHERE md5(n::text) < '0') e LEFT JOIN huge x USING (n)",
        "t JOIN huge x ON t.nothing = x.n::numeric JOIN huge y ON x.n = y.n",
        "(SELECT a.n FROM t a JOIN t b ON a.k = b.k AND md5((a.n + b.n)::text) < '0') e LEFT JOIN huge x USING (n)"
      })
  @Timeout(300)
  void nothingIsComputedForAJoinThatCanHaveNoRows(String joins) throws InterruptedException {
    fixture.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS n, -i AS k, NULL::int AS nothing FROM generate_series(1, 1000) i");
    assertThat(
            fixture
                .run(
                    "WITH huge AS (SELECT DISTINCT (a.n * b.n + c.n * d.n) % 1000 AS n FROM t a, t b, t c, t d) SELECT count(x.n) FROM "
                        + joins)
                .rows())
        .containsExactly("0");
  }

  @Test
  void aSharedSubplanRunsIfOneOfItsReadersNeedsIt() throws InterruptedException {
    assertThat(
            agreesWithNaive(
                    "WITH s AS MATERIALIZED (SELECT a, count(*) AS c FROM (SELECT DISTINCT k, a FROM dims) d GROUP BY a) SELECT count(s.c) FROM (SELECT DISTINCT k FROM facts WHERE v * v < 0) e LEFT JOIN s ON e.k = s.a UNION ALL SELECT 400 / count(*) FROM s")
                .rows())
        .containsExactlyInAnyOrder("0", "2");
  }

  /** Testing every pair would take hours. Ten texts at a time differ only after their prefixes. */
  @Test
  @Timeout(300)
  void aJoinSearchesComputedBoundsThatAreTooLongToKeep() throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT repeat(md5((i / 10)::text), 12) || i % 10 AS x FROM generate_series(0, 59999) i");
    assertThat(
            fixture
                .run(
                    "SELECT count(*) FROM t a JOIN t b ON lower(a.x) > lower(b.x) AND lower(a.x) < left(b.x, 384) || '~'")
                .rows())
        .containsExactly("270000");
  }

  /** Testing every pair would take hours. */
  @ParameterizedTest
  @ValueSource(
      strings = {"s.a = b.a AND s.b = b.b AND s.c = b.c", "s.code IS NOT DISTINCT FROM b.code"})
  @Timeout(300)
  void aJoinOnOrSearchesCompoundKeysAndThoseThatMatchNull(String key) throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i % 2 AS a, i / 2 % 2 AS b, i / 4 AS c, nullif(i, 7) AS code, 3 * i AS label, 5 * i AS ticket FROM generate_series(1::bigint, 500000) i");
    fixture.settings = fixture.settings.with(TransformationMode.OFF);
    assertThat(
            fixture.run("SELECT count(*) FROM t s JOIN t b ON s.label = b.ticket OR " + key).rows())
        .containsExactly("600000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN t b ON s.label = b.ticket OR s.id = b.id::integer",
        "JOIN t b ON s.label = b.ticket OR s.doc = b.doc",
        "JOIN t b ON s.label = b.ticket OR s.uid = b.digest::uuid",
        "JOIN t b ON s.label = b.ticket OR s.uid = b.uid AND s.doc IS NOT DISTINCT FROM b.doc",
        "JOIN t b ON s.odd = b.odd AND s.id <> -b.id AND (s.label = b.ticket OR s.doc = b.doc)",
        "JOIN t b ON s.label = b.ticket OR b.odd AND s.id = b.ref::int OR NOT b.odd AND s.id = b.id",
        "LEFT JOIN t b ON s.label = b.ticket OR s.odd AND s.ref::int = b.id OR NOT s.odd AND s.id = b.id",
        "JOIN t b ON s.label = b.ticket OR s.doc = b.doc JOIN t c ON c.id = -b.id OR c.id = b.id::int",
        "LEFT JOIN t b ON s.ref <> 'none' AND (s.ref::int = b.id OR 3 * s.ref::int = b.ticket) LEFT JOIN t c ON NOT s.odd AND (s.id = c.id OR s.label = c.ticket)",
        "JOIN t b ON s.id = -b.id OR s.id > 0 AND s.label IN (b.label, b.ticket)",
        ", t b, t c WHERE c.id = b.id AND (s.label = b.ticket OR s.id = b.id::int)"
      })
  @Timeout(300)
  void aJoinSearchesKeysThatCanFail(String join) throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, i % 2 = 1 AS odd, CASE WHEN i % 2 = 1 THEN i::text ELSE 'none' END AS ref, to_jsonb(i) AS doc, md5(i::text) AS digest, md5(i::text)::uuid AS uid, 3 * i AS label, 5 * i AS ticket FROM generate_series(1::bigint, 500000) i");
    PlanRunnerFixture.FinishedJob job = fixture.run("SELECT count(*) FROM t s " + join);
    assertThat(job.rows()).containsExactly("600000");
    assertThat(job.executed().measured().values()).allMatch(size -> size.rows() < 10_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t a, t b, t c WHERE a.id IN (b.id, b.label) AND a.id IN (c.id, c.label)",
        "t a, t b, t c WHERE a.code::int IN (b.id, b.label) AND a.code::int IN (c.id, c.label)",
        "t b, t c, t a WHERE a.code::int IN (b.id, b.label) AND a.code::int IN (c.id, c.label)",
        "t a, t b, t c, t d WHERE a.code::int IN (c.id, c.label) AND a.code::int IN (b.id, b.label) AND d.id = a.id"
      })
  @Timeout(300)
  void eachOfSeveralJoinsSearchesAnOrThatCanFail(String joins) throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, 3 * i AS label, i::text AS code FROM generate_series(1, 300000) i");
    PlanRunnerFixture.FinishedJob job = fixture.run("SELECT count(*) FROM " + joins);
    assertThat(job.rows()).containsExactly("600000");
    assertThat(job.executed().measured().values()).allMatch(size -> size.rows() < 10_000_000);
  }

  @Test
  void aJoinStillGuardsSeveralOrsThatCanFail() throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, 3 * i AS label, CASE WHEN i = 30 THEN 'none' ELSE i::text END AS code FROM generate_series(1, 30) i");
    String sql =
        "SELECT count(*) FROM t a, t b, t c, t d WHERE a.code::int IN (b.id, b.label) AND a.code::int IN (c.id, c.label) AND d.id = a.id + %d";
    assertThat(fixture.run(sql.formatted(1)).rows()).containsExactly("56");
    assertThatThrownBy(() -> fixture.run(sql.formatted(0))).hasMessageContaining("none");
  }

  @Test
  void aSearchedKeyFailsOnlyForPairsThatReachIt() throws InterruptedException {
    fixture.run(
        "CREATE TABLE t AS SELECT i AS id, CASE WHEN i = 999 THEN 'none' ELSE i::text END AS ref FROM generate_series(1, 999) i");
    String sql = "SELECT count(*) FROM t s JOIN t b ON %s (s.id = -b.id OR s.id = b.ref::int + 1)";
    assertThat(fixture.run(sql.formatted("s.id > b.id AND")).rows()).containsExactly("998");
    assertThatThrownBy(() -> fixture.run(sql.formatted(""))).hasMessageContaining("none");
  }

  @Test
  void aProbeSideThatTurnsOutEmptyPaysForNoBroadcast() throws InterruptedException {
    PlanRunnerFixture.FinishedJob finished =
        agreesWithNaive(
            "SELECT f.id, d.n FROM facts f LEFT JOIN (SELECT * FROM dims WHERE n < 1000) d ON d.k = f.k WHERE f.v * f.v < 0");

    assertThat(exchanges(finished.planned(), ExchangeKind.Broadcast.class)).hasSize(1);
    assertThat(exchanges(finished.executed().plan(), ExchangeKind.Broadcast.class)).isEmpty();
  }

  @Test
  void theWidthOfAnExchangeFollowsItsMeasuredBytes() throws InterruptedException {
    fixture.settings = OptimizerSettings.DEFAULT.with(new ExchangeWidthPolicy(1 << 16, 1));
    PlanRunnerFixture.FinishedJob finished =
        agreesWithNaive(
            "SELECT k, rank() OVER (PARTITION BY k ORDER BY id) FROM facts WHERE sqrt(id) < 4");

    assertThat(width(finished.planned())).isEqualTo(12);
    assertThat(width(finished.executed().plan())).isEqualTo(1);
  }

  @Test
  void rowsOfAHotKeyStayWhereTheyAre() throws InterruptedException {
    fixture.run(
        "CREATE TABLE skewed PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i % 2 = 0 THEN 7 ELSE i % 50000 END AS k FROM generate_series(1, 200000) g(i)");
    fixture.limits =
        new AdaptiveThresholds(
            1000,
            fixture.limits.replicatedBytes(),
            fixture.limits.workerMemory(),
            fixture.limits.maxExchangePeers(),
            fixture.limits.replanning());
    String sql = "SELECT s.id, d.n FROM skewed s JOIN dims d ON d.k = s.k";
    PlanRunnerFixture.FinishedJob finished = agreesWithNaive(sql);

    assertThat(finished.shuffled())
        .as("all but the hot quarter of the rows")
        .isLessThan(fixture.runNaively(sql).shuffled() * 76 / 100);
    assertThat(finished.executed().plan().nodes().filter(HotKeySplit::isHalf)).hasSize(4);
  }

  @Test
  void rowsOfAHotKeyThatASecondLayoutOmitsStayWhereTheyAre() throws InterruptedException {
    fixture.run(
        "CREATE TABLE skewed PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i % 5 > 0 THEN 7 ELSE i % 50000 END AS k FROM generate_series(1, 200000) g(i)");
    fixture.run("CREATE TABLE by_k PARTITIONED BY HASH (k) AS SELECT * FROM skewed WHERE k <> 7");
    fixture.run(
        "CREATE TABLE partners PARTITIONED BY HASH (k) AS SELECT i AS k, -i AS n FROM generate_series(1, 200000) g(i)");
    fixture.useAsSecondLayout("skewed", "by_k", List.of(new Value.Whole(7)));
    fixture.limits =
        new AdaptiveThresholds(
            1000,
            fixture.limits.replicatedBytes(),
            fixture.limits.workerMemory(),
            fixture.limits.maxExchangePeers(),
            fixture.limits.replanning());
    PlanRunnerFixture.FinishedJob finished =
        agreesWithNaive("SELECT s.id, p.n FROM skewed s JOIN partners p ON p.k = s.k");

    assertThat(PlanPrinter.tree(finished.planned())).contains("keys omitted by by_k");
    assertThat(finished.shuffled())
        .as(PlanPrinter.tree(finished.executed().plan()))
        .isLessThan(1000);
  }

  @Test
  void aHotGroupIsAggregatedInAllTasksEvenWhereTheOthersAreTooSmallForThat()
      throws InterruptedException {
    fixture.run(
        "CREATE TABLE skewed PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i % 3 = 0 THEN 7 ELSE i END AS k, i % 9001 AS v FROM generate_series(1, 200000) g(i)");
    fixture.limits =
        new AdaptiveThresholds(
            1000,
            fixture.limits.replicatedBytes(),
            fixture.limits.workerMemory(),
            fixture.limits.maxExchangePeers(),
            fixture.limits.replanning());
    PlanRunnerFixture.FinishedJob plain =
        agreesWithNaive("SELECT k, min(v), max(v), count(*) FROM skewed GROUP BY k");
    PlanRunnerFixture.FinishedJob distinct =
        agreesWithNaive("SELECT k, count(DISTINCT v) FROM skewed GROUP BY k");

    assertThat(plain.shuffled())
        .as("all but the hot third of the rows")
        .isLessThan(plain.executed().metrics().naiveBytes() * 68 / 100);
    assertThat(distinct.executed().plan().nodes().filter(HotKeySplit::isHalf)).hasSize(2);
  }

  @Test
  void onlyThePartitionWithNoCommonHolderIsReadRemotely() throws InterruptedException {
    String sql = "SELECT f.v, d.a FROM facts f JOIN dims d ON d.n = f.id";
    assertThat(fixture.run(sql).shuffled()).isZero();
    for (String table : List.of("facts", "dims")) {
      int keep = table.equals("facts") ? 0 : 1;
      fixture.changeFiles(
          table,
          file ->
              file.interval().from().isEmpty()
                  ? file.heldBy(List.of(file.holders().stream().sorted().toList().get(keep)))
                  : file);
    }
    PlanRunnerFixture.FinishedJob finished = agreesWithNaive(sql);

    assertThat(exchanges(finished.executed().plan(), ExchangeKind.Align.class)).hasSize(1);
    assertThat(finished.shuffled()).isBetween(1L, finished.executed().metrics().naiveBytes() / 20);
  }

  @Test
  void aReplicatedTableThatSomeWorkersLackIsAnOrdinaryInput() throws InterruptedException {
    fixture.run("CREATE TABLE digits REPLICATED AS SELECT i AS v FROM generate_series(0, 4) g(i)");
    String sql = "SELECT f.id FROM facts f JOIN digits d ON d.v = f.v";
    assertThat(fixture.run(sql).shuffled()).isZero();
    fixture.changeFiles("digits", file -> file.heldBy(file.holders().subList(0, 1)));

    assertThat(exchanges(agreesWithNaive(sql).executed().plan(), ExchangeKind.Broadcast.class))
        .hasSize(1);
  }

  @Test
  void aTableTooLargeToReplicateIsRefusedBeforeItMoves() {
    fixture.limits =
        new AdaptiveThresholds(
            fixture.limits.hotKeyRows(),
            1000,
            fixture.limits.workerMemory(),
            fixture.limits.maxExchangePeers(),
            fixture.limits.replanning());

    assertThatThrownBy(() -> fixture.run("CREATE TABLE t REPLICATED AS SELECT * FROM facts"))
        .hasMessageContaining("may be replicated");
  }

  @Test
  void rangeBoundsAreTakenFromASample() throws InterruptedException {
    fixture.run("CREATE TABLE t PARTITIONED BY RANGE (k) PARTITIONS 5 AS SELECT k FROM facts");

    assertThat(Objects.requireNonNull(fixture.manifests.get("t")).files())
        .hasSize(5)
        .allSatisfy(file -> assertThat(file.rows()).isBetween(30_000L, 50_000L));
  }

  private PlanRunnerFixture.FinishedJob agreesWithNaive(String sql) throws InterruptedException {
    PlanRunnerFixture.FinishedJob finished = fixture.run(sql);
    PlanRunnerFixture.FinishedJob naive = fixture.runNaively(sql);
    assertThat(finished.rows().stream().sorted().toList())
        .isEqualTo(naive.rows().stream().sorted().toList());
    assertThat(finished.shuffled()).isLessThanOrEqualTo(finished.executed().metrics().naiveBytes());
    assertThat(finished.executed().metrics().naiveBytes()).isLessThanOrEqualTo(naive.shuffled());
    return finished;
  }

  private static Stream<PhysicalPlan> exchanges(JobPlan plan, Class<? extends ExchangeKind> kind) {
    return plan.nodes()
        .filter(
            node ->
                node.operator() instanceof Exchange(ExchangeKind movement)
                    && kind.isInstance(movement));
  }

  private static int width(JobPlan plan) {
    return ((Distribution.Partitioned)
            exchanges(plan, ExchangeKind.Repartition.class)
                .findFirst()
                .orElseThrow()
                .distribution())
        .scheme()
        .partitions();
  }
}
