package io.stowage.cli.client;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Opens connections to a cluster's coordinators in round-robin order, skipping those that are down.
 */
public final class CoordinatorConnector {
  private final List<URI> urls;
  private final AtomicInteger turn = new AtomicInteger();

  private final BiConsumer<URI, Connection> opened;

  public CoordinatorConnector(List<URI> urls) {
    this(urls, (_, _) -> {});
  }

  private CoordinatorConnector(List<URI> urls, BiConsumer<URI, Connection> opened) {
    this.opened = opened;
    for (URI url : urls) {
      if (url.getHost() == null
          || !List.of("postgresql", "postgres").contains(String.valueOf(url.getScheme()))) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "write a cluster's URL as postgresql://admin:PASSWORD@HOST:PORT/stowage, or name a local one with --dir");
      }
    }
    this.urls = List.copyOf(urls);
  }

  public CoordinatorConnector watchedBy(CoordinatorWatchdog watchdog) {
    return new CoordinatorConnector(urls, watchdog::watch);
  }

  public Connection connect() throws SQLException {
    int first = turn.getAndIncrement();
    for (int tries = 1; ; tries++) {
      try {
        URI url = urls.get(Math.floorMod(first + tries - 1, urls.size()));
        Connection connection = connect(url);
        opened.accept(url, connection);
        return connection;
      } catch (SQLException e) {
        if (tries == urls.size() || !SqlErrorClassifier.isWorthRetrying(e)) {
          throw e;
        }
      }
    }
  }

  private static Connection connect(URI url) throws SQLException {
    ClusterConnectionUrl cluster = new ClusterConnectionUrl(url);
    Properties settings = cluster.jdbcProperties();
    settings.setProperty("ApplicationName", "stowage");
    settings.setProperty("loginTimeout", "15");
    settings.setProperty("tcpKeepAlive", "true");
    return DriverManager.getConnection(cluster.forJdbc(), settings);
  }
}
