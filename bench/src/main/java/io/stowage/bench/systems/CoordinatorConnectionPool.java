package io.stowage.bench.systems;

import io.stowage.model.error.SqlState;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A pool of JDBC connections, spread over the coordinators from the first on. It grows to the
 * largest number of concurrent callers.
 */
public final class CoordinatorConnectionPool implements AutoCloseable {
  /**
   * A frozen coordinator closes no socket, so a timeout is needed. Timing out on a long job is
   * harmless: resent under its key, it waits for its first run.
   */
  private static final String SOCKET_TIMEOUT_SECONDS = "60";

  private static final String LOGIN_SECONDS = "10";
  private static final int MOST_FIRST_LOGINS = 6;

  private final List<URI> coordinators;
  private final String setUp;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private final AtomicInteger opened = new AtomicInteger();

  public interface Operation<T, E extends Exception> {
    T apply(Connection connection) throws SQLException, E;
  }

  /** Runs {@code setUp} on each new connection. Fails at once if every coordinator refuses. */
  public CoordinatorConnectionPool(List<URI> coordinators, String setUp) throws SQLException {
    this.coordinators = List.copyOf(coordinators);
    this.setUp = setUp;
    idle.add(openFirst());
  }

  /**
   * Runs an operation on a pooled connection. If it fails, the connection is discarded, since its
   * coordinator may be gone.
   */
  public <T, E extends Exception> T borrow(Operation<T, E> operation) throws SQLException, E {
    Connection connection = idle.poll();
    if (connection == null) {
      connection = openAny();
    }
    try {
      T result = operation.apply(connection);
      idle.add(connection);
      return result;
    } catch (Exception e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Runs an operation that is safe to repeat. It is retried, through any coordinator, while its
   * outcome is unknown.
   */
  <T, E extends Exception> T repeatable(Operation<T, E> operation) throws SQLException, E {
    return UnknownOutcomeRetrier.IN_REAL_TIME.untilKnown(() -> borrow(operation));
  }

  /** Runs a job exactly once, however many coordinators fail under it. */
  void submit(String sql) throws SQLException {
    String keyed = "SET job_key = '%s';\n%s".formatted(UUID.randomUUID(), sql);
    repeatable(connection -> execute(connection, keyed));
  }

  private static boolean execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }

  /**
   * Both sides of the first login run cold code, which on a busy machine can outlast the timeout.
   */
  private Connection openFirst() throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        return openAny();
      } catch (SQLException e) {
        // The driver gives a refused connection the same state, but with a cause.
        boolean timedOut = "08001".equals(e.getSQLState()) && e.getCause() == null;
        if (!timedOut || tries == MOST_FIRST_LOGINS) {
          throw e;
        }
      }
    }
  }

  private Connection openAny() throws SQLException {
    int first = opened.getAndIncrement();
    for (int tried = 1; ; tried++) {
      try {
        return setUp(open(coordinators.get((first + tried - 1) % coordinators.size())));
      } catch (SQLException e) {
        if (tried == coordinators.size()) {
          throw e;
        }
      }
    }
  }

  private Connection setUp(Connection connection) throws SQLException {
    try {
      switchOffReuse(connection);
      execute(connection, setUp);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Benchmarks repeat jobs on unchanged tables, and would otherwise measure the reuse of their
   * outputs. An older release has neither that nor the setting.
   */
  public static void switchOffReuse(Connection connection) throws SQLException {
    try {
      execute(connection, "SET incremental = off");
    } catch (SQLException e) {
      if (!SqlState.UNDEFINED_OBJECT.code().equals(e.getSQLState())) {
        connection.close();
        throw e;
      }
    }
  }

  private static Connection open(URI url) throws SQLException {
    ClusterConnectionUrl cluster = new ClusterConnectionUrl(url);
    Properties properties = cluster.jdbcProperties();
    properties.setProperty("socketTimeout", SOCKET_TIMEOUT_SECONDS);
    properties.setProperty("loginTimeout", LOGIN_SECONDS);
    return DriverManager.getConnection(cluster.forJdbc(), properties);
  }

  /** Closes the connections that are not in use. A later operation opens a new one. */
  @Override
  public void close() throws SQLException {
    for (Connection connection = idle.poll(); connection != null; connection = idle.poll()) {
      connection.close();
    }
  }
}
