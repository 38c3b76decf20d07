package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.catalog.job.JobSubmission;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  private static final String DECLARE = "SET job_key_scope = batch";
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

    try (Connection connection = connectDeclared()) {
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

    try (var relay = new SyncCuttingRelay(port, 4, isRowPublished)) {
      assertThat(sendByOdbc(relay.port(), mode, "batch").err()).contains("08S01");
    }
    assertThat(cluster.column(COUNTS)).containsAnyOf("3 3", "4 4");

    for (int sending = 0; sending < 2; sending++) {
      sendByOdbc(port, mode, "batch").succeeded();
      assertThat(cluster.column(COUNTS)).containsExactly("10 10");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "RESET job_key, batch",
    "SET job_key TO DEFAULT, batch",
    "DISCARD ALL, batch",
    "RESET job_key, transaction",
    "SET job_key = '', transaction",
    "DISCARD ALL, transaction",
    "SELECT 1, transaction",
    "BEGIN; COMMIT, transaction",
    "DELETE FROM t WHERE false, transaction"
  })
  void aWriteAfterTheEndOfABatchRunsEveryTime(String end, String scope) throws SQLException {
    String insert = INSERT.replace('?', '1');
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send("SET job_key_scope = " + scope, KEY, insert, end, insert)).isEmpty();
    }
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (1)",
        "EXECUTE p",
        "INSERT INTO t VALUES (1); DELETE FROM t WHERE false"
      })
  void aWriteThatMayRepeatAPartIsRefusedUntilItsClientSaysWhich(String write) throws SQLException {
    String start = "PREPARE p AS INSERT INTO t VALUES (1); " + KEY;
    assertThat(send(start, write)).isEmpty();
    assertThat(send(start, write, write)).as("the second part has no job yet").isEmpty();

    assertThat(send(start, write, write, write)).containsExactly("55000", "55000");
    assertThat(send(start, write, write, DECLARE, write)).containsExactly("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");

    assertThat(send(start, write, write, "RESET job_key", write)).containsExactly("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @Test
  void aDeclaredBatchGoesOnThroughQueriesAndTransactions() throws SQLException {
    String second = "BEGIN; INSERT INTO t VALUES (2); ";
    String last = "UPDATE t SET k = k * 10";
    assertThat(
            send(
                DECLARE,
                KEY,
                "INSERT INTO t VALUES (1)",
                second + "ROLLBACK",
                second + "COMMIT",
                "TABLE t",
                last))
        .isEmpty();
    assertThat(
            send(
                DECLARE,
                KEY,
                "INSERT INTO t VALUES (1)",
                "TABLE t",
                second + "COMMIT",
                last,
                "INSERT INTO t VALUES (3)"))
        .isEmpty();

    assertThat(cluster.column("TABLE t")).containsExactly("10", "20", "3");
  }

  @Test
  void aJdbcListOfStatementsMayGoOnWithAnotherTable() throws SQLException {
    cluster.execute("CREATE TABLE u (k int)");
    String[] parts = {
      KEY, "INSERT INTO u VALUES (1); INSERT INTO u VALUES (2)", "INSERT INTO t VALUES (1)"
    };

    assertThat(send(parts)).isEmpty();
    assertThat(send(parts)).containsExactly("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("1 1");
  }

  @ParameterizedTest
  @CsvSource({"batch, SELEC", "batch, DEALLOCATE p", "transaction, DEALLOCATE p"})
  void anErrorBeforeTheFirstWriteDoesNotDropTheKey(String scope, String failing)
      throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send("SET job_key_scope = " + scope, KEY, failing, INSERT.replace('?', '1')))
          .hasSize(1);
    }
    assertThat(cluster.column(COUNTS)).containsExactly("1 1");
  }

  @Test
  void aWriteThatGetsItsOwnKeyIsNoPart() throws SQLException {
    String insert = INSERT.replace('?', '1');
    assertThat(send(KEY, insert, insert, insert + "; SET job_key = 'l'")).isEmpty();
    try (Connection simple = cluster.connect();
        Statement statement = simple.createStatement()) {
      for (String text :
          List.of(KEY, insert, "SELECT set_config('job_key', 'm', false); " + insert)) {
        statement.execute(text);
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("4 1");
  }

  @Test
  void eachPartKeepsItsOutcomeThoughOneFailsAndTheTableIsGone() throws SQLException {
    for (String afterwards : List.of("DROP TABLE t", "SELECT 1")) {
      List<String> told = new ArrayList<>();
      try (Connection connection = connectDeclared();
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRepeatOfAnUndeclaredJdbcBatchIsRefused(boolean isPrepared) throws SQLException {
    for (String told : List.of("300 rows", "55000")) {
      try (Connection connection = connect(port)) {
        assertThat(sendBatch(connection, isPrepared, 0)).isEqualTo(told);
      }
      assertThat(cluster.column(COUNTS)).containsExactly("300 300");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"row by row", "fast"})
  void soIsThatOfAnOdbcBatch(String mode) throws Exception {
    sendByOdbc(port, mode, "transaction").succeeded();

    assertThat(sendByOdbc(port, mode, "transaction").err()).contains("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("10 10");
  }

  @Test
  void theNextBorrowerOfAnOdbcConnectionIsNeverSkipped() throws Exception {
    sendByOdbc(port, "pooled", "transaction").succeeded();
    assertThat(cluster.column(COUNTS)).containsExactly("11 10");

    assertThat(sendByOdbc(port, "pooled", "transaction").err()).contains("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("11 10");

    sendByOdbc(port, "pooled", "batch").succeeded();
    assertThat(cluster.column(COUNTS)).containsExactly("12 10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE t SET k = 0 WHERE k > 1", "SELECT k FROM t WHERE k > 1"})
  void aDeclaredBatchIsResumedPastATransactionThatWasRolledBack(String probe) throws SQLException {
    for (int rows = 1; rows <= 4; rows++) {
      try (Connection connection = connectDeclared();
          Statement statement = connection.createStatement()) {
        statement.execute(KEY);
        statement.execute("INSERT INTO t VALUES (1)");
        for (int tries = 0; tries < 2; tries++) {
          statement.execute("BEGIN");
          boolean hasRows =
              statement.execute(probe)
                  ? statement.getResultSet().next()
                  : statement.getUpdateCount() > 0;
          assertThat(hasRows).as("the first sending's answer").isFalse();
          statement.execute("ROLLBACK");
        }
        for (int row = 2; row <= rows; row++) {
          statement.execute("INSERT INTO t VALUES (%d)".formatted(row));
        }
      }
      assertThat(cluster.column(COUNTS)).containsExactly(rows + " " + rows);
    }
  }

  @Test
  void whatWasRolledBackIsNotAcknowledgedAsCommitted() throws SQLException {
    String first = "INSERT INTO t VALUES (1)";
    String second = "BEGIN; INSERT INTO t VALUES (2); ";
    assertThat(send(DECLARE, KEY, first, second + "ROLLBACK", "INSERT INTO t VALUES (3)"))
        .isEmpty();

    assertThat(send(DECLARE, KEY, first, second + "COMMIT")).containsExactly("22023");
    assertThat(cluster.column("TABLE t")).containsExactly("1", "3");
  }

  @Test
  void aResetOfAllEndsABatchAlsoAfterADriversBegin() throws SQLException {
    String insert = INSERT.replace('?', '1');
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send(DECLARE, KEY, insert, "BEGIN", "RESET ALL", insert, "COMMIT")).isEmpty();
    }
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aBatchIsNotResumedFromAnotherTemporaryTable(String form) throws SQLException {
    cluster.execute(
        "CREATE VIEW drawn AS SELECT k, random() AS lot FROM generate_series(1, 1000) k");
    String create = "CREATE TEMP TABLE s (k int, lot float8 DEFAULT random());";
    for (String fill :
        List.of(
            "CREATE TEMP TABLE s AS SELECT k, random() AS lot FROM generate_series(1, 1000) k",
            "CREATE TEMP TABLE s AS TABLE drawn",
            create + "INSERT INTO s VALUES (1), (2)",
            create + "INSERT INTO s VALUES (1, 0); UPDATE s SET lot = random()",
            "CREATE TEMP TABLE s (k int, lot float8); INSERT INTO s VALUES (1, random())",
            "CREATE TEMP TABLE s AS SELECT 1 AS k; ALTER TABLE s ADD lot float8 DEFAULT random()")) {
      String first = fill + "; INSERT INTO t SELECT k FROM s WHERE lot < 0.5";
      assertThat(send(batch(fill, form, first))).as(fill).isEmpty();
      List<String> stored = cluster.column(COUNTS);

      assertThat(
              send(batch(fill, form, first + "; INSERT INTO t SELECT k FROM s WHERE lot >= 0.5")))
          .as(fill)
          .containsExactly("42P01");
      assertThat(cluster.column(COUNTS)).isEqualTo(stored);
    }
  }

  @ParameterizedTest
  @CsvSource({"%s, true", "%s, false", "BEGIN; %s; COMMIT, true", "BEGIN; %s; COMMIT, false"})
  void aBatchWithATemporaryTableIsResumedFromAnyPart(String form, boolean reconnects)
      throws SQLException {
    List<String> parts =
        List.of(
            "DROP TABLE IF EXISTS s",
            "CREATE TEMP TABLE s (k int, kind int, at timestamptz DEFAULT now(), j jsonb, a int[], b bytea)",
            "CREATE UNIQUE INDEX i ON s (kind)",
            "ALTER INDEX i RENAME TO j",
            "DROP INDEX j",
            "INSERT INTO s SELECT k, 1 FROM generate_series(1, 9) k ON CONFLICT DO NOTHING",
            "INSERT INTO t SELECT k, at::text FROM s WHERE k < 5",
            "ALTER TABLE s RENAME TO r",
            "INSERT INTO t SELECT k, at::text FROM r WHERE k >= 5",
            "DROP TABLE r",
            "INSERT INTO t SELECT 10, max(note) FROM t");
    for (int cut = 1; cut <= parts.size(); cut++) {
      String[] first = batch("cut " + cut, form, String.join(";", parts.subList(0, cut)));
      String[] whole = batch("cut " + cut, form, String.join(";", parts));
      if (reconnects) {
        assertThat(send(first)).isEmpty();
      }
      assertThat(send(reconnects ? whole : ObjectArrays.concat(first, whole, String.class)))
          .as("cut after %d", cut)
          .isEmpty();
      assertThat(cluster.column(COUNTS + " GROUP BY note")).containsExactly("10 10");
      cluster.execute("TRUNCATE t");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE s", "BEGIN; DROP TABLE s; COMMIT"})
  void theDropOfATemporaryTableCanBeRepeatedInItsSession(String drop) throws SQLException {
    assertThat(send("CREATE TEMP TABLE s (k int)", KEY, drop, KEY, drop)).isEmpty();
  }

  @Test
  void aBatchIsNotResumedFromATemporaryTableWithOtherTypes() throws SQLException {
    cluster.execute("CREATE TABLE model (a numeric(5, 2))");
    String first = "CREATE TEMP TABLE s (LIKE model); INSERT INTO s VALUES (1.55)";
    String last = "; INSERT INTO t SELECT a * 100 FROM s";
    assertThat(send(batch("k", "%s", first))).isEmpty();
    assertThat(send(batch("k", "%s", first + last))).isEmpty();
    cluster.execute("ALTER TABLE model ALTER a TYPE numeric(5, 0)");

    assertThat(send(batch("k", "%s", first + last + last))).containsExactly("42P01");
    assertThat(cluster.column("TABLE t")).containsExactly("155");
  }

  @Test
  void aTransactionThatWasCutOffAtAnErrorGetsThatErrorAgain() throws SQLException {
    String failing = "BEGIN; SAVEPOINT p; INSERT INTO t VALUES (1 / 0)";
    String other = "INSERT INTO t VALUES (9)";
    assertThat(send(KEY, failing)).containsExactly("22012");

    assertThat(send(KEY, failing, "ROLLBACK TO p", other, "COMMIT"))
        .containsExactly("22012", "22012");
    assertThat(send(KEY, "BEGIN", other, "COMMIT")).containsExactly("22023");
    assertThat(cluster.column("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        KEY + "|DELETE FROM t; ROLLBACK",
        "BEGIN; " + KEY + "|DELETE FROM t; ROLLBACK",
        KEY + "; INSERT INTO t SELECT 1 WHERE false|DELETE FROM t; ROLLBACK"
      })
  void aMessageThatRollsBackKeepsItsOwnRowCount(String messages) throws SQLException {
    cluster.execute("INSERT INTO t VALUES (1), (2), (3)");
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connectDeclared();
          Statement statement = connection.createStatement()) {
        for (String message : Splitter.on('|').split(messages)) {
          statement.execute(message);
        }
        assertThat(statement.getUpdateCount()).isEqualTo(3);
        statement.execute("INSERT INTO t VALUES (4)");
      }
    }
    assertThat(cluster.column(COUNTS)).containsExactly("4 4");
  }

  @Test
  void theTransactionsOfADeclaredBatchWriteTheirTemporaryTablesAgain() throws SQLException {
    String create = "BEGIN; CREATE TEMP TABLE s (k int); COMMIT";
    String fill = "BEGIN; INSERT INTO s VALUES (7); COMMIT";
    assertThat(send(DECLARE, KEY, create, fill)).isEmpty();
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send(DECLARE, KEY, create, fill, KEY, create, fill, "INSERT INTO t TABLE s"))
          .isEmpty();
    }
    assertThat(cluster.column("TABLE t")).containsExactly("7");
  }

  @Test
  void aDropOfIndexesThatFailsHasDroppedNone() throws SQLException {
    cluster.execute("CREATE UNIQUE INDEX i ON t (k); ALTER TABLE t ADD CONSTRAINT c UNIQUE (note)");
    for (int sending = 0; sending < 2; sending++) {
      assertThat(
              send(
                  KEY,
                  "BEGIN; SAVEPOINT p",
                  "DROP INDEX i, c",
                  "ROLLBACK TO p",
                  "INSERT INTO t VALUES (1)",
                  "COMMIT"))
          .containsExactly("2BP01");
    }
    assertThat(send("INSERT INTO t VALUES (1)")).containsExactly("23505");
  }

  @Test
  void theRepeatOfAnAnalyzeThatFailedFailsToo() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send(KEY, "BEGIN", "ANALYZE missing", "COMMIT")).containsExactly("42P01");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "extended, 1",
    "extended, 100",
    "extended&reWriteBatchedInserts=true, 1000",
    "simple, 1",
    "simple, 100"
  })
  void aJdbcLoopOfPagesThatIsCutIsStoredOnce(String mode, int page) throws SQLException {
    int cut = 2;
    String url =
        "jdbc:postgresql://127.0.0.1:%d/stowage?preferQueryMode=%s&options=-c%%20job_key_scope="
            .formatted(port, mode);
    assertThat(sendPages(url + "transaction", page, cut)).isEqualTo("done");
    assertThat(sendPages(url + "transaction", page, 4)).isEqualTo("55000");
    assertThat(cluster.column(COUNTS)).containsExactly(cut * page + " " + cut * page);

    assertThat(sendPages(url + "batch", page, 4)).isEqualTo("done");
    assertThat(cluster.column(COUNTS)).containsExactly(4 * page + " " + 4 * page);
  }

  @ParameterizedTest
  @CsvSource({
    "psql, 1, 1",
    "psql, 1, 2",
    "psql, 1, 3",
    "psql, 100, 1",
    "psql, 100, 2",
    "psql, 100, 3",
    "psql, 1000, 1",
    "psql, 1000, 2",
    "psql, 1000, 3",
    "node, 1, 1",
    "node, 1, 2",
    "node, 1, 3",
    "node, 100, 1",
    "node, 100, 2",
    "node, 100, 3",
    "node, 1000, 1",
    "node, 1000, 2",
    "node, 1000, 3",
    "odbc, 1, 1",
    "odbc, 100, 2",
    "odbc, 1000, 3"
  })
  void soIsThatOfAnotherClient(String client, int page, int cut) throws SQLException {
    sendBy(client, "transaction", page, cut).succeeded();

    ExternalProcessRun undeclared = sendBy(client, "transaction", page, 4);
    int stored = page * (undeclared.err().contains("SET job_key_scope = batch") ? cut : 4);
    assertThat(cluster.column(COUNTS))
        .as("cut after %d", cut)
        .containsExactly(stored + " " + stored);
    sendBy(client, "batch", page, 4).succeeded();
    assertThat(cluster.column(COUNTS))
        .as("cut after %d", cut)
        .containsExactly(4 * page + " " + 4 * page);
  }

  private ExternalProcessRun sendBy(String client, String scope, int page, int pages) {
    if (client.equals("node")) {
      String modules =
          "NODE_PATH=%s:/usr/share/nodejs"
              .formatted(Path.of("../.ci/node_modules").toAbsolutePath());
      ExternalProcessRun.run("env", modules, "node", "-e", "require('pg')")
          .require("node and its package pg");
      return ExternalProcessRun.run(
          "env",
          modules,
          "node",
          ODBC_SCRIPT.resolveSibling("node_keyed_batch.js"),
          cluster.url(),
          scope,
          page,
          pages);
    }
    if (client.equals("odbc")) {
      requireOdbc();
      return ExternalProcessRun.run(
          PYTHON,
          "-B",
          ODBC_SCRIPT.resolveSibling("odbc_keyed_pages.py"),
          port,
          CommandTestbed.PASSWORD,
          scope,
          page,
          pages);
    }
    ExternalProcessRun.run("env", "psql", "--version").require("psql");
    List<Object> command =
        new ArrayList<>(
            List.of(
                "psql",
                cluster.url(),
                "-X",
                "-vON_ERROR_STOP=1",
                "-cSET job_key_scope = " + scope,
                "-c" + KEY));
    for (int sent = 0; sent < pages; sent++) {
      command.add(
          IntStream.range(sent * page, (sent + 1) * page)
              .mapToObj("(%d)"::formatted)
              .collect(Collectors.joining(",", "-cINSERT INTO t VALUES ", "")));
    }
    return ExternalProcessRun.run(command.toArray());
  }

  private static String sendPages(String url, int page, int pages) {
    try (Connection connection =
            DriverManager.getConnection(url, "admin", CommandTestbed.PASSWORD);
        Statement statement = connection.createStatement();
        PreparedStatement insert = connection.prepareStatement(INSERT)) {
      statement.execute(KEY);
      for (int row = 1; row <= page * pages; row++) {
        insert.setInt(1, row);
        insert.addBatch();
        if (row % page == 0) {
          insert.executeBatch();
        }
      }
      return "done";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static void requireOdbc() {
    ExternalProcessRun.run(
            PYTHON, "-c", "import pyodbc; assert 'PostgreSQL Unicode' in pyodbc.drivers()")
        .require("python3-pyodbc and odbc-postgresql");
  }

  private static ExternalProcessRun sendByOdbc(int port, String mode, String scope)
      throws Exception {
    requireOdbc();
    return ExternalProcessRun.run(
        PYTHON, "-B", ODBC_SCRIPT, port, CommandTestbed.PASSWORD, mode, scope);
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

  private static String[] batch(String key, String form, String parts) {
    return Stream.concat(
            Stream.of(DECLARE, "SET job_key = '%s'".formatted(key)),
            Splitter.on(';').splitToStream(parts).map(form::formatted))
        .toArray(String[]::new);
  }

  /** Sends each text by itself on one connection, and returns the SQLSTATEs of those that fail. */
  private List<String> send(String... texts) throws SQLException {
    return sendAndClose(connect(port), texts);
  }

  private List<String> sendSimply(String... texts) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/stowage?preferQueryMode=simple".formatted(port);
    return sendAndClose(DriverManager.getConnection(url, "admin", CommandTestbed.PASSWORD), texts);
  }

  private static List<String> sendAndClose(Connection connection, String... texts)
      throws SQLException {
    List<String> errors = new ArrayList<>();
    try (connection;
        Statement statement = connection.createStatement()) {
      for (String text : texts) {
        try {
          statement.execute(text);
        } catch (SQLException e) {
          errors.add(e.getSQLState());
        }
      }
    }
    return errors;
  }

  private Connection connectDeclared() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage?options=-c%%20job_key_scope=batch".formatted(port),
        "admin",
        CommandTestbed.PASSWORD);
  }

  private static Connection connect(int port) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(port), "admin", CommandTestbed.PASSWORD);
  }

  @Test
  void aKeyWhoseSetIsCommittedNeitherSkipsNorDoublesTheNextWork() throws SQLException {
    String insert = INSERT.replace('?', '1');
    assertThat(sendSimply("BEGIN", KEY, "COMMIT", "BEGIN", insert, "COMMIT")).isEmpty();
    assertThat(sendSimply("BEGIN", KEY, "COMMIT", "BEGIN", "TABLE t", insert, "COMMIT"))
        .contains("55000");
    assertThat(sendSimply("BEGIN", KEY, "COMMIT", insert)).contains("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("1 1");

    assertThat(sendSimply("BEGIN", DECLARE, KEY, "COMMIT", "BEGIN", insert, "COMMIT", insert))
        .isEmpty();
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");

    assertThat(sendSimply("BEGIN", KEY, "COMMIT", "RESET job_key", insert)).isEmpty();
    assertThat(sendSimply("BEGIN", KEY, "SELECT count(*) FROM pg_class", "COMMIT", insert))
        .containsExactly("55000");
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @Test
  void aQueryOfADeclaredBatchWhoseRowsWereNotKeptIsNotRunAgain() throws SQLException {
    String insert = INSERT.replace('?', '1');
    String query = "TABLE t; SET broadcast = off";
    assertThat(send(DECLARE, KEY, insert, query, insert)).isEmpty();

    assertThat(send(DECLARE, KEY, insert, query, insert)).contains("0A000");
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "80000, 0A000"})
  void aQueryThatSetMaxRowsCutsDoesNotReadThePresent(int rows, String told) throws SQLException {
    String query =
        "SELECT n, md5(i::text) FROM (SELECT count(*) n FROM t) c, generate_series(1, %d) i";
    assertThat(cutQueryOfBatch(query.formatted(rows), false)).isEqualTo("1");
    assertThat(cutQueryOfBatch(query.formatted(rows), true))
        .as("no part has followed")
        .isEqualTo("1");
    assertThat(cutQueryOfBatch(query.formatted(rows), true)).isEqualTo(told);
    assertThat(cluster.column(COUNTS)).containsExactly("2 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT now()",
        "SELECT localtimestamp",
        "SELECT gen_random_uuid()",
        "SELECT count(*) FROM read_csv('%s')",
        "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM system.tables)"
      })
  void soDoesNoQueryOfFilesOrTheClock(String form, @TempDir Path folder) throws Exception {
    cluster.execute("CREATE LOCATION inbox '%s'".formatted(folder.toRealPath()));
    String query = form.formatted(folder.toRealPath());
    Files.writeString(folder.resolve("1.csv"), "id,depot\n1,HAM\n");
    String first = cutQueryOfBatch(query, true);
    Files.writeString(folder.resolve("2.csv"), "id,depot\n2,HAM\n");

    assertThat(cutQueryOfBatch(query, true)).isEqualTo(first);
    assertThat(cluster.column(COUNTS)).containsExactly("2 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "1 / 0"})
  void aBatchThatIsDeclaredInItsFirstPartOutlastsItsRollback(String value) throws SQLException {
    String first = "INSERT INTO t VALUES (%s)".formatted(value);
    String next = "BEGIN; INSERT INTO t VALUES (2); COMMIT";
    for (int sending = 0; sending < 2; sending++) {
      assertThat(send("BEGIN", DECLARE, KEY, first, "ROLLBACK", next, next))
          .hasSize(value.equals("1") ? 0 : 1);
    }
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");
  }

  @Test
  void aBatchGoesOnPastAPartThatFailedUnderASavepoint() throws SQLException {
    String failing = "BEGIN; SAVEPOINT p; INSERT INTO t VALUES (1 / 0)";
    String next = "BEGIN; INSERT INTO t VALUES (1); COMMIT";
    assertThat(send(DECLARE, KEY, failing, "ROLLBACK TO p", "ROLLBACK", next))
        .containsExactly("22012");

    assertThat(send(DECLARE, KEY, failing, "ROLLBACK TO p", "ROLLBACK", next, next))
        .containsExactly("22012");
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");
  }

  @Test
  void aQueryThatWasRolledBackIsDescribedAsItWasThen() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      try (Connection connection = connectDeclared();
          Statement statement = connection.createStatement();
          PreparedStatement query = connection.prepareStatement("SELECT n FROM stage")) {
        for (String text : List.of(KEY, "CREATE TABLE stage AS SELECT 1 AS n", "BEGIN")) {
          statement.execute(text);
        }
        assertThat(query.getMetaData().getColumnTypeName(1)).isEqualTo("int4");
        assertThat(query.executeQuery().next()).isTrue();
        statement.execute("ROLLBACK");
        statement.execute("DROP TABLE stage");
      }
    }
  }

  private String cutQueryOfBatch(String query, boolean goesOn) {
    try (Connection connection = connectDeclared();
        Statement statement = connection.createStatement()) {
      statement.setMaxRows(1);
      statement.execute(KEY);
      statement.execute("INSERT INTO t VALUES (1)");
      ResultSet rows = statement.executeQuery(query);
      assertThat(rows.next()).isTrue();
      String first = rows.getString(1);
      if (goesOn) {
        statement.execute("INSERT INTO t VALUES (2)");
      }
      return first;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  @Test
  void aKeyThatATransactionHasLeftUnusedNeverGuesses() throws SQLException {
    String insert = INSERT.replace('?', '1');
    int stored = 0;
    for (String leaving : List.of("BEGIN|%s|COMMIT", "BEGIN; %s; COMMIT", "%s|BEGIN|COMMIT")) {
      for (String work :
          List.of(
              "%s",
              "BEGIN|%s|COMMIT", "TABLE t; %s", "BEGIN|DELETE FROM t|ROLLBACK|BEGIN|%s|COMMIT")) {
        for (boolean isSimple : List.of(true, false)) {
          String key = "SET job_key = 'k%d'".formatted(stored++);
          String all = leaving.formatted(key) + "|" + work.formatted(insert);
          String[] texts = Splitter.on('|').splitToStream(all).toArray(String[]::new);
          assertThat(isSimple ? sendSimply(texts) : send(texts)).as(all).isEmpty();
          assertThat(isSimple ? sendSimply(texts) : send(texts)).as(all).contains("55000");
          assertThat(
                  send(
                      key,
                      work.replace('|', ';')
                          .formatted(insert)
                          .replace("BEGIN;DELETE FROM t;ROLLBACK;", "")))
              .as("the key names all of: " + all)
              .isEmpty();
          assertThat(cluster.column(COUNTS)).as(all).containsExactly(stored + " 1");
        }
      }
    }
  }

  @Test
  void norDoesItForAQueryThatItsJobHad() throws SQLException {
    assertThat(send("BEGIN", KEY, "COMMIT", "TABLE t")).isEmpty();

    assertThat(send("BEGIN", KEY, "COMMIT", "TABLE t")).containsExactly("55000");
    assertThat(send("BEGIN", KEY, "COMMIT", "SELECT k FROM t", "RESET job_key", "TABLE t"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLocalKeyEndsWithItsTransactionThoughThatHasNoWork(boolean isSimple) throws SQLException {
    String key = "SET LOCAL job_key = 'k'";
    String insert = INSERT.replace('?', '1');
    String[] empty = {"BEGIN", key, "COMMIT", insert, "BEGIN", key, "COMMIT", insert};
    assertThat(isSimple ? sendSimply(empty) : send(empty)).isEmpty();
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");

    String[] keyed = {"BEGIN", key, insert, "COMMIT"};
    for (int sending = 0; sending < 2; sending++) {
      assertThat(isSimple ? sendSimply(keyed) : send(keyed)).isEmpty();
      assertThat(cluster.column(COUNTS)).as("the key was still unused").containsExactly("3 1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO t VALUES (0)|"})
  void aCommitAfterARefusedRollbackToFailsInItsRepeatToo(String start) throws SQLException {
    String all =
        "BEGIN|%s|%sSAVEPOINT p|INSERT INTO t VALUES (1)|INSERT INTO t VALUES (1 / 0)|ROLLBACK TO p"
            .formatted(KEY, start);
    for (int sending = 0; sending < 2; sending++) {
      assertThat(errorOfCommitAfter(all)).isEqualTo("0A000");
    }
    assertThat(cluster.column("TABLE t")).isEmpty();
  }

  @Test
  void aRepeatThatCatchesTheFailureOfItsKeyCannotCommit() throws SQLException {
    String failing = "BEGIN|%s|SAVEPOINT p|INSERT INTO t VALUES (1 / 0)".formatted(KEY);
    assertThat(send(Splitter.on('|').splitToStream(failing).toArray(String[]::new)))
        .containsExactly("22012");

    assertThat(
            errorOfCommitAfter(failing + "|ROLLBACK TO p|INSERT INTO t VALUES (2)|ROLLBACK TO p"))
        .isEqualTo("22012");
    assertThat(cluster.column("TABLE t")).isEmpty();
  }

  /** For a program that catches every error before its COMMIT. */
  private String errorOfCommitAfter(String texts) throws SQLException {
    try (Connection connection = connect(port);
        Statement statement = connection.createStatement()) {
      for (String text : Splitter.on('|').split(texts)) {
        var _ = catchThrowable(() -> statement.execute(text));
      }
      return catchThrowable(() -> statement.execute("COMMIT")) instanceof SQLException e
          ? e.getSQLState()
          : "none";
    }
  }

  @Test
  void aQueryOfADeclaredBatchGetsItsFirstAnswer() throws SQLException {
    String insert = INSERT.replace('?', '1');
    String failsForTwoRows = "SELECT 1 / (2 - count(*)) FROM t";
    assertThat(send(DECLARE, KEY, insert, failsForTwoRows, insert)).isEmpty();

    assertThat(
            send(
                DECLARE,
                KEY,
                insert,
                "SELECT 1",
                "TABLE system.pools",
                failsForTwoRows,
                insert,
                insert))
        .isEmpty();
    assertThat(cluster.column(COUNTS)).containsExactly("3 1");
  }

  @Test
  void aResumedBatchMayAnalyzeATableThatItHasDropped() throws SQLException {
    for (int sending = 0; sending < 2; sending++) {
      assertThat(
              send(DECLARE, KEY, "CREATE TABLE stage (k int)", "ANALYZE stage", "DROP TABLE stage"))
          .isEmpty();
    }
  }

  @Test
  void inTheExtendedProtocolACommittedKeyNamesTheWorkThatFollows() throws SQLException {
    String insert = INSERT.replace('?', '1');
    String[] texts = {
      "BEGIN", KEY, "SELECT count(*) FROM pg_class", "COMMIT", "BEGIN", insert, "COMMIT"
    };
    assertThat(send(texts)).isEmpty();
    assertThat(send(texts)).containsExactly("55000");
    assertThat(send("BEGIN", KEY, insert, "COMMIT")).as("as the refusal advises").isEmpty();
    assertThat(cluster.column(COUNTS)).containsExactly("1 1");

    assertThat(send("BEGIN", DECLARE, KEY, "COMMIT", "BEGIN", insert, "COMMIT", insert)).isEmpty();
    assertThat(cluster.column(COUNTS)).containsExactly("2 1");
  }
}
