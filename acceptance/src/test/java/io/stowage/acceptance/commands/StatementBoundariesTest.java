package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A statement on several tables is one statement, and a cancel request ends only one that runs. */
final class StatementBoundariesTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @ParameterizedTest
  @CsvSource({"missing, 42P01", "v, 42809", "m, 42809"})
  void aSavepointRecoversFromATruncateOfSeveralTables(String other, String error)
      throws SQLException {
    cluster.execute(
        "CREATE TABLE a AS SELECT 1 AS n; CREATE VIEW v AS TABLE a; CREATE MATERIALIZED VIEW m AS TABLE a");
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; SAVEPOINT earlier");
      assertThatExceptionOfType(SQLException.class)
          .isThrownBy(() -> statement.execute("TRUNCATE a, " + other))
          .returns(error, SQLException::getSQLState);
      statement.execute("ROLLBACK TO earlier; COMMIT");
    }
    assertThat(cluster.column("TABLE a")).containsExactly("1");
  }

  @Test
  void aPreparedTruncateOfSeveralTablesRunsAgainIfItLosesARace() throws Exception {
    cluster.execute("CREATE TABLE a (n int); CREATE TABLE b (n int)");
    try (Connection connection = connectExtended();
        Statement statement = connection.createStatement();
        Connection other = cluster.connect();
        Statement writer = other.createStatement();
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      for (int round = 0; round < 20; round++) {
        // They are fewer than the tries that a statement gets.
        Future<?> inserts =
            thread.submit(
                () -> {
                  for (int row = 0; row < 5; row++) {
                    writer.execute("INSERT INTO a VALUES (1)");
                  }
                  return true;
                });
        assertThatCode(() -> statement.execute("TRUNCATE a, b")).doesNotThrowAnyException();
        inserts.get();
      }
    }
  }

  @Test
  void aCancelRequestToAnIdleSessionLeavesItsCursorOpen() throws SQLException {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "DECLARE c CURSOR WITH HOLD FOR SELECT i FROM generate_series(1, 500000) i ORDER BY i");
      statement.execute("FETCH 1 FROM c");
      assertThat(
              cluster.column(
                  "SELECT pg_cancel_backend(%d)"
                      .formatted(connection.unwrap(PGConnection.class).getBackendPID())))
          .containsExactly("t");
      connection.unwrap(PGConnection.class).cancelQuery();

      assertThat(CommandTestbed.column(connection, "FETCH ABSOLUTE 500000 FROM c"))
          .containsExactly("500000");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(120)
  void aCancelledJobKeepsItsProcessorTime(boolean isByItsClient) throws Exception {
    cluster.execute(
        "CREATE TABLE numbers PARTITIONED BY HASH (k) PARTITIONS 4 AS SELECT k FROM generate_series(1, 100000) k");
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      var endless =
          new FutureTask<>(
              () ->
                  statement.execute(
"""
CREATE TABLE endless AS SELECT max(md5(m || i))
FROM (SELECT max(md5(k::text)) AS m FROM numbers) first, generate_series(1, 100000000000) i"""));
      Thread.startVirtualThread(endless);
      String busy = "SELECT id FROM system.jobs WHERE target = 'endless' AND cpu_ms > 0";
      List<String> ids = List.of();
      while (ids.isEmpty() && !endless.isDone()) {
        Thread.sleep(20);
        ids = cluster.column(busy);
      }
      if (!isByItsClient) {
        cluster.execute("CANCEL JOB " + ids.getFirst());
      }
      statement.cancel();

      assertThatThrownBy(endless::get).hasMessageContaining("cancel");
      assertThat(cluster.column(busy + " AND state = 'cancelled'")).isEqualTo(ids);
    }
  }

  @Test
  @Timeout(120)
  void aJobThatAnotherSessionCancelsKeepsItsRunningTime() throws SQLException {
    var endless =
        new FutureTask<>(
            () -> {
              cluster.execute(
                  "CREATE TABLE endless AS SELECT max(md5(i::text)) FROM generate_series(1, 100000000000) i");
              return true;
            });
    Thread.startVirtualThread(endless);
    String running = "SELECT id FROM system.jobs WHERE target = 'endless' AND running_ms > 10";
    List<String> ids = cluster.column(running);
    while (ids.isEmpty() && !endless.isDone()) {
      ids = cluster.column(running);
    }
    cluster.execute("CANCEL JOB " + ids.getFirst());

    assertThat(cluster.column(running.replace("10", "0"))).isEqualTo(ids);
  }

  private Connection connectExtended() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(URI.create(cluster.url()).getPort()),
        "admin",
        CommandTestbed.PASSWORD);
  }
}
