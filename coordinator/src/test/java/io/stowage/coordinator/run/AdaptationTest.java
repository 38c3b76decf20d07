package io.stowage.coordinator.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.HotKeys;
import io.stowage.optimizer.Settings;
import io.stowage.optimizer.cost.Widths;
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
import org.junit.jupiter.api.io.TempDir;

/** What the runner changes once it has measured, and that no change breaks the byte bound. */
final class AdaptationTest {
  @TempDir Path folder;
  private Rig rig;

  @BeforeEach
  void load() throws InterruptedException {
    rig = new Rig(folder, 6, 2);
    rig.run(
        "CREATE TABLE facts PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i % 50000 AS k, i % 10 AS v FROM generate_series(1, 200000) g(i)");
    rig.run(
        "CREATE TABLE dims PARTITIONED BY HASH (n) AS SELECT i AS n, i % 50000 AS k, i % 200 AS a, i % 200 AS b FROM generate_series(1, 200000) g(i)");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aBuildSideEstimated200TimesTooSmallIsNotBroadcastAndNoByteIsWasted()
      throws InterruptedException {
    String sql = "SELECT f.v, d.n FROM facts f JOIN dims d ON d.k = f.k WHERE d.a = d.b";
    List<Long> received = Collections.synchronizedList(new ArrayList<>());
    Rig.Ran naive = rig.runNaively(sql);
    rig.interceptor =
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
    Rig.Ran ran = rig.run(sql);

    assertThat(exchanges(ran.planned(), Movement.Broadcast.class))
        .singleElement()
        .satisfies(build -> assertThat(build.estimate().rows()).isBetween(900L, 1100L));
    assertThat(exchanges(ran.run().plan(), Movement.Broadcast.class)).isEmpty();
    assertThat(ran.run().figures().replans()).isPositive();
    assertThat(received.stream().mapToLong(Long::longValue).sum())
        .isEqualTo(ran.shuffled())
        .isEqualTo(naive.shuffled());
    assertThat(ran.rows()).hasSize(800_000);
  }

  @Test
  void aBuildSideThatTurnsOutSmallIsBroadcast() throws InterruptedException {
    Rig.Ran ran =
        agreesWithNaive(
            "SELECT f.v, d.n FROM facts f JOIN dims d ON d.k = f.k WHERE d.n + d.a < 30");

    assertThat(exchanges(ran.planned(), Movement.Broadcast.class)).isEmpty();
    assertThat(exchanges(ran.run().plan(), Movement.Broadcast.class)).hasSize(1);
    assertThat(ran.shuffled()).isLessThan(3000);
  }

  @Test
  void aFilteredProbeSideIsCountedOnlyUntilItCoversTheBroadcast() throws InterruptedException {
    List<PhysicalOperator> stages = Collections.synchronizedList(new ArrayList<>());
    rig.interceptor =
        (stage, _, send) -> {
          stages.add(stage.plan().operator());
          return send.get();
        };
    Rig.Ran ran =
        agreesWithNaive(
            "SELECT sum(f.v + d.n) FROM facts f JOIN dims d ON d.k = f.k WHERE f.v > 2 AND d.n < 20");

    assertThat(stages).hasAtLeastOneElementOfType(PartialLimit.class);
    assertThat(exchanges(ran.run().plan(), Movement.Broadcast.class)).hasSize(1);
  }

  @Test
  void aProbeSideThatTurnsOutEmptyPaysForNoBroadcast() throws InterruptedException {
    Rig.Ran ran =
        agreesWithNaive(
            "SELECT f.id, d.n FROM facts f LEFT JOIN (SELECT * FROM dims WHERE n < 1000) d ON d.k = f.k WHERE f.v * f.v < 0");

    assertThat(exchanges(ran.planned(), Movement.Broadcast.class)).hasSize(1);
    assertThat(exchanges(ran.run().plan(), Movement.Broadcast.class)).isEmpty();
  }

  @Test
  void theWidthOfAnExchangeFollowsItsMeasuredBytes() throws InterruptedException {
    rig.settings = Settings.DEFAULT.with(new Widths(1 << 16, 1));
    Rig.Ran ran =
        agreesWithNaive(
            "SELECT k, rank() OVER (PARTITION BY k ORDER BY id) FROM facts WHERE sqrt(id) < 4");

    assertThat(width(ran.planned())).isEqualTo(12);
    assertThat(width(ran.run().plan())).isEqualTo(1);
  }

  @Test
  void rowsOfAHotKeyStayWhereTheyAre() throws InterruptedException {
    rig.run(
        "CREATE TABLE skewed PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i % 2 = 0 THEN 7 ELSE i % 50000 END AS k FROM generate_series(1, 200000) g(i)");
    rig.limits =
        new Limits(
            1000,
            rig.limits.replicatedBytes(),
            rig.limits.workerMemory(),
            rig.limits.fan(),
            rig.limits.replanning());
    String sql = "SELECT s.id, d.n FROM skewed s JOIN dims d ON d.k = s.k";
    Rig.Ran ran = agreesWithNaive(sql);

    assertThat(ran.shuffled())
        .as("all but the hot quarter of the rows")
        .isLessThan(rig.runNaively(sql).shuffled() * 76 / 100);
    assertThat(ran.run().plan().nodes().filter(HotKeys::isHalf)).hasSize(4);
  }

  @Test
  void aHotGroupIsAggregatedInAllTasksEvenWhereTheOthersAreTooSmallForThat()
      throws InterruptedException {
    rig.run(
        "CREATE TABLE skewed PARTITIONED BY HASH (id) AS SELECT i AS id, CASE WHEN i % 3 = 0 THEN 7 ELSE i END AS k, i % 9001 AS v FROM generate_series(1, 200000) g(i)");
    rig.limits =
        new Limits(
            1000,
            rig.limits.replicatedBytes(),
            rig.limits.workerMemory(),
            rig.limits.fan(),
            rig.limits.replanning());
    Rig.Ran plain = agreesWithNaive("SELECT k, min(v), max(v), count(*) FROM skewed GROUP BY k");
    Rig.Ran distinct = agreesWithNaive("SELECT k, count(DISTINCT v) FROM skewed GROUP BY k");

    assertThat(plain.shuffled())
        .as("all but the hot third of the rows")
        .isLessThan(plain.run().figures().naiveBytes() * 68 / 100);
    assertThat(distinct.run().plan().nodes().filter(HotKeys::isHalf)).hasSize(2);
  }

  @Test
  void onlyThePartitionWithNoCommonHolderIsReadRemotely() throws InterruptedException {
    String sql = "SELECT f.v, d.a FROM facts f JOIN dims d ON d.n = f.id";
    assertThat(rig.run(sql).shuffled()).isZero();
    for (String table : List.of("facts", "dims")) {
      int keep = table.equals("facts") ? 0 : 1;
      rig.changeFiles(
          table,
          file ->
              file.interval().from().isEmpty()
                  ? file.heldBy(List.of(file.holders().stream().sorted().toList().get(keep)))
                  : file);
    }
    Rig.Ran ran = agreesWithNaive(sql);

    assertThat(exchanges(ran.run().plan(), Movement.Align.class)).hasSize(1);
    assertThat(ran.shuffled()).isBetween(1L, ran.run().figures().naiveBytes() / 20);
  }

  @Test
  void aReplicatedTableThatSomeWorkersLackIsAnOrdinaryInput() throws InterruptedException {
    rig.run("CREATE TABLE digits REPLICATED AS SELECT i AS v FROM generate_series(0, 4) g(i)");
    String sql = "SELECT f.id FROM facts f JOIN digits d ON d.v = f.v";
    assertThat(rig.run(sql).shuffled()).isZero();
    rig.changeFiles("digits", file -> file.heldBy(file.holders().subList(0, 1)));

    assertThat(exchanges(agreesWithNaive(sql).run().plan(), Movement.Broadcast.class)).hasSize(1);
  }

  @Test
  void aTableTooLargeToReplicateIsRefusedBeforeItMoves() {
    rig.limits =
        new Limits(
            rig.limits.hotKeyRows(),
            1000,
            rig.limits.workerMemory(),
            rig.limits.fan(),
            rig.limits.replanning());

    assertThatThrownBy(() -> rig.run("CREATE TABLE t REPLICATED AS SELECT * FROM facts"))
        .hasMessageContaining("may be replicated");
  }

  @Test
  void rangeBoundsAreTakenFromASample() throws InterruptedException {
    rig.run("CREATE TABLE t PARTITIONED BY RANGE (k) PARTITIONS 5 AS SELECT k FROM facts");

    assertThat(Objects.requireNonNull(rig.manifests.get("t")).files())
        .hasSize(5)
        .allSatisfy(file -> assertThat(file.rows()).isBetween(30_000L, 50_000L));
  }

  private Rig.Ran agreesWithNaive(String sql) throws InterruptedException {
    Rig.Ran ran = rig.run(sql);
    Rig.Ran naive = rig.runNaively(sql);
    assertThat(ran.rows().stream().sorted().toList())
        .isEqualTo(naive.rows().stream().sorted().toList());
    assertThat(ran.shuffled()).isLessThanOrEqualTo(ran.run().figures().naiveBytes());
    assertThat(ran.run().figures().naiveBytes()).isLessThanOrEqualTo(naive.shuffled());
    return ran;
  }

  private static Stream<PhysicalPlan> exchanges(JobPlan plan, Class<? extends Movement> kind) {
    return plan.nodes()
        .filter(
            node ->
                node.operator() instanceof Exchange(Movement movement)
                    && kind.isInstance(movement));
  }

  private static int width(JobPlan plan) {
    return ((Distribution.Partitioned)
            exchanges(plan, Movement.Repartition.class).findFirst().orElseThrow().distribution())
        .scheme()
        .partitions();
  }
}
