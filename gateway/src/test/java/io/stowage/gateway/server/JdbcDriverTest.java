package io.stowage.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.access.ScramVerifier;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.PasswordHashing;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PSQLException;

/** The protocol as pgJDBC speaks it. */
@Timeout(60)
final class JdbcDriverTest {
  @AutoClose
  private final GatewayWithFakeBackend server =
      new GatewayWithFakeBackend(ConnectionLimits.DEFAULT);

  @AutoClose private final Connection connection = server.connect("");
  @AutoClose private final Statement statement = connection.createStatement();

  JdbcDriverTest() throws SQLException {}

  @Test
  void refusesAWrongPasswordAndAnUnknownUserAlike() {
    assertFails("28P01", () -> server.connect("", "admin", "guess"));
    assertFails("28P01", () -> server.connect("", "nobody", GatewayWithFakeBackend.PASSWORD));
  }

  @Test
  void aCreatedUserLogsInWithAPasswordThatWasSentPlainOrHashed() throws SQLException {
    ScramVerifier plain = PasswordHashing.verifier("ebb");
    server.created.put("ann", plain);
    server.created.put(
        "bob",
        PasswordHashing.verifier(
            "SCRAM-SHA-256$%d:%s$%s:%s"
                .formatted(
                    plain.iterations(), plain.salt(), plain.storedKey(), plain.serverKey())));
    for (String user : List.of("ann", "bob")) {
      server.connect("", user, "ebb").close();
      assertFails("28P01", () -> server.connect("", user, GatewayWithFakeBackend.PASSWORD));
    }
  }

  @Test
  void takesSettingsAtLoginAndReportsChanges() throws SQLException {
    try (Connection blind = server.connect("options=-c%20planner%3Dblind");
        ResultSet shown = blind.createStatement().executeQuery("SHOW planner")) {
      assertThat(shown.next() ? shown.getString(1) : "").isEqualTo("blind");
    }
    statement.execute("SET application_name = 'night'");
    assertThat(connection.unwrap(PGConnection.class).getParameterStatus("application_name"))
        .isEqualTo("night");
  }

  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=2", "prepareThreshold=-1", "binaryTransfer=false"})
  void valuesComeBackAsTheyWereSent(String options) throws SQLException {
    List<Object> values =
        List.of(
            true,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            -0.1,
            Double.NaN,
            "naïve ⚓",
            new BigDecimal("-12345678901234567890.000120"),
            new BigDecimal("0.00001"),
            new BigDecimal("20000"),
            LocalDate.of(1969, 7, 20),
            LocalDateTime.of(1999, 12, 31, 23, 59, 59, 999_999_000));
    try (Connection other = server.connect(options);
        PreparedStatement echo =
            other.prepareStatement("SELECT " + "?, ".repeat(values.size()) + "? FROM echo")) {
      for (int round = 0; round < 5; round++) {
        for (int i = 0; i < values.size(); i++) {
          echo.setObject(i + 1, values.get(i));
        }
        echo.setNull(values.size() + 1, Types.INTEGER);
        ResultSet row = echo.executeQuery();
        assertThat(row.next()).isTrue();
        for (int i = 0; i < values.size(); i++) {
          assertThat((Object) row.getObject(i + 1, values.get(i).getClass()))
              .isEqualTo(values.get(i));
        }
        assertThat(row.getObject(values.size() + 1)).isNull();
      }
    }
  }

