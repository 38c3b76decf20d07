package io.stowage.bench.hostile;

import io.stowage.bench.systems.CoordinatorConnectionPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.postgresql.PGConnection;

/** Sends hostile statements, one at a time, and checks that each ends in an allowed way. */
final class HostileStatementClient implements AutoCloseable {
  /** A limit was met: the statement is too large or too complex. */
  private static final Set<String> LIMITS = Set.of("54000", "54001", "54011");

  private static final String CANCELLED = "57014";
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(40);

  /** The errors that a statement may end with. A timeout is always allowed. */
  enum AllowedErrors {
    NONE,
    /** Fail because it exceeds a documented limit. */
    LIMIT,
    /**
     * Fail with any error that blames the statement, or be refused because large ones are under
     * way.
     */
    ERROR,
    /** Likewise, or for breaking a constraint. */
    VIOLATION
  }

  private interface Call {
    String on(Connection connection) throws SQLException, IOException;
  }

  private final CoordinatorConnectionPool connections;
  private final HostileFuzzResults findings;
  private final Consumer<String> trace;

  HostileStatementClient(
      List<URI> coordinators, HostileFuzzResults findings, Consumer<String> trace)
      throws SQLException {
    this.connections = new CoordinatorConnectionPool(coordinators, "SET planner = 'aware'");
    this.findings = findings;
    this.trace = trace;
  }

  /** The first row, if the statement succeeds. The other rows are read and dropped. */
  Optional<String> run(String sql, AllowedErrors allowedErrors) {
    return runAndCheckOutcome(
        sql, allowedErrors, STATEMENT_TIMEOUT, connection -> execute(connection, sql));
  }

  /** Runs a query, and requires this first row if it succeeds. */
  void expect(String sql, AllowedErrors allowedErrors, String row) {
    run(sql, allowedErrors)
        .filter(answer -> !answer.equals(row))
        .ifPresent(
            answer -> findings.problem("wrong answer, %s for %s".formatted(answer, row), sql));
  }

  /** Runs a statement that would take hours, until its timeout ends it. */
  void abandon(String sql, AllowedErrors allowedErrors, Duration timeout) {
    var _ = runAndCheckOutcome(sql, allowedErrors, timeout, connection -> execute(connection, sql));
  }

  void bind(String sql, List<String> parameters) {
    var _ =
        runAndCheckOutcome(
            sql,
            AllowedErrors.ERROR,
            STATEMENT_TIMEOUT,
            connection -> {
              try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int i = 0; i < parameters.size(); i++) {
                  statement.setString(i + 1, parameters.get(i));
                }
                return firstRow(statement, statement.execute());
              }
            });
  }

  void copyIn(String sql, byte[] input, AllowedErrors allowedErrors) {
    var _ =
        runAndCheckOutcome(
            sql,
            allowedErrors,
            STATEMENT_TIMEOUT,
            connection ->
                Long.toString(
                    connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn(sql, new ByteArrayInputStream(input))));
  }

  void copyOut(String sql, AllowedErrors allowedErrors) {
    var _ =
        runAndCheckOutcome(
            sql,
            allowedErrors,
            STATEMENT_TIMEOUT,
            connection ->
                Long.toString(
                    connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut(sql, OutputStream.nullOutputStream())));
  }

  private Optional<String> runAndCheckOutcome(
      String sql, AllowedErrors allowedErrors, Duration timeout, Call call) {
    long start = System.nanoTime();
    trace.accept("sending " + HostileFuzzResults.abbreviated(sql));
    String outcome = "succeeded";
    try {
      return Optional.of(
          connections.borrow(
              connection -> {
                execute(connection, "SET statement_timeout = " + timeout.toMillis());
                return call.on(connection);
              }));
    } catch (SQLException | IOException e) {
      String state =
          e instanceof SQLException known
              ? Objects.requireNonNullElse(known.getSQLState(), "08000")
              : "08000";
      outcome = state;
      if (state.equals(CANCELLED)) {
        findings.timedOut(Duration.ofNanos(System.nanoTime() - start).minus(timeout), sql);
      }
      if (!allows(allowedErrors, state)) {
        findings.problem(state + " " + e.getMessage(), sql);
      }
      return Optional.empty();
    } finally {
      findings.count(outcome);
      trace.accept(
          "%s after %d ms: %s"
              .formatted(
                  outcome,
                  Duration.ofNanos(System.nanoTime() - start).toMillis(),
                  HostileFuzzResults.abbreviated(sql)));
    }
  }

  private static boolean allows(AllowedErrors allowedErrors, String state) {
    return state.equals(CANCELLED)
        || switch (allowedErrors) {
          case NONE -> false;
          case LIMIT -> LIMITS.contains(state);
          case ERROR -> state.matches("(0A|22|42|54)...|53000");
          case VIOLATION -> state.startsWith("23") || allows(AllowedErrors.ERROR, state);
        };
  }

  private static String execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return firstRow(statement, statement.execute(sql));
    }
  }

  private static String firstRow(Statement statement, boolean hasRows) throws SQLException {
    StringJoiner row = new StringJoiner("|");
    if (hasRows) {
      try (ResultSet result = statement.getResultSet()) {
        int columns = result.next() ? result.getMetaData().getColumnCount() : 0;
        for (int column = 1; column <= columns; column++) {
          row.add(result.getString(column));
        }
      }
    }
    return row.toString();
  }

  @Override
  public void close() throws SQLException {
    connections.close();
  }
}
