package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Job keys that are set late among the statements before one Sync of the extended protocol. */
final class KeyedBatchTest {
  private static final String KEY = "SET job_key = 'k'";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute("CREATE TABLE t (k int); CREATE TABLE source AS SELECT 1 AS k");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aRepeatGetsItsFirstOutcome(String form) throws SQLException {
    String batch = form.formatted("CREATE TABLE u (k int); INSERT INTO t VALUES (1); " + KEY);
    assertThat(send(batch)).isEqualTo("success");
    assertThat(send(batch)).isEqualTo("success");
    assertThat(cluster.column("TABLE t")).containsExactly("1");
  }

  /** Its key is beyond the messages that are read ahead, so it is claimed only when it is set. */
  @ParameterizedTest
  @ValueSource(strings = {"TABLE source; DROP TABLE source; ", "INSERT INTO t VALUES (1); "})
  void aRepeatThatStartsLongBeforeItsKeyGetsNoDefiniteError(String start) throws SQLException {
    String batch = start + "SET broadcast = off; ".repeat(100) + KEY;
    assertThat(send(batch)).isEqualTo("success");
    assertThat(send(batch)).isEqualTo("40003");
    assertThat(cluster.column("TABLE t")).hasSizeLessThan(2);
  }

  @Test
  void aKeyAfterACommitNamesOnlyWhatFollows() throws SQLException {
    String batch = "BEGIN; INSERT INTO t VALUES (1); COMMIT; " + KEY + "; INSERT INTO t VALUES (2)";
    assertThat(send(batch)).isEqualTo("success");
    assertThat(send(batch)).isEqualTo("success");
    assertThat(cluster.column("TABLE t")).containsExactly("1", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "current_setting('my.day')",
        "now()::text || current_setting('my.day', true)",
        "(SELECT setting FROM pg_settings WHERE name = 'my.day')"
      })
  void anExecuteIsAnotherJobIfItsArgumentsReadOtherSettings(String argument) throws SQLException {
    cluster.execute("CREATE TABLE log (line text)");
    String batch =
        "SET my.day = %s; PREPARE p AS INSERT INTO log VALUES ($1); "
            + KEY
            + "; EXECUTE p("
            + argument
            + ")";
    assertThat(send(batch.formatted("one"))).isEqualTo("success");
    assertThat(send(batch.formatted("one"))).isEqualTo("success");
    assertThat(send(batch.formatted("two"))).isEqualTo("22023");
    assertThat(cluster.column("TABLE log")).hasSize(1);
  }

  @Test
  void anExecuteIsKnownByItsArgumentsAsTheyAreWritten() throws SQLException {
    cluster.execute("CREATE TABLE log (at timestamptz)");
    String batch = "PREPARE p AS INSERT INTO log VALUES ($1); " + KEY + "; EXECUTE p(%s)";
    assertThat(send(batch.formatted("now()"))).isEqualTo("success");
    assertThat(send(batch.formatted("now()"))).isEqualTo("success");
    assertThat(send(batch.formatted("'2024-01-01'"))).isEqualTo("22023");
    assertThat(cluster.column("TABLE log")).hasSize(1);
  }

  @Test
  void anErrorInTheArgumentsOfAnExecuteIsTheOutcomeOfItsStatement() throws SQLException {
    String batch =
        "SET my.divisor = %d; PREPARE p AS INSERT INTO t VALUES ($1); "
            + KEY
            + "; EXECUTE p(1 / current_setting('my.divisor')::int)";
    assertThat(send(batch.formatted(0))).isEqualTo("22012");
    assertThat(send(batch.formatted(1))).isEqualTo("22012");
    assertThat(cluster.column("SELECT sql_text FROM system.jobs WHERE job_key = 'k'"))
        .containsExactly("INSERT INTO t VALUES ($1)");
  }

  /** The driver splits the text, and sends one Sync at its end. */
  private String send(String batch) {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/stowage".formatted(URI.create(cluster.url()).getPort());
    try (Connection connection =
            DriverManager.getConnection(url, "admin", CommandTestbed.PASSWORD);
        Statement statement = connection.createStatement()) {
      statement.execute(batch);
      return "success";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
