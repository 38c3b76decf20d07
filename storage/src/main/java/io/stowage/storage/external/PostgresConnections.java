package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.Driver;

/** Connects to the database of a location, and words its errors. */
public final class PostgresConnections {
  private static final int CONNECT_SECONDS = 10;

  /** A scan whose condition few rows pass is silent while it runs. */
  private static final int SILENT_SECONDS = 900;

  /**
   * Values are written as we read them, and a task that is run again gets its rows in the same
   * order. A reader gives up on a lock, since it may wait behind a change that waits for the job.
   */
  private static final String SETTINGS =
      """
      SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
      SET standard_conforming_strings = on; SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0;
      SET idle_in_transaction_session_timeout = 0; SET lock_timeout = '30s'""";

  private PostgresConnections() {}

  /** Its first statement begins a read-only REPEATABLE READ transaction. */
  public static Connection open(Location database) throws SQLException {
    if (!database.url().startsWith(Location.POSTGRES_SCHEME)) {
      throw new StowageException(
          SqlState.WRONG_OBJECT_TYPE, database + " is a folder, and not a PostgreSQL database");
    }
    Properties properties = new Properties();
    // Without one, the driver would look for a password in the node's own files.
    properties.setProperty("password", "");
    properties.putAll(database.options());
    properties.setProperty("ApplicationName", "stowage");
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_SECONDS));
    properties.setProperty("loginTimeout", Integer.toString(2 * CONNECT_SECONDS));
    properties.setProperty("socketTimeout", Integer.toString(SILENT_SECONDS));
    properties.setProperty("tcpKeepAlive", "true");
    Connection connection =
        Objects.requireNonNull(new Driver().connect("jdbc:" + database.url(), properties));
    try (Statement statement = connection.createStatement()) {
      statement.execute(SETTINGS);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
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
   * No state of the source's is passed on as it is, since most would be taken for the job's own.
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
    return new StowageException(
        state,
        "could not read from %s: %s"
            .formatted(database, String.valueOf(cause.getMessage()).lines().findFirst().orElse("")),
        cause);
  }
}
