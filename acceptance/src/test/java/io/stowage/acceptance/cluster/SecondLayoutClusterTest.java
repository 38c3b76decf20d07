package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Tests second layouts that are made by hand, on a cluster of real processes. */
class SecondLayoutClusterTest {
  private static final int BATCH = 20_000;
  private static final String ADD =
      "ALTER TABLE parcels ADD LAYOUT by_barcode (barcode, id) PARTITIONED BY HASH (barcode) SORTED BY (barcode)";
  private static final String REFRESH = "ALTER TABLE parcels REFRESH LAYOUT by_barcode";

  /**
   * Each batch has each barcode once. The ids of a barcode are far apart, and on several workers.
   */
  private static final String COUNT_USES =
      """
      SELECT min(uses), max(uses), count(*)
      FROM (SELECT barcode, max(n) AS uses
            FROM (SELECT barcode, row_number() OVER (PARTITION BY barcode ORDER BY id) AS n FROM parcels) AS numbered
            GROUP BY barcode) AS barcodes
      """;

  @Test
  void aLayoutSavesItsShuffleAndStaysRightWhileTheTableChanges() throws Exception {
    try (MultiProcessTestCluster cluster = startWithParcels();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long without = shuffledBytes(cluster, 5);
      cluster.execute(ADD);
      assertThat(shuffledBytes(cluster, 5)).isLessThan(without / 100);
      cluster.execute(insert(5));
      assertThat(shuffledBytes(cluster, 6))
          .as("only the new fifth moves")
          .isBetween(without / 6, without / 4);
      cluster.execute(REFRESH);
      assertThat(shuffledBytes(cluster, 6)).isLessThan(without / 100);

      AtomicBoolean over = new AtomicBoolean();
      List<Future<?>> rivals =
          List.of(
              repeat(threads, over, () -> cluster.execute("ALTER TABLE parcels SPLIT PARTITION 0")),
              repeat(
                  threads,
                  over,
                  () -> {
                    cluster.execute(REFRESH);
                    cluster.execute(REFRESH);
                    cluster.execute("ALTER TABLE parcels DROP LAYOUT by_barcode");
                    cluster.execute(ADD);
                  }));
      try {
        for (int batch = 6; batch < 16; batch++) {
          cluster.execute(insert(batch));
          shuffledBytes(cluster, batch + 1);
        }
      } finally {
        over.set(true);
      }
      for (Future<?> rival : rivals) {
        rival.get();
      }
      cluster.execute(REFRESH);
      assertThat(shuffledBytes(cluster, 16)).isLessThan(without / 100);
      assertThat(cluster.rows("SELECT id FROM system.jobs WHERE shuffled_bytes > naive_bytes"))
          .isEmpty();
    }
  }

  @Test
  void noJobFailsForALostLayoutAndARefreshBuildsItAgain() throws Exception {
    try (MultiProcessTestCluster cluster = startWithParcels()) {
      cluster.execute(ADD);
      awaitRow(cluster, "SELECT min_copies FROM system.tables", "3");
      awaitRow(cluster, "SELECT min_copies FROM system.layouts", "2");
      long with = shuffledBytes(cluster, 5);

      // These two are the first members of one copyset, so they hold both replicas of its slices.
      var nodes = cluster.nodes();
      cluster.signal("KILL", Objects.requireNonNull(nodes.get("worker-0")));
      cluster.signal("KILL", Objects.requireNonNull(nodes.get("worker-1")));
      assertThat(shuffledBytes(cluster, 5)).isGreaterThan(100 * with);

      awaitRow(cluster, "SELECT bytes, rows_behind FROM system.layouts", "0|" + 5 * BATCH);
      cluster.execute(REFRESH);
      assertThat(shuffledBytes(cluster, 5)).isLessThan(2 * with);
    }
  }

  /**
   * Automatic layouts are turned off. The tests read too little for the system to refresh theirs.
   */
  private static MultiProcessTestCluster startWithParcels() throws SQLException {
    var cluster =
        new MultiProcessTestCluster("--workers", "4", "--catalogs", "1", "--layout-budget", "0");
    cluster.execute(
        "CREATE TABLE parcels PARTITIONED BY HASH (id) SORTED BY (id) AS " + batches(0, 5));
    return cluster;
  }

  private static String insert(int batch) {
    return "INSERT INTO parcels " + batches(batch, batch + 1);
  }

  private static String batches(int from, int to) {
    return "SELECT i AS id, i %% %d AS barcode, 'x' AS note FROM generate_series(%d, %d) g(i)"
        .formatted(BATCH, from * BATCH, to * BATCH - 1);
  }

  /** Runs the query, checks that it saw so many batches, and returns the bytes that it shuffled. */
  private static long shuffledBytes(MultiProcessTestCluster cluster, int batches)
      throws SQLException {
    assertThat(cluster.rows(COUNT_USES)).containsExactly(batches + "|" + batches + "|" + BATCH);
    String lastQuery =
        "SELECT shuffled_bytes FROM system.jobs WHERE target IS NULL AND sql_text LIKE 'SELECT min(uses)%' ORDER BY id DESC LIMIT 1";
    return Long.parseLong(cluster.rows(lastQuery).getFirst());
  }

  private interface SqlAction {
    void run() throws SQLException;
  }

  private static Future<?> repeat(ExecutorService threads, AtomicBoolean over, SqlAction action) {
    return threads.submit(
        () -> {
          while (!over.get()) {
            action.run();
            Thread.sleep(Duration.ofMillis(300));
          }
          return null;
        });
  }

  private static void awaitRow(MultiProcessTestCluster cluster, String query, String row)
      throws SQLException, InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!cluster.rows(query).equals(List.of(row))) {
      assertThat(Instant.now()).as("the time, while waiting for %s", query).isBefore(deadline);
      Thread.sleep(Duration.ofMillis(200));
    }
  }
}
