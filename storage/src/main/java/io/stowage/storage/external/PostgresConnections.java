package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.table.SqlIdentifiers;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/**
 * Connects to the database of a location, and words its errors. A connection is one read-only
 * transaction, and sets nothing that outlasts it, so a pooler may stand in between.
 */
public final class PostgresConnections {
  /** A query fails with a message of ours by casting it to a number, between two of these. */
  public static final String MESSAGE_MARK = "|stowage|";

  private static final Pattern OWN_MESSAGE =
      Pattern.compile("%1$s(.*)%1$s".formatted(Pattern.quote(MESSAGE_MARK)));

  private static final int CONNECT_SECONDS = 10;

  /** A scan whose condition few rows pass is silent while it runs. */
  private static final int SILENT_SECONDS = 900;

  /**
   * Values are written as we read them, and a task that is run again gets its rows in the same
   * order. A reader gives up on a lock, since it may wait behind a change that waits for the job.
   */
  private static final String SETTINGS =
      """
      SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 3; SET LOCAL bytea_output = hex;
      SET LOCAL standard_conforming_strings = on; SET LOCAL synchronize_seqscans = off;
      SET LOCAL max_parallel_workers_per_gather = 0;
      SET LOCAL idle_in_transaction_session_timeout = 0; SET LOCAL lock_timeout = '30s'""";

  /**
   * Not every server has these. The first ends the query of a node that has died. Compiling a
   * reader's check would take longer than running it.
   */
  private static final String NEWER_SETTINGS =
      """
      SELECT pg_catalog.set_config(name, CASE name WHEN 'jit' THEN 'off' ELSE '1s' END, true) FROM pg_catalog.pg_settings
      WHERE (name = 'client_connection_check_interval' AND pg_catalog.version() LIKE '%linux%') OR name = 'jit'""";

  private PostgresConnections() {}

  /** Each of its statements sees the present, and has the time zone that the source gives it. */
  public static Connection open(Location database) throws SQLException {
    return open(database, ZonelessStartupSockets.PROPERTIES, "READ COMMITTED", "");
  }

  /** Its statements see an exported snapshot. {@code settings} are statements to run first. */
  static Connection openAt(Location database, String snapshot, String settings)
      throws SQLException {
    return open(
        database,
        Map.of(),
        "REPEATABLE READ",
        "%s; SET TRANSACTION SNAPSHOT %s;".formatted(settings, SqlIdentifiers.literal(snapshot)));
  }

  private static Connection open(
      Location database, Map<String, String> driverOptions, String isolation, String start)
      throws SQLException {
    if (!database.url().startsWith(Location.POSTGRES_SCHEME)) {
      throw new StowageException(
          SqlState.WRONG_OBJECT_TYPE, database + " is a folder, and not a PostgreSQL database");
    }
    Properties properties = new Properties();
    // Without one, the driver would look for a password in the node's own files.
    properties.setProperty("password", "");
    properties.putAll(database.options());
    properties.putAll(driverOptions);
    properties.setProperty("ApplicationName", "stowage");
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_SECONDS));
    properties.setProperty("loginTimeout", Integer.toString(2 * CONNECT_SECONDS));
    properties.setProperty("socketTimeout", Integer.toString(SILENT_SECONDS));
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("prepareThreshold", "0");
    Connection connection =
        Objects.requireNonNull(new Driver().connect("jdbc:" + database.url(), properties));
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN ISOLATION LEVEL %s READ ONLY; %s; %s %s"
              .formatted(isolation, SETTINGS, start, NEWER_SETTINGS));
      return connection;
    } catch (SQLException e) {
      close(connection);
      throw e;
    }
  }

  /** Ends it without a word to the server, which may be in the middle of a COPY, or gone. */
  public static void close(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException _) {
      // Nothing was written, so nothing is lost.
    }
  }

  /**
   * Ends it while a statement may be running, which would go on until it next sends a row. It does
   * not wait, since the server may be out of reach.
   */
  static void cancelAndClose(Connection connection) {
    Thread.ofVirtual()
        .name("postgres-cancel")
        .start(
            () -> {
              try {
                connection.unwrap(PGConnection.class).cancelQuery();
              } catch (SQLException _) {
                // The connection has ended already.
              } finally {
                close(connection);
              }
            });
  }

  /**
   * No state of the source's is passed on as it is, since most would be taken for the job's own.
   * Nor is the cause, whose message may show the location's options.
   */
  public static StowageException errorOf(Location database, SQLException cause) {
    String code = Objects.requireNonNullElse(cause.getSQLState(), "");
    SqlState state =
        code.matches("28...|42501")
            ? SqlState.INSUFFICIENT_PRIVILEGE
            : code.matches("42P01|3F000|3D000|42602")
                ? SqlState.UNDEFINED_TABLE
                : code.matches("(0A|22|42|55)...")
                    ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                    : SqlState.IO_ERROR;
    String message = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    Matcher own = OWN_MESSAGE.matcher(message);
    return new StowageException(
        state,
        "could not read from %s: %s"
            .formatted(database, own.find() ? own.group(1) : withoutOptions(database, message)));
  }

  /** As {@link #errorOf}, where a table that is missing was there when the job was planned. */
  public static StowageException errorAfterPlanning(Location database, SQLException cause) {
    StowageException error = errorOf(database, cause);
    return error.state() == SqlState.UNDEFINED_TABLE
        ? new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, String.valueOf(error.getMessage()))
        : error;
  }

  private static String withoutOptions(Location database, String message) {
    String masked = message;
    for (Map.Entry<String, String> option : database.options().entrySet()) {
      if (!option.getKey().equals(Location.SSL_MODE) && !option.getValue().isEmpty()) {
        masked =
            masked.replaceAll(
                "(?<!\\w)%s(?!\\w)".formatted(Pattern.quote(option.getValue())),
                "<%s>".formatted(option.getKey()));
      }
    }
    return masked;
  }
}
