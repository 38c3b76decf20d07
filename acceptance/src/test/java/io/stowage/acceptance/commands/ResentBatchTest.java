package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.catalog.job.JobSubmission;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed batches that pgJDBC and psqlODBC, under autocommit, cut into several transactions. */
final class ResentBatchTest {
  private static final String PYTHON = "/usr/bin/python3";
  private static final Path ODBC_SCRIPT =
      Path.of("src/test/resources/io/stowage/acceptance/clients/odbc_keyed_batch.py")
          .toAbsolutePath();
  private static final String KEY = "SET job_key = 'k'";
  private static final String INSERT = "INSERT INTO t VALUES (?)";
  private static final String COUNTS = "SELECT count(*) || ' ' || count(DISTINCT k) FROM t";

  /** pgJDBC sends a Sync after 255. */
  private static final int ROWS = 300;

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private final int port = URI.create(cluster.url()).getPort();

  @BeforeEach
  void createTable() throws SQLException {
    cluster.execute("CREATE TABLE t (k int, note text)");
  }

  @ParameterizedTest
  @CsvSource({"true, 200, true", "true, 300, false", "false, 200, true"})
  void aJdbcBatchIsStoredOnceThoughItsConnectionIsLost(
      boolean isPrepared, int lostAfter, boolean isPartPublished) throws Exception {
    try (var relay = new SyncCuttingRelay(port, lostAfter, isPartPublished);
        Connection broken = connect(relay.port())) {
      assertThat(sendBatch(broken, isPrepared, 0)).isEqualTo("08006");
    }
    assertThat(cluster.column(COUNTS)).containsExactly("255 255");

    try (Connection connection = connect(port)) {
      assertThat(sendBatch(connection, isPrepared, 0)).isEqualTo("300 rows");
      assertThat(sendBatch(connection, isPrepared, 0)).isEqualTo("300 rows");
      assertThat(sendBatch(connection, isPrepared, 1)).as("another last row").isEqualTo("22023");
    }
    assertThat(cluster.column(COUNTS)).containsExactly("300 300");
    assertThat(cluster.column("SELECT job_key FROM system.jobs WHERE job_key IS NOT NULL"))
        .containsExactly("k", "k (batch part 2)");
  }

  @ParameterizedTest
  @CsvSource({"row by row, true", "row by row, false", "fast, true", "fast, false"})
  void anOdbcBatchIsStoredOnceThoughItsConnectionIsLost(String mode, boolean isRowPublished)
      throws Exception {
    ExternalProcessRun.run(
            PYTHON, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()")
        .require("python3-pyodbc and odbc-postgresql");
    try (var relay = new SyncCuttingRelay(port, 4, isRowPublished)) {
      assertThat(
              ExternalProcessRun.run(
                      PYTHON, "-B", ODBC_SCRIPT, relay.port(), CommandTestbed.PASSWORD, mode)
                  .err())
          .contains("08S01");
    }
    assertThat(cluster.column(COUNTS)).containsAnyOf("3 3", "4 4");

    for (int sending = 0; sending < 2; sending++) {
      ExternalProcessRun.run(PYTHON, "-B", ODBC_SCRIPT, port, CommandTestbed.PASSWORD, mode)
          .succeeded();
      assertThat(cluster.column(COUNTS)).containsExactly("10 10");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"RESET job_key", "SET job_key = ''", "SELECT 1", "BEGIN; COMMIT", "DISCARD ALL"})
  void aBatchEndsWithOtherWork(String other) throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connectAsOdbc();
          Statement statement = connection.createStatement();
          PreparedStatement insert = connection.prepareStatement(INSERT)) {
        insert.setInt(1, 1);
        statement.execute(KEY);
        insert.execute();
        insert.execute();
        statement.execute(other);
        insert.execute();
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("4 1");
  }

