package io.stowage.bench.faults.client;

import io.stowage.protocol.rpc.ClusterUrl;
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

/** A JDBC connection that can switch to the next coordinator. Not thread-safe. */
final class Line implements AutoCloseable {
  interface Use<T> {
    T apply(Connection connection, Statement statement) throws SQLException, IOException;
  }

  private final List<URI> coordinators;
  private int turn;
  private @Nullable Connection connection;

  Line(List<URI> coordinators, int first) {
    this.coordinators = coordinators;
    turn = first;
  }

  String coordinator() {
    return url().getHost() + ":" + url().getPort();
  }

  /** Gives up with the SQLSTATE 08006 if the coordinator is silent for that long. */
  <T> T use(Duration silence, Use<T> use) throws SQLException, IOException {
    if (connection == null) {
      connection = open(silence);
    }
    connection.setNetworkTimeout(Runnable::run, (int) silence.toMillis());
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return use.apply(connection, statement);
    }
  }

  void moveOn() {
    close();
    turn++;
  }

  private URI url() {
    return coordinators.get(turn % coordinators.size());
  }

  private Connection open(Duration silence) throws SQLException {
    ClusterUrl cluster = new ClusterUrl(url());
    Properties properties = cluster.jdbcProperties();
    properties.setProperty("socketTimeout", Long.toString(silence.toSeconds()));
    return DriverManager.getConnection(cluster.forJdbc(), properties);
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
