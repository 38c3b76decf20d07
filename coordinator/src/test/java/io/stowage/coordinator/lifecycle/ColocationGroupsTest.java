package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import io.stowage.coordinator.maintenance.RegroupJobGenerator;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.layout.Scheme;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On a cluster that is large enough to be divided into groups. */
class ColocationGroupsTest extends InMemoryClusterTestBase {
  private static final String BY_KEY = "PARTITIONED BY HASH (k) SORTED BY (k)";
  private static final String JOIN =
      "SET broadcast = off; SELECT count(*), sum(a.v + b.v) FROM a JOIN b USING (k)";
  private static final String NUMBERS = "(SELECT k FROM generate_series(1, 20000) g(k))";
  private static final String JOINED = "20000|180000";

  /** A query that is expected to give billions of rows, and gives one. */
  private static final String SEEMS_LARGE =
      "SELECT x.k FROM %1$s x, %1$s y, %1$s z WHERE x.k * x.k < 2 AND y.k * y.k < 2 AND z.k * z.k < 2"
          .formatted(NUMBERS);

  private Duration now = Duration.ZERO;

  @Override
  int workers() {
    return 36;
  }

  private static String load(String table, String layout) {
    return "CREATE TABLE %s %s AS SELECT i AS k, i %% 10 AS v FROM generate_series(1, 20000) g(i)"
        .formatted(table, layout);
  }

  private Scheme slices(String table) {
    return cluster.manifest(table).table().layout().slices().orElseThrow();
  }

  private long lastJob(String column) {
    return Long.parseLong(client.lastJob(column));
  }

  private void assertJoinsInPlace() {
    assertThat(client.run(JOIN)).isEqualTo(JOINED);
    assertThat(lastJob("shuffled_bytes")).isLessThan(2000);
  }

  /** Runs the background jobs until none is left. */
  private void regroup() {
    InMemoryTestCluster.TestCoordinator first = cluster.first();
    var history = new WorkloadProfileUpdater(first);
    var _ = history.catchUp();
    var generator =
        new RegroupJobGenerator(
            first, first.view::topology, history, _ -> 0, _ -> false, () -> now);
    var runner = new MaintenanceRunner(first, first.view, first.jobs, () -> now);
    InMemoryTestCluster.eventually(
        () -> {
          var _ = runner.step(generator);
          now = now.plusMinutes(1);
          return generator.plan().isEmpty();
        });
    cluster.repair();
  }

  @Test
  void aSmallJobUsesAFewWorkersAndLeavesItsOutputThere() {
    client.run(load("a", BY_KEY));
    client.run(load("b", "PARTITIONED BY HASH (k) PARTITIONS 7"));
    assertJoinsInPlace();
    assertThat(lastJob("workers")).isEqualTo(4);

    cluster.first().connect("bob").run("CREATE TABLE c PARTITIONED BY HASH (v) AS TABLE a");
    assertThat(slices("c").group()).isEqualTo(slices("a").group());
    assertThat(
            client.run(
                "SELECT partitions, right(colocation_group, 2) FROM system.tables WHERE name < 'c' ORDER BY name"))
        .isEqualTo("4|/4\n7|/4");
  }

  @Test
  void usersTablesLieApartUntilTheyAreOftenJoined() {
    client.run(load("a", BY_KEY));
    cluster.first().connect("bob").run(load("b", BY_KEY) + "; GRANT SELECT ON b TO ann");
    assertThat(client.run(JOIN)).isEqualTo(JOINED);
    assertThat(lastJob("shuffled_bytes")).isBetween(100_000L, lastJob("naive_bytes") / 2);
    assertThat(lastJob("sorted_rows")).isZero();
    regroup();
    assertThat(slices("a").group().liesWith(slices("b").group())).isFalse();

    IntStream.range(0, 10).forEach(_ -> client.run(JOIN));
    regroup();
    assertJoinsInPlace();
  }

  @Test
  void allOfAGroupFollowsItsWidestTableAndKeepsWhatWasDeclared() {
    client.run(load("a", BY_KEY));
    client.run(load("b", "PARTITIONED BY HASH (k) PARTITIONS 4"));
    client.run(load("r", "PARTITIONED BY RANGE (k) BOUNDS (10, 20)"));
    client.run("ALTER TABLE b ADD LAYOUT sorted " + BY_KEY);
    cluster.first().connect(BuiltInUsers.ADMIN).run("ALTER TABLE a REGROUP SLICES 16");
    assertThat(client.run(JOIN)).isEqualTo(JOINED);

    regroup();
    assertJoinsInPlace();
    assertThat(client.run("SELECT partitions FROM system.tables ORDER BY name"))
        .isEqualTo("16\n4\n3");
    assertThat(client.run("SELECT count(DISTINCT colocation_group) FROM system.tables"))
        .isEqualTo("1");
    assertThat(cluster.manifest("b").table().secondLayout("sorted").layout().slices())
        .contains(slices("a"));
  }

  @Test
  void aUsersRegroupMovesNoOtherTable() {
    client.run(load("a", BY_KEY));
    client.run(load("b", BY_KEY));
    Scheme before = slices("b");
    for (String action : List.of("SLICES 16", "SLICES 1", "", "SLICES 1000")) {
      client.run("ALTER TABLE a REGROUP " + action);
      regroup();
      assertThat(slices("b")).isEqualTo(before).isNotEqualTo(slices("a"));
      assertThat(client.run(JOIN)).isEqualTo(JOINED);
    }
    client.run("ALTER TABLE a REGROUP WITH b");
    cluster.repair();
    assertJoinsInPlace();
  }

