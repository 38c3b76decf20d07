package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.systems.LocalClusterController.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests adding and draining workers, and restoring the catalog, on a cluster that is in use. */
class ClusterMaintenanceTest {
  private static final String THOUSAND = "SELECT i AS k FROM generate_series(1, 1000) g(i)";

  /** Longer than two rounds of every worker's garbage collection of files. */
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(10);

  @Test
  void aWorkerIsAddedAndAnotherDrainedWhileJobsRun() throws Exception {
    try (MultiProcessTestCluster cluster =
            new MultiProcessTestCluster("--workers", "3", "--catalogs", "1");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.execute("CREATE TABLE t PARTITIONED BY HASH (k) AS " + THOUSAND);
      AtomicBoolean over = new AtomicBoolean();
      Future<Long> batches = threads.submit(() -> insertAndCount(cluster, over));
      try {
        cluster.stowage("up", "--workers", "4").succeeded();
        assertThat(cluster.stowage("drain", "worker-9").failed()).contains("no worker");
        assertThat(cluster.stowage("drain", "worker-0").succeeded()).contains("may be stopped");
      } finally {
        over.set(true);
      }
      long made = batches.get();
      assertThat(made).isGreaterThan(2);

      eventually(() -> files(cluster, "worker-0").isEmpty());
      assertThat(files(cluster, "worker-3")).isNotEmpty();
      cluster.signal("KILL", node(cluster, "worker-0"));
      eventually(() -> cluster.rows("SELECT min_copies FROM system.tables").equals(List.of("3")));
      assertThat(cluster.rows("SELECT sum(k) FROM t")).containsExactly("" + 500_500 * made);
    }
  }

  @Test
  void aCordonLastsUntilItIsTakenBackOrTheWorkerRestarts() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--workers", "3", "--catalogs", "1")) {
      String cordoned = "SELECT name FROM system.worker_load WHERE health = 'cordoned'";
      cluster.execute("CREATE TABLE t PARTITIONED BY HASH (k) AS " + THOUSAND);
      assertThat(cluster.stowage("cordon").failed()).contains("name either one worker");
      assertThat(cluster.stowage("cordon", "worker-9").failed()).contains("no worker is named");
      assertThat(cluster.stowage("cordon", "--rack", "r9").failed()).contains("in the rack");

      for (String worker : List.of("worker-0", "worker-1", "worker-2")) {
        assertThat(cluster.stowage("cordon", worker).succeeded()).contains("may be stopped");
      }
      eventually(() -> cluster.rows(cordoned).size() == 3);
      assertThat(cluster.rows("SELECT sum(k) FROM t")).containsExactly("500500");

      cluster.stowage("uncordon", "worker-1").succeeded();
      cluster.signal("TERM", node(cluster, "worker-2"));
      eventually(() -> cluster.stowage("status").out().contains(" down"));
      cluster.stowage("up").succeeded();
      eventually(() -> cluster.rows(cordoned).equals(List.of("worker-0")));
    }
  }

  @Test
  void theLastTwoMachinesAreNotDrainedAndADrainCanBeUndone() throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--workers", "3", "--catalogs", "1")) {
      cluster.execute("CREATE TABLE t PARTITIONED BY HASH (k) AS " + THOUSAND);
      cluster.stowage("drain", "worker-0").succeeded();
      assertThat(cluster.stowage("drain", "worker-1").failed()).contains("add a worker first");
      cluster.stowage("drain", "--undo", "worker-0").succeeded();
      eventually(() -> cluster.rows("SELECT min_copies FROM system.tables").equals(List.of("3")));
    }
  }

  @Test
  void aRestoredCatalogDeletesNothingUntilItIsToldTo(@TempDir Path aside) throws Exception {
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--workers", "2", "--catalogs", "3")) {
      cluster.execute("CREATE TABLE earlier AS " + THOUSAND);
      List<String> earlier = files(cluster, "worker-0");
      cluster.stowage("catalog", "backup", aside.resolve("backup")).succeeded();
      cluster.execute("CREATE TABLE later AS " + THOUSAND);
      List<String> both = files(cluster, "worker-0");
      assertThat(both).hasSizeGreaterThan(earlier.size());

      cluster.stowage("down").succeeded();
      for (Node node : cluster.nodes().values()) {
        if (node.role().equals("catalog")) {
          Files.move(node.dir(), aside.resolve(node.name()));
        }
      }
      cluster.stowage("catalog", "restore", aside.resolve("backup")).succeeded();
      cluster.stowage("up").succeeded();
      assertThat(cluster.rows("SELECT name FROM system.tables")).containsExactly("earlier");
      Thread.sleep(COLLECTION_TIME);
      assertThat(files(cluster, "worker-0")).isEqualTo(both);

      cluster.stowage("catalog", "resume").succeeded();
      eventually(() -> files(cluster, "worker-0").equals(earlier));
      assertThat(cluster.rows("SELECT sum(k) FROM earlier")).containsExactly("500500");
    }
  }

  /** No job may fail, and each count must have every batch. Returns how many there are. */
  private static long insertAndCount(MultiProcessTestCluster cluster, AtomicBoolean over)
      throws SQLException, InterruptedException {
    long batches = 1;
    while (!over.get()) {
      cluster.execute("INSERT INTO t " + THOUSAND);
      batches++;
      assertThat(cluster.rows("SELECT count(*) FROM t")).containsExactly("" + 1000 * batches);
      Thread.sleep(Duration.ofMillis(200));
    }
    return batches;
  }

  private static List<String> files(MultiProcessTestCluster cluster, String worker)
      throws IOException {
    try (Stream<Path> files = Files.list(cluster.folder().resolve(worker).resolve("files"))) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  private static Node node(MultiProcessTestCluster cluster, String name) throws IOException {
    return Objects.requireNonNull(cluster.nodes().get(name));
  }

  private static void eventually(Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!condition.call()) {
      assertThat(Instant.now()).as("the time, while waiting").isBefore(deadline);
      Thread.sleep(Duration.ofMillis(200));
    }
  }
}
