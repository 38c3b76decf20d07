package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tests, on seven real workers, that stored layouts save exchanges and sorts, and that jobs which
 * race a change of layout are right.
 */
final class LayoutReuseTest {
  private static final int ROWS = 20_000;
  private static final long SUM_OF_KEYS = (long) ROWS * (ROWS + 1) / 2;

  private static MultiProcessTestCluster cluster;

  @BeforeAll
  static void start() throws SQLException {
    cluster =
        new MultiProcessTestCluster(
            "--workers", "7", "--worker-cores", "1", "--worker-memory", "384m");
    create("eights", "PARTITIONS 8");
    create("twelves", "PARTITIONS 12");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aColocatedJoinGroupAndRankingMoveAndSortNothingAndNeitherDoesALaterJob()
      throws SQLException {
    cluster.execute(
        """
        CREATE TABLE events PARTITIONED BY HASH (k) SORTED BY (k, day) AS
        SELECT 1 + i %% %d AS k, i %% 7 AS day, i AS amount FROM generate_series(1, 100000) g(i);

        CREATE TABLE ranked AS
        SELECT e.k, e.day, sum(e.amount * t.v) AS total, rank() OVER (PARTITION BY e.k ORDER BY e.day) AS place
        FROM events e JOIN eights t ON t.k = e.k
        GROUP BY e.k, e.day;

        CREATE TABLE later AS
        SELECT r.k, max(r.place) AS places FROM ranked r JOIN twelves t ON t.k = r.k GROUP BY r.k
        """
            .formatted(ROWS));

    assertThat(
            cluster.rows(
                "SELECT shuffled_bytes, sorted_rows, naive_bytes > 0 FROM system.jobs WHERE target IN ('ranked', 'later')"))
        .containsExactly("0|0|t", "0|0|t");
    assertThat(cluster.rows("SELECT count(*), min(places), max(places) FROM later"))
        .containsExactly(ROWS + "|5|5");
  }

  @Test
  void tablesOfUnequalPartitionCountsJoinInPlace() throws SQLException {
    assertJoinsInPlace("eights", "twelves", ROWS, SUM_OF_KEYS);
  }

  @Test
  void aSplitTableJoinsAnUnsplitOneInPlace() throws SQLException {
    create("halved", "PARTITIONS 8");
    cluster.execute("ALTER TABLE halved SPLIT PARTITION 3; ALTER TABLE halved SPLIT PARTITION 3");

    assertThat(cluster.rows("SELECT partitions FROM system.tables WHERE name = 'halved'"))
        .containsExactly("10");
    assertJoinsInPlace("halved", "eights", ROWS, SUM_OF_KEYS);
  }

  @Test
  void insertsThatRaceResplitsAndRelayoutsLoseAndMisplaceNothing() throws Exception {
    create("raced", "PARTITIONS 4");
    int inserts = 12;
    List<String> changes =
        List.of(
            "SPLIT PARTITION 0",
            "SET PARTITIONED BY RANGE (k) PARTITIONS 5",
            "SPLIT PARTITION 1",
            "SET PARTITIONED BY HASH (v)",
            "SET PARTITIONED BY HASH (k) PARTITIONS 9 SORTED BY (k)");
    together(
        () -> repeat(inserts / 2, "INSERT INTO raced SELECT * FROM eights"),
        () -> repeat(inserts / 2, "INSERT INTO raced SELECT * FROM twelves"),
        () -> oneByOne(changes.stream().map(change -> "ALTER TABLE raced " + change).toList()));

    assertJoinsInPlace("raced", "eights", (inserts + 1L) * ROWS, (inserts + 1) * SUM_OF_KEYS);
  }

  /**
   * The job has no exchange, so only a layout that changed since it was planned can make it plan
   * again.
   */
  @Test
  void aResplitBetweenPlanningAndBeginCausesAReplanAndARightAnswer() throws Exception {
    create("moving", "PARTITIONS 200");
    String slowToPlan =
        IntStream.range(1, 12)
            .mapToObj(i -> " JOIN moving m%d ON m%d.k = m0.k".formatted(i, i))
            .collect(
                Collectors.joining(
                    "", "CREATE OR REPLACE TABLE caught AS SELECT m0.k FROM moving m0", ""));
    List<String> replanned = List.of();
    for (int round = 0; round < 100 && replanned.isEmpty(); round++) {
      String split = "ALTER TABLE moving SPLIT PARTITION " + 2 * round;
      long headStart = 5L * (round % 20);
      together(
          () -> {
            Thread.sleep(headStart);
            return repeat(1, slowToPlan);
          },
          () -> repeat(1, split));
      assertThat(cluster.rows("SELECT count(*), sum(k) FROM caught"))
          .containsExactly(ROWS + "|" + SUM_OF_KEYS);
      replanned =
          cluster.rows("SELECT exchanges FROM system.jobs WHERE target = 'caught' AND replans > 0");
    }
    assertThat(replanned).containsExactly("0");
  }

  /** Without a history, only the reader's pin keeps its files. */
  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "'0'"})
  void aReaderNeverSeesPartOfAnOutput(String retention) throws Exception {
    String replace =
        "CREATE OR REPLACE TABLE whole PARTITIONED BY HASH (k) AS SELECT k, %d AS version FROM eights";
    cluster.execute(replace.formatted(0));
    cluster.execute("ALTER TABLE whole SET RETENTION " + retention);
    AtomicBoolean writing = new AtomicBoolean(true);
    Set<String> seen = new TreeSet<>();
    together(
        () -> {
          try {
            return oneByOne(IntStream.rangeClosed(1, 15).mapToObj(replace::formatted).toList());
          } finally {
            writing.set(false);
          }
        },
        () -> {
          while (writing.get()) {
            seen.addAll(
                cluster.rows(
                    "SELECT count(*), max(version) - min(version), min(version) FROM whole"));
          }
          return true;
        });

    assertThat(seen).hasSizeGreaterThan(1).allMatch(state -> state.startsWith(ROWS + "|0|"));
  }

  /** Each is published by itself, as it would not be if they were sent together. */
  private static boolean oneByOne(List<String> statements) throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
    return true;
  }

  private static void create(String table, String partitions) throws SQLException {
    cluster.execute(
        "CREATE TABLE %s PARTITIONED BY HASH (k) %s SORTED BY (k) AS SELECT i AS k, i %% 10 AS v FROM generate_series(1, %d) g(i)"
            .formatted(table, partitions, ROWS));
  }

  private static void assertJoinsInPlace(String left, String right, long rows, long sumOfKeys)
      throws SQLException {
    String output = left + "_" + right;
    cluster.execute(
        "CREATE TABLE %s AS SELECT a.k FROM %s a JOIN %s b ON b.k = a.k"
            .formatted(output, left, right));

    assertThat(
            cluster.rows(
                "SELECT shuffled_bytes FROM system.jobs WHERE target = '%s'".formatted(output)))
        .containsExactly("0");
    assertThat(cluster.rows("SELECT count(*), sum(k) FROM " + output))
        .containsExactly(rows + "|" + sumOfKeys);
  }

  private static boolean repeat(int times, String sql) throws SQLException {
    for (int i = 0; i < times; i++) {
      cluster.execute(sql);
    }
    return true;
  }

  private static void together(Callable<?>... clients)
      throws InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> client : Stream.of(clients).map(threads::submit).toList()) {
        client.get();
      }
    }
  }
}
