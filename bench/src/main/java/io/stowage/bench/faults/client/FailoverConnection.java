package io.stowage.bench.faults.client;

import io.stowage.bench.systems.CoordinatorConnectionPool;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A JDBC connection that can switch to the next coordinator. Not thread-safe. */
final class FailoverConnection implements AutoCloseable {
  interface Operation<T> {
    T apply(Connection connection, Statement statement) throws SQLException, IOException;
  }

  private final List<URI> coordinators;
  private int turn;
  private @Nullable Connection connection;

  FailoverConnection(List<URI> coordinators, int first) {
    this.coordinators = coordinators;
    turn = first;
  }

  String coordinator() {
    return url().getHost() + ":" + url().getPort();
  }

  /** Gives up with the SQLSTATE 08006 if the coordinator is silent for that long. */
  <T> T use(Duration timeout, Operation<T> operation) throws SQLException, IOException {
    if (connection == null) {
      connection = open(timeout);
    }
    connection.setNetworkTimeout(Runnable::run, (int) timeout.toMillis());
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return operation.apply(connection, statement);
    } catch (SQLException e) {
      if (connection instanceof BaseConnection session
          && session.getTransactionState() != TransactionState.IDLE) {
        // A transaction has failed, and closing the connection rolls it back.
        close();
      }
      throw e;
    }
  }

  void switchCoordinator() {
    close();
    turn++;
  }

  private URI url() {
    return coordinators.get(turn % coordinators.size());
  }

  private Connection open(Duration timeout) throws SQLException {
    ClusterConnectionUrl cluster = new ClusterConnectionUrl(url());
    Properties properties = cluster.jdbcProperties();
    properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
    Connection opened = DriverManager.getConnection(cluster.forJdbc(), properties);
    CoordinatorConnectionPool.switchOffReuse(opened);
    return opened;
  }

  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.abort(Runnable::run);
      }
    } catch (SQLException _) {
      // It was broken already.
    }
    connection = null;
  }
}