  @Test
  void aPreparedStatementWhoseResultChangesTypeIsNotMisread() throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT n FROM shifting")) {
      for (int round = 0; round < 10; round++) {
        server.shifting = round < 8 ? DataType.BIGINT : DataType.DOUBLE;
        ResultSet row = query.executeQuery();
        assertThat(row.next() ? row.getLong(1) : 0).isEqualTo(7);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      text          | true                          | true
      numeric(5,2)  | 1.2345                        | 1.2345
      float8        | 0.1::real                     | 0.10000000149011612
      integer       | 1.5                           | 2
      timestamptz   | '2024-01-01 00:00'            | 2023-12-31 23:00:00+00
      timestamptz   | TIMESTAMP '2024-01-01 00:00'  | 2023-12-31 23:00:00+00
      """)
  void anArgumentOfExecuteIsCastToItsParametersType(String type, String argument, String value)
      throws SQLException {
    statement.execute(
        "SET TIME ZONE 'Europe/Berlin'; PREPARE p (%s) AS INSERT INTO t VALUES ($1)"
            .formatted(type));
    statement.execute("EXECUTE p(%s)".formatted(argument));
    assertThat(server.parameters).containsExactly(value);
  }

  @Test
  void aBatchRunsInOrderAndStopsAtItsFirstError() throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?)")) {
      for (int i = 0; i < 600; i++) {
        insert.setInt(1, i);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(600).containsOnly(1);
    }
    statement.addBatch("DROP TABLE a");
    statement.addBatch("DROP nonsense b");
    statement.addBatch("DROP TABLE c");
    assertFails("0A000", statement::executeBatch);
    assertThat(server.published.subList(599, server.published.size()))
        .containsExactly("t[Whole[value=599]]", "a[]");
  }

  @Test
  void fetchesNoFurtherThanTheClientReads() throws SQLException {
    connection.setAutoCommit(false);
    statement.setFetchSize(700);
    try (ResultSet rows = statement.executeQuery("SELECT n FROM endless")) {
      for (long n = 0; n < 2500; n++) {
        assertThat(rows.next() ? rows.getLong(1) : -1).isEqualTo(n);
      }
      assertThat(server.pagesFetched).hasValue(3);
    }
    connection.commit();
    assertThat(server.released.availablePermits()).isPositive();
  }

  @Test
  void aDroppedUserFetchesNoMoreRows() throws SQLException {
    connection.setAutoCommit(false);
    statement.setFetchSize(1);
    try (ResultSet rows = statement.executeQuery("SELECT n FROM endless")) {
      assertThat(rows.next()).isTrue();
      server.isUserDropped = true;
      assertThatThrownBy(rows::next).hasMessageContaining("has been dropped");
    }
  }

  @Test
  void aResultThatBreaksOffIsAnErrorAndTheConnectionGoesOn() throws SQLException {
    assertFails("58030", () -> statement.executeQuery("SELECT n FROM broken"));
    assertFails("58030", () -> copy().copyOut("COPY broken TO STDOUT", new StringWriter()));
    assertThat(connection.isValid(10)).isTrue();
  }

  @Test
  void errorsPointAtTheirPlace() {
    assertThatThrownBy(() -> statement.execute("DROP TABLE t u"))
        .isInstanceOfSatisfying(
            PSQLException.class,
            error ->
                assertThat(Objects.requireNonNull(error.getServerErrorMessage()).getPosition())
                    .isEqualTo(14));
  }

  @Test
  void copiesInAndOut() throws Exception {
    byte[] lines = "a,b\n".repeat(5_000_000).getBytes(UTF_8);
    CopyIn in = copy().copyIn("COPY t FROM STDIN (FORMAT csv)");
    in.writeToCopy(lines, 0, lines.length);
    assertThat(in.endCopy()).isEqualTo(5_000_000);

    StringWriter out = new StringWriter();
    assertThat(copy().copyOut("COPY numbers TO STDOUT (FORMAT csv, HEADER)", out))
        .isEqualTo(10_000);
    assertThat(out.toString()).startsWith("n\n0\n1\n").endsWith("\n9999\n");
  }

  @Test
  void aCopyThatFailsOrIsGivenUpPublishesNothing() throws SQLException {
    assertFails(
        "22P04",
        () -> copy().copyIn("COPY t FROM STDIN", new StringReader("bad\n".repeat(1_000_000))));
    copy().copyIn("COPY t FROM STDIN").cancelCopy();
    assertThat(connection.isValid(10)).isTrue();
    assertThat(server.published).isEmpty();
  }

  @Test
  void cancelsFromAnotherConnection() throws SQLException {
    try (ExecutorService canceller = Executors.newSingleThreadExecutor()) {
      var _ = canceller.submit(this::cancelOnceStarted);
      assertFails("57014", () -> statement.execute("SELECT n FROM slow"));
    }
    assertThat(connection.isValid(10)).isTrue();
  }

  /** A cancellation that arrives before its statement has no effect, as in PostgreSQL. */
  private void cancelOnceStarted() {
    server.started.acquireUninterruptibly();
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Test
  void servesHundredsOfConnectionsUpToItsLimit() throws Exception {
    try (GatewayWithFakeBackend small =
            new GatewayWithFakeBackend(new ConnectionLimits(300, 300, Duration.ofMinutes(1), 0));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Connection> open = new ArrayList<>();
      for (Future<Connection> login :
          threads.invokeAll(
              Collections.<Callable<Connection>>nCopies(
                  300, () -> small.connect("sslmode=disable")))) {
        open.add(login.get());
      }
      assertFails("57P03", () -> small.connect(""));
      for (Connection each : open) {
        assertThat(each.isValid(10)).isTrue();
        each.close();
      }
    }
  }

  private CopyManager copy() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  private static void assertFails(String state, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(state));
  }

  @Test
  void moveZeroTellsWhetherTheCursorIsOnARow() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; DECLARE c CURSOR FOR TABLE shifting");
      assertThat(statement.executeUpdate("MOVE 0 IN c")).isZero();
      statement.execute("FETCH c");
      assertThat(statement.executeUpdate("MOVE 0 IN c")).isOne();
      statement.execute("FETCH c");
      assertThat(statement.executeUpdate("MOVE 0 IN c")).isZero();
    }
  }
}