  @Test
  void aPreparedWriteAfterAKeyedOneRunsEveryTime() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connect(port);
          Statement statement = connection.createStatement();
          PreparedStatement insert = connection.prepareStatement(INSERT)) {
        insert.setInt(1, 1);
        statement.execute(KEY);
        insert.execute();
        insert.execute();
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @Test
  void anOdbcBatchEndsWithItsCursor() throws Exception {
    ExternalProcessRun.run(
            PYTHON, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()")
        .require("python3-pyodbc and odbc-postgresql");
    for (int sending = 0; sending < 2; sending++) {
      ExternalProcessRun.run(PYTHON, "-B", ODBC_SCRIPT, port, CommandTestbed.PASSWORD, "pooled")
          .succeeded();
    }
    assertThat(cluster.column(COUNTS)).containsExactly("12 10");
  }

  /** The statements are those of psycopg2's execute_values. The last is no page of the batch. */
  @Test
  void pagesOfValuesAreStoredOnce() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connect(port);
          Statement statement = connection.createStatement()) {
        statement.execute(KEY);
        for (int first = 0; first < 250; first += 100) {
          statement.execute(
              IntStream.range(first, Math.min(first + 100, 250))
                  .mapToObj("(%d,'a,(b')"::formatted)
                  .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
        }
        statement.execute("INSERT INTO t VALUES (0, 'a')");
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("252 250");
  }

  @Test
  void aWriteWithoutParametersIsNoPartOfTheJobBeforeIt() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connect(port);
          Statement statement = connection.createStatement()) {
        statement.execute(KEY);
        statement.execute("INSERT INTO t VALUES (1)");
        statement.execute("INSERT INTO t VALUES (1)");
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongBatchEndsWithAWriteOfTheOtherKind(boolean isPrepared) throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connect(port);
          PreparedStatement later =
              connection.prepareStatement(isPrepared ? INSERT.replace('?', '0') : INSERT)) {
        assertThat(sendBatch(connection, isPrepared, 100, 0)).isEqualTo("100 rows");
        if (!isPrepared) {
          later.setInt(1, 0);
        }
        later.execute();
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("102 101");
  }

  @Test
  void eachPartKeepsItsOutcomeThoughOneFailsAndTheTableIsGone() throws SQLException {
    for (String afterwards : List.of("DROP TABLE t", "SELECT 1")) {
      List<String> told = new ArrayList<>();
      try (Connection connection = connectAsOdbc();
          Statement statement = connection.createStatement();
          PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (6 / ?)")) {
        statement.execute("SET job_key = '%s'".formatted("k".repeat(JobSubmission.MAX_KEY_CHARS)));
        for (int divisor : List.of(1, 0, 2)) {
          insert.setInt(1, divisor);
          try {
            told.add(insert.executeUpdate() + " row");
          } catch (SQLException e) {
            told.add(e.getSQLState());
          }
        }
      }
      assertThat(told).containsExactly("1 row", "22012", "1 row");
      cluster.execute(afterwards);
    }
  }

  private static String sendBatch(Connection connection, boolean isPrepared, int addedToLast) {
    return sendBatch(connection, isPrepared, ROWS, addedToLast);
  }

  private static String sendBatch(
      Connection connection, boolean isPrepared, int rows, int addedToLast) {
    try (Statement statement = connection.createStatement();
        PreparedStatement insert = connection.prepareStatement(INSERT)) {
      statement.execute(KEY);
      for (int row = 1; row <= rows; row++) {
        int value = row == rows ? row + addedToLast : row;
        insert.setInt(1, value);
        insert.addBatch();
        statement.addBatch(INSERT.replace("?", Integer.toString(value)));
      }
      return IntStream.of((isPrepared ? insert : statement).executeBatch()).sum() + " rows";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Sends psqlODBC's first query as that does, after which single writes count as a batch. */
  private Connection connectAsOdbc() throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/stowage?preferQueryMode=extendedForPrepared"
                .formatted(port),
            "admin",
            CommandTestbed.PASSWORD);
    try (Statement statement = connection.createStatement()) {
      statement.execute("select oid, typbasetype from pg_type where typname = 'lo'");
    }
    return connection;
  }

  private static Connection connect(int port) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(port), "admin", CommandTestbed.PASSWORD);
  }
}
