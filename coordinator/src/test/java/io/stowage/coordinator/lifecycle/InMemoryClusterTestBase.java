package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.maintenance.CompactionJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A fresh cluster of four workers for each test. */
abstract class InMemoryClusterTestBase {
  /** Makes the table {@code t} of 1,000 rows, with the given layout. */
  static final String MAKE_T =
      "CREATE TABLE t %s AS SELECT i AS k, i %% 10 AS v FROM generate_series(1, 1000) g(i)";

  InMemoryTestCluster cluster;
  SessionTestClient client;

  /** The naive plan hides an internal error from the client, so any other fallback fails a test. */
  String plantedFallbacks = "";

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new InMemoryTestCluster(folder, workers());
    client = cluster.connect();
  }

  int workers() {
    return 4;
  }

  @AfterEach
  void stop() {
    try (InMemoryTestCluster stopping = cluster) {
      assertThat(stopping.fallbacks()).as("system.jobs.fallback").isEqualTo(plantedFallbacks);
    }
  }

  void makeT(String layout) {
    client.run(MAKE_T.formatted(layout));
  }

  /** A client of another coordinator, which the first one's interceptor does not see. */
  SessionTestClient elsewhere() {
    return cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED).connect("ann");
  }

  /**
   * Joins a table with a copy of its keys, in place, and so finds any row that lies in the wrong
   * partition.
   */
  String rowsInPlace(String table) {
    client.run(
        "CREATE OR REPLACE TABLE probe PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 5000) g(i)");
    String count =
        client.run(
            "SET broadcast = off; SELECT count(*) FROM %s JOIN probe USING (k)".formatted(table));
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
    return count;
  }

  /** Lets a coordinator work until exactly so many jobs say that they wait for a pool. */
  static void awaitJobsWaitingForPool(
      InMemoryTestCluster.TestCoordinator node, SessionTestClient watcher, String pool, int jobs) {
    InMemoryTestCluster.eventually(
        () -> {
          node.tick();
          return watcher
                  .run("SELECT waiting_for FROM system.jobs")
                  .lines()
                  .filter(it -> it.startsWith("a place in pool " + pool))
                  .count()
              == jobs;
        });
  }

  /** Runs the compactions that are due, as the maintenance loop does, until none is left. */
  void compactInBackground() {
    InMemoryTestCluster.TestCoordinator first = cluster.first();
    AtomicLong seconds = new AtomicLong();
    Supplier<Duration> clock = () -> Duration.ofSeconds(seconds.addAndGet(10));
    var planner = new CompactionJobGenerator(first, clock);
    var runner = new MaintenanceRunner(first, first.view, first.jobs, clock);
    InMemoryTestCluster.eventually(
        () -> {
          var _ = runner.step(planner);
          return first.call(new CatalogQuery.FindFragmentedTables(1)).isEmpty();
        });
  }

  /** Runs the next change of layouts, with a new history each time, as after a restart. */
  void maintainLayouts() {
    InMemoryTestCluster.TestCoordinator first = cluster.first();
    var planner =
        new SecondLayoutJobGenerator(
            first,
            first.view,
            new WorkloadProfileUpdater(first),
            SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT);
    var _ = new MaintenanceRunner(first, first.view, first.jobs, () -> Duration.ZERO).step(planner);
  }
}
