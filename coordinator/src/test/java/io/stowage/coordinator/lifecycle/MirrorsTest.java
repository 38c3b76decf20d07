package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.maintenance.MirrorKeeper;
import io.stowage.coordinator.repair.HistoryTrimmer;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A busy group gets the workers that its load needs, and a steady load then copies nothing more.
 */
class MirrorsTest extends InMemoryClusterTestBase {
  private static final String BY_KEY = "PARTITIONED BY HASH (k) SORTED BY (k)";
  private static final String JOIN =
      "SET broadcast = off; SELECT count(*), sum(x.v + y.v) FROM %s x JOIN %s y USING (k)";
  private static final String JOINED = "2000|18000";
  private static final Duration TICK = Duration.ofSeconds(5);

  private Duration now = Duration.ZERO;
  private WorkloadProfileUpdater history;
  private MirrorKeeper keeper;
  private ToLongFunction<WorkerId> spareBytes = _ -> 1L << 30;

  @Override
  int workers() {
    return 80;
  }

  @BeforeEach
  void loadAndRead() {
    history = new WorkloadProfileUpdater(cluster.first());
    keeper =
        new MirrorKeeper(
            cluster.first(),
            cluster.first().view,
            history,
            it -> spareBytes.applyAsLong(it),
            () -> now);
    loadAndRead(client, "a", "b");
    runFor(TICK, 0, 0);
  }

  private static void loadAndRead(SessionTestClient owner, String... tables) {
    for (String table : tables) {
      owner.run(
          "CREATE TABLE %s %s AS SELECT k, k %% 10 AS v FROM generate_series(1, 2000) g(k)"
              .formatted(table, BY_KEY));
      owner.run("GRANT SELECT ON %s TO PUBLIC".formatted(table));
    }
    for (int read = 0; read < TableUse.OFTEN; read++) {
      owner.run(JOIN.formatted(tables[0], tables[1]));
    }
  }

  private ColocationGroup groupOf(String table) {
    return cluster.manifest(table).table().layout().slices().orElseThrow().group();
  }

  private List<Integer> mirrors() {
    return cluster.catalog().topology().mirrorsOf(groupOf("a")).shifts();
  }

  private Set<WorkerId> holdersOf(String table) {
    return cluster.manifest(table).files().stream()
        .flatMap(file -> file.holders().stream())
        .collect(Collectors.toSet());
  }

  private Set<WorkerId> homeOf(String table) {
    return cluster.catalog().topology().placement().homesOf(groupOf(table)).stream()
        .flatMap(copyset -> copyset.members().stream())
        .collect(Collectors.toSet());
  }

  private List<ReplicaRepairList.FileRepair> repairs() {
    return cluster.catalog().call(new CatalogQuery.FindRepairs(CatalogQuery.MAX_PAGE)).repairs();
  }

  private void addLoad(String table, double cores, double jobsAtOnce) {
    var counters = TaskCounters.ofUsage(Math.round(cores * TICK.toMillis() * 1000), 0);
    long runningMs = Math.round(jobsAtOnce * TICK.toMillis());
    history
        .groupLoads()
        .add(
            new JobMetrics(
                0,
                0,
                runningMs,
                counters,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                Optional.empty(),
                Optional.empty(),
                groupOf(table).id()));
  }

  private void runFor(Duration time, double cores, double jobsAtOnce) {
    for (long tick = 0; tick < time.dividedBy(TICK); tick++) {
      addLoad("a", cores, jobsAtOnce);
      now = now.plus(TICK);
      var _ = keeper.step();
    }
    cluster.repair();
  }

