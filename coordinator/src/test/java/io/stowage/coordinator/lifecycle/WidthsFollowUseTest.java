package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import io.stowage.coordinator.maintenance.RegroupJobGenerator;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group's width follows its bytes, and tables are written again only if it pays. */
class WidthsFollowUseTest extends InMemoryClusterTestBase {
  private static final String BY_KEY = "PARTITIONED BY HASH (k) SORTED BY (k)";
  private static final String JOIN =
      "SET broadcast = off; SELECT count(*), sum(a.v + b.v) FROM a JOIN b USING (k)";
  private static final Duration TICK = Duration.ofMinutes(20);

  private Duration now = Duration.ZERO;

  private boolean linksAreFull;
  private WorkloadProfileUpdater history;
  private RegroupJobGenerator generator;
  private MaintenanceRunner runner;

  @Override
  int workers() {
    return 80;
  }

  @BeforeEach
  void startBackgroundJobs() {
    InMemoryTestCluster.TestCoordinator first = cluster.first();
    history = new WorkloadProfileUpdater(first);
    generator =
        new RegroupJobGenerator(
            first, first.view::topology, history, _ -> 0, _ -> linksAreFull, () -> now);
    runner = new MaintenanceRunner(first, first.view, first.jobs, () -> now);
  }

  private void load(String table, int rows) {
    client.run(
        "CREATE TABLE %s %s AS SELECT i AS k, i %% 10 AS v FROM generate_series(1, %d) g(i)"
            .formatted(table, BY_KEY, rows));
  }

  /** A load that is expected to have about so many megabytes, and has one row. */
  private static String seemingly(String table, int megabytes) {
    return "CREATE TABLE %s %s AS SELECT k, %s FROM generate_series(1::bigint, %d) g(k) WHERE k / %4$d <> 0"
        .formatted(
            table,
            BY_KEY,
            IntStream.range(1, 125)
                .mapToObj("k + %1$d AS c%1$d"::formatted)
                .collect(Collectors.joining(", ")),
            megabytes * 1000);
  }

  private Table table(String name) {
    return cluster.manifest(name).table();
  }

  private Scheme slices(String name) {
    return table(name).layout().slices().orElseThrow();
  }

  private int regroupings() {
    return Integer.parseInt(
        cluster
            .first()
            .connect("bob")
            .run("SELECT count(*) FROM system.jobs WHERE user_name = 'system'"));
  }

  private void tick() {
    now = now.plus(TICK);
    var _ = history.catchUp();
    if (runner.step(generator).isZero()) {
      cluster.repair();
    }
  }

  /** Lets time pass, in which made-up jobs read a and b. */
  private void runFor(Duration time) {
    for (long tick = 0; tick < time.dividedBy(TICK); tick++) {
      var attempt =
          new JobAttempt(
              1 + Math.max(table("a").layoutVersion(), table("b").layoutVersion()),
              cluster.first().view.self(),
              0,
              0,
              Optional.empty(),
              List.of(new JobAttempt.PinnedInput("a", 0, 0), new JobAttempt.PinnedInput("b", 0, 0)),
              JobPurpose.ORDINARY);
      for (int job = 0; job < 40; job++) {
        history.tableUses().add(attempt, slices("a").group().id());
      }
      tick();
    }
  }

  private void joinUntilInPlace(int atMost) {
    for (int joins = 0; !slices("a").equals(slices("b")); joins++) {
      assertThat(joins).isLessThan(atMost);
      assertThat(client.run(JOIN)).isEqualTo("20000|180000");
      tick();
    }
    assertThat(client.run(JOIN)).isEqualTo("20000|180000");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(2000);
  }

  @Test
  void aGroupThatIsWiderThanItsBytesNarrowsOnlyAfterMoreThanADay() {
    load("a", 21000);
    load("b", 20000);
    cluster.first().runAsSystem("ALTER TABLE a REGROUP SLICES 16");
    cluster.first().runAsSystem("ALTER TABLE b REGROUP WITH a");
    cluster.repair();

    runFor(Duration.ofDays(1));
    assertThat(slices("a").partitions()).isEqualTo(16);

    runFor(Duration.ofDays(1));
    assertThat(slices("a").partitions()).isEqualTo(4);
    joinUntilInPlace(1);
    load("c", 10);
    assertThat(slices("c")).isEqualTo(slices("a"));
  }

  @Test
  void aDeclaredWidthIsKept() {
    load("a", 21000);
    load("b", 20000);
    client.run("ALTER TABLE a REGROUP SLICES 16; ALTER TABLE b REGROUP SLICES 64");
    runFor(Duration.ofDays(2));
    assertThat(regroupings()).isZero();
  }

  @Test
  void onlyTablesThatAreJoinedFollowAWiderOneAndLaterWhileLinksAreFull() {
    load("a", 21000);
    load("b", 20000);
    client.run("CREATE TABLE output AS TABLE a; SELECT count(*) FROM output");
    cluster.first().runAsSystem("ALTER TABLE a REGROUP SLICES 16");
    cluster.repair();
    linksAreFull = true;
    for (int i = 0; i < 12; i++) {
      client.run(JOIN);
      tick();
    }
    assertThat(slices("b").partitions()).isEqualTo(4);

    linksAreFull = false;
    joinUntilInPlace(1);
    assertThat(slices("b").partitions()).isEqualTo(16);
    assertThat(slices("output").partitions()).isEqualTo(4);
    assertThat(regroupings()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"400, 1100, 8", "120, 450, 4"})
  void tablesThatAreLoadedSideBySideGetOneWidth(int first, int second, int width) {
    load("small", 10);
    client.run("EXPLAIN " + seemingly("never", 100_000));
    var other = cluster.first().connect("ann");
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(seemingly("b", second)));
    client.run(seemingly("a", first));
    tick();

    assertThat(slices("a").partitions()).isEqualTo(width);
    assertThat(slices("b")).isEqualTo(slices("a"));
    assertThat(regroupings()).isZero();
  }
}