  @Test
  void aLargeFirstInsertIsPlannedForTheWholeCluster() {
    client.run("CREATE TABLE a (k BIGINT) " + BY_KEY);
    int all = cluster.catalog().topology().groupWidths().widest();
    assertThat(client.run("EXPLAIN INSERT INTO a SELECT * FROM generate_series(1, 100000000000)"))
        .contains("hash(k)/" + all);
  }

  @Test
  void transactionsThatOnlyAppendNeverConflictHoweverLargeTheirFirstRows() {
    client.run("CREATE TABLE a (k BIGINT) " + BY_KEY);
    var other = cluster.first().connect("ann");
    for (var session : List.of(client, other)) {
      session.run("BEGIN");
      session.run("INSERT INTO a " + SEEMS_LARGE);
    }
    cluster.first().connect("ann").run("INSERT INTO a " + SEEMS_LARGE);
    other.run("COMMIT");
    client.run("COMMIT");
    assertThat(client.run("SELECT count(*) FROM a")).isEqualTo("3");
  }

  @Test
  void aLargeFirstInsertSparesATransactionThatBeganMeanwhile() {
    client.run("CREATE TABLE a (k BIGINT) " + BY_KEY);
    var other = cluster.first().connect("ann");
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("BEGIN; INSERT INTO a VALUES (7)"));
    client.run("INSERT INTO a " + SEEMS_LARGE);
    other.run("COMMIT");
    assertThat(client.run("SELECT sum(k) FROM a")).isEqualTo("8");
  }

  @Test
  void aLargeFirstInsertThatIsOvertakenIsNoInternalError() {
    client.run("CREATE TABLE a (k BIGINT) " + BY_KEY);
    var other = cluster.first().connect("ann");
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("INSERT INTO a VALUES (7)"));
    client.run("INSERT INTO a " + SEEMS_LARGE);
    assertThat(client.run("SELECT sum(k) FROM a")).isEqualTo("8");
    assertThat(client.run("SELECT count(fallback) FROM system.jobs")).isEqualTo("0");
  }

  @Test
  void largeFirstRowsWidenATableThatNoOtherTransactionCanBeUsing() {
    client.run("CREATE TABLE a (k BIGINT) " + BY_KEY);
    client.run("BEGIN; CREATE TABLE b (k BIGINT) " + BY_KEY);
    client.run("INSERT INTO b " + SEEMS_LARGE + "; COMMIT");
    client.run("INSERT INTO a " + SEEMS_LARGE);
    assertThat(slices("a").partitions()).isGreaterThan(4).isEqualTo(slices("b").partitions());
  }

  @Test
  void aRangeTablesFirstRowsChooseItsNumberOfPartitionsUnlessThatWasDeclared() {
    client.run("CREATE TABLE a (k BIGINT) PARTITIONED BY RANGE (k)");
    client.run("CREATE TABLE b (k BIGINT) PARTITIONED BY RANGE (k) PARTITIONS 4");
    int all = cluster.catalog().topology().groupWidths().widest();
    String explain =
        "EXPLAIN INSERT INTO %s SELECT k %% 999999937 FROM generate_series(1, 100000000000) g(k)";
    client.run("BEGIN; INSERT INTO a SELECT 1 WHERE false");
    assertThat(client.run(explain.formatted("a"))).contains("range(k)/" + all + " sampled");
    assertThat(client.run(explain.formatted("b"))).contains("range(k)/4 sampled");
    client.run("ROLLBACK");

    client.run("ALTER TABLE a REGROUP SLICES 8");
    client.run("INSERT INTO a " + NUMBERS);
    client.run("ALTER TABLE a REGROUP SLICES 16");
    assertThat(slices("a").partitions()).isEqualTo(8);
    assertThat(client.run("SELECT count(*) FROM a")).isEqualTo("20000");
  }

  @Test
  void anOverestimatedOutputWidensNoOtherTable() {
    client.run(load("a", BY_KEY));
    Scheme before = slices("a");
    var bob = cluster.first().connect("bob");
    // 40 million rows of forty columns are expected.
    String nothing =
        "SELECT x.k + y.k AS k, %s FROM a x JOIN a y ON 2 * x.v = 2 * y.v + 1"
            .formatted(
                IntStream.range(1, 40)
                    .mapToObj("x.k - %1$d * y.k AS c%1$d"::formatted)
                    .collect(Collectors.joining(", ")));
    bob.run("CREATE TABLE c %s AS %s".formatted(BY_KEY, nothing));
    bob.run("CREATE TABLE d %s AS %s LIMIT 0".formatted(BY_KEY, nothing));
    bob.run("INSERT INTO d " + nothing + " UNION ALL SELECT 1" + ", 1".repeat(39));
    regroup();
    assertThat(slices("c").partitions()).isGreaterThan(4).isEqualTo(slices("d").partitions());
    assertThat(slices("a")).isEqualTo(before);
  }

  @Test
  void regroupRefusesWhatItCannotDo() {
    client.run(load("a", BY_KEY));
    client.run(load("u", "UNPARTITIONED"));
    cluster.first().connect("bob").run(load("b", BY_KEY));
    assertThat(client.error("ALTER TABLE a REGROUP SLICES 3")).contains("power of two");
    assertThat(client.error("ALTER TABLE a REGROUP WITH u")).startsWith("55000");
    assertThat(client.error("ALTER TABLE a REGROUP WITH b")).startsWith("42501");
    assertThat(client.error("ALTER TABLE b REGROUP")).startsWith("42501");
  }
}