  private void rest(Duration time) {
    for (long hour = 0; hour < time.toHours(); hour++) {
      now = now.plusHours(1);
      runFor(TICK, 0, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.6, 6, 0", "0.9, 6, 1", "3, 6, 2", "3, 1, 0"})
  void aLoadThatComesEachNightGetsItsMirrorsInItsFirstMinute(
      double cores, double jobsAtOnce, int wanted) {
    runFor(Duration.ofSeconds(40), cores, jobsAtOnce);
    assertThat(mirrors()).hasSize(wanted);
    assertThat(holdersOf("b")).hasSizeGreaterThanOrEqualTo(11 * (1 + wanted));
    long version = cluster.catalog().topology().version();

    for (int night = 0; night < 3; night++) {
      runFor(Duration.ofMinutes(3), cores, jobsAtOnce);
      rest(Duration.ofHours(24));
    }
    assertThat(cluster.catalog().topology().version()).isEqualTo(version);
    assertThat(repairs()).isEmpty();

    rest(Duration.ofDays(2));
    assertThat(mirrors()).isEmpty();
    assertThat(repairs())
        .allMatch(
            repair -> repair.surplus().size() == repair.file().holders().size() - Copyset.COPIES);
    assertThat(repairs()).hasSize(wanted == 0 ? 0 : 8);
  }

  @Test
  void eachUsersOutputsStayOnOneMirrorAndAllOfThemJoin() {
    runFor(Duration.ofMinutes(1), 3, 6);
    Map<Set<WorkerId>, String> byPlace = new HashMap<>();
    for (int i = 0; i < 12; i++) {
      cluster.first().connect("bob").run("CREATE USER u" + i);
      SessionTestClient user = cluster.first().connect("u" + i);
      user.run("CREATE TABLE x%1$d AS TABLE a; CREATE TABLE y%1$d AS TABLE b".formatted(i));
      assertThat(user.run(JOIN.formatted("x" + i, "y" + i))).isEqualTo(JOINED);
      assertThat(Long.parseLong(user.lastJob("shuffled_bytes"))).isLessThan(2000);
      cluster.repair();
      assertThat(holdersOf("x" + i)).isEqualTo(holdersOf("y" + i));
      byPlace.put(holdersOf("x" + i), "x" + i);
    }
    assertThat(byPlace).hasSize(3);
    assertThat(repairs()).isEmpty();

    SessionTestClient reader = cluster.first().connect("bob");
    for (String left : byPlace.values()) {
      for (String right : byPlace.values()) {
        assertThat(reader.run(JOIN.formatted(left, right))).isEqualTo(JOINED);
        assertThat(Long.parseLong(reader.lastJob("shuffled_bytes")))
            .isLessThan(Long.parseLong(reader.lastJob("naive_bytes")));
      }
    }

    for (String output : byPlace.values()) {
      reader.run("INSERT INTO %1$s SELECT k + 2000, v FROM %1$s".formatted(output));
    }
    cluster.repair();
    assertThat(repairs()).isNotEmpty().allMatch(repair -> repair.targets().isEmpty());
    byPlace.values().forEach(output -> assertThat(holdersOf(output)).containsAll(homeOf("a")));
  }

  @Test
  void changesReachAllMirrorsAndNoCloneOrTransactionTakesCopiesAway() {
    runFor(Duration.ofMinutes(1), 3, 6);
    client.run("INSERT INTO a VALUES (0, 0); DELETE FROM b WHERE k = 7; CREATE TABLE c CLONE b");
    SessionTestClient open = cluster.first().connect("ann");
    open.run("BEGIN");
    open.run("INSERT INTO b VALUES (0, 0)");
    cluster.repair();

    assertThat(repairs()).isEmpty();
    assertThat(cluster.manifest("a").files()).allMatch(file -> file.holders().size() >= 8);
    assertThat(cluster.manifest("b").files()).allMatch(file -> file.readers().size() >= 8);
    assertThat(client.run(JOIN.formatted("a", "b"))).isEqualTo("1999|17986");
  }

  @Test
  void noMirrorIsMadeOnWorkersThatLackRoomForIt() {
    spareBytes = _ -> 10_000;
    runFor(Duration.ofMinutes(1), 3, 6);
    assertThat(mirrors()).isEmpty();
  }

  @Test
  void aMirrorGivesWayOnAFullDiskAndNoHistoryIsEvictedForItsCopies() {
    client.run(
        "ALTER TABLE a ADD COLUMN filler text;"
            + " INSERT INTO a SELECT k, 0, md5(k::text) FROM generate_series(3001, 300000) g(k)");
    client.run(
        "CREATE TABLE dropped REPLICATED AS SELECT md5(g::text) FROM generate_series(1, 80000) g");
    client.run("DROP TABLE dropped");
    for (int read = 0; read < TableUse.OFTEN; read++) {
      client.run(JOIN.formatted("a", "b"));
    }
    cluster.repair();
    Map<WorkerId, Long> own = cluster.catalog().call(new CatalogQuery.SumReplicaBytesByWorker());
    runFor(Duration.ofSeconds(40), 0.9, 6);
    WorkerId full = Sets.difference(holdersOf("a"), homeOf("a")).iterator().next();
    long stored =
        cluster.catalog().call(new CatalogQuery.SumReplicaBytesByWorker()).getOrDefault(full, 0L);
    long spare = stored / 5;
    assertThat(own.get(full)).isLessThan((long) (0.8 * (stored + spare)));
    spareBytes = worker -> worker.equals(full) ? spare : 1L << 30;
    Runnable trim =
        () ->
            new HistoryTrimmer(cluster.first(), spareBytes, _ -> 1L << 31, keeper::isInMirror)
                .step(Instant.now());

    trim.run();
    runFor(TICK, 0, 0);
    trim.run();

    assertThat(keeper.isInMirror(full)).isFalse();
    assertThat(repairs()).anyMatch(repair -> repair.surplus().contains(full));
    assertThat(client.run("SELECT evicted_versions FROM system.history_totals")).isEqualTo("0");
  }

  @Test
  void mirrorsKeepAwayFromOtherBusyGroups() {
    loadAndRead(cluster.first().connect("bob"), "c", "d");
    for (int tick = 0; tick < 8; tick++) {
      addLoad("c", 0.6, 1);
      runFor(TICK, 0.9, 6);
    }

    assertThat(mirrors()).hasSize(1);
    ClusterPlacement placement = cluster.catalog().topology().placement();
    assertThat(placement.homesOf(groupOf("a").shiftedBy(mirrors().getFirst())))
        .flatExtracting(Copyset::members)
        .filteredOn(Sets.union(holdersOf("c"), homeOf("a"))::contains)
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void aGroupThatIsNoBusierThanTheClusterStillGetsMirrorsButNoMoreThanFit() {
    client.run(
        "CREATE TABLE wide %s AS TABLE a; ALTER TABLE wide REGROUP SLICES 1000".formatted(BY_KEY));
    for (int tick = 0; tick < 8; tick++) {
      addLoad("wide", 12, 3);
      runFor(TICK, 2, 8);
    }
    assertThat(mirrors()).hasSize(1);

    runFor(Duration.ofMinutes(1), 50, 100);
    assertThat(mirrors()).hasSize(5);
  }

  @Test
  void tablesThatOnlyTheirSessionSeesOrThatAreGoneGetNoCopies() {
    client.run("CREATE TEMP TABLE t AS TABLE a; CREATE SCHEMA s; CREATE TABLE s.gone AS TABLE a");
    for (int read = 0; read < TableUse.OFTEN; read++) {
      client.run(JOIN.formatted("t", "s.gone"));
    }
    client.run("DROP SCHEMA s CASCADE");
    runFor(Duration.ofMinutes(1), 3, 6);

    assertThat(cluster.catalog().topology().mirrorsOf(groupOf("a")).layouts()).hasSize(2);
    assertThat(client.run(JOIN.formatted("t", "b"))).isEqualTo(JOINED);
  }
}
