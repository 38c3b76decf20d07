package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.faults.inject.ConditionPoller;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * Clients write and read two tables of a recorded cluster that has just been migrated, while all
 * its nodes are killed and started again, and the upgrade is finalized.
 */
final class UpgradeUnderLoadTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final List<String> TABLES = List.of("early.hashed", "late.hashed");

  /** After these, a write is sent again under its key. */
  private static final String UNDECIDED = "08...|57P0.|40003|53000";

  /** A job may fail with these while nodes are away, and has then written nothing. */
  private static final String FAILED = "58...|40001";

  private final AtomicInteger lastId = new AtomicInteger(-1000);
  private final AtomicInteger reads = new AtomicInteger();
  private final Set<String> confirmed = ConcurrentHashMap.newKeySet();
  private volatile boolean isOver;

  @Test
  void everyConfirmedWriteIsKeptOnceBesideTheRecordedRows() throws Exception {
    var recording = new RecordedCluster(6);
    try (var cluster = new MultiProcessTestCluster(recording::unpack, RecordedCluster.AS_RECORDED);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> clients =
          List.of(
              threads.submit(() -> write(cluster)),
              threads.submit(() -> write(cluster)),
              threads.submit(() -> read(cluster)));
      try {
        awaitProgress(clients);
        cluster.nodes().values().forEach(node -> cluster.signal("KILL", node));
        cluster.stowage("down").succeeded();
        cluster.stowage("up").succeeded();
        awaitProgress(clients);
        assertThat(cluster.stowage("upgrade").succeeded()).contains("--finalize");
        assertThat(cluster.stowage("upgrade", "--finalize").succeeded())
            .doesNotContain("--finalize");
        awaitProgress(clients);
      } finally {
        isOver = true;
      }
      for (Future<Boolean> client : clients) {
        client.get();
      }

      for (String table : TABLES) {
        assertThat(cluster.rows("SELECT id FROM %s WHERE id < -1000".formatted(table)))
            .containsExactlyInAnyOrderElementsOf(confirmed);
        cluster.execute("DELETE FROM %s WHERE id < -1000".formatted(table));
      }
      try (var check = new RecordedAnswerCheck(cluster)) {
        check.each(recording.answersIn(cluster.folder()).tables().values(), check::expect);
      }
    }
  }

  private void awaitProgress(List<Future<Boolean>> clients) throws Exception {
    int written = confirmed.size();
    int read = reads.get();
    boolean came =
        ConditionPoller.until(
            PATIENCE,
            () ->
                clients.stream().anyMatch(Future::isDone)
                    || (confirmed.size() > written + 4 && reads.get() > read + 1));
    for (Future<Boolean> client : clients) {
      if (client.isDone()) {
        client.get();
      }
    }
    assertThat(came).as("the clients get on").isTrue();
  }

  private boolean write(MultiProcessTestCluster cluster) throws Exception {
    while (!isOver) {
      int id = lastId.decrementAndGet();
      assertThat(ConditionPoller.until(PATIENCE, () -> send(cluster, id))).isTrue();
    }
    return true;
  }

  /** Returns whether the outcome is known. */
  private boolean send(MultiProcessTestCluster cluster, int id) {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET job_key = 'load%d'".formatted(id));
      statement.execute("BEGIN");
      for (String table : TABLES) {
        statement.execute("INSERT INTO %s (id) VALUES (%d)".formatted(table, id));
      }
      statement.execute("COMMIT");
      confirmed.add(Integer.toString(id));
      return true;
    } catch (SQLException e) {
      return excusedState(e).matches(FAILED);
    }
  }

  private boolean read(MultiProcessTestCluster cluster) throws InterruptedException {
    while (!isOver) {
      try {
        assertThat(
                cluster.rows(
                    "SELECT id FROM (SELECT id FROM early.hashed UNION ALL SELECT id FROM late.hashed) u WHERE id < -1000 GROUP BY id HAVING count(*) <> 2"))
            .as("writes that are seen in part, or twice")
            .isEmpty();
        reads.incrementAndGet();
      } catch (SQLException e) {
        var _ = excusedState(e);
        Thread.sleep(50);
      }
    }
    return true;
  }

  private static String excusedState(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    assertThat(state).as("%s", error).matches(UNDECIDED + "|" + FAILED);
    return state;
  }
}
