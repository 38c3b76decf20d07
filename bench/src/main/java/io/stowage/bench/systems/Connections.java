package io.stowage.bench.systems;

import com.google.common.base.Splitter;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** As many connections as there were ever callers at once, spread over the coordinators. */
final class Connections implements AutoCloseable {
  private final List<URI> coordinators;
  private final String setUp;
  private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
  private final AtomicInteger opened = new AtomicInteger();

  interface Use<T, E extends Exception> {
    T apply(Connection connection) throws SQLException, E;
  }

  /** Runs {@code setUp} on each new connection. */
  Connections(List<URI> coordinators, String setUp) {
    this.coordinators = List.copyOf(coordinators);
    this.setUp = setUp;
  }

  /** A connection on which something failed is not used again: its coordinator may be gone. */
  <T, E extends Exception> T borrow(Use<T, E> use) throws SQLException, E {
    Connection connection = idle.poll();
    boolean fresh = connection == null;
    if (connection == null) {
      connection = open(coordinators.get(opened.getAndIncrement() % coordinators.size()));
    }
    try {
      if (fresh) {
        execute(connection, setUp);
      }
      T result = use.apply(connection);
      idle.add(connection);
      return result;
    } catch (Exception e) {
      connection.close();
      throw e;
    }
  }

  void execute(String sql) throws SQLException {
    borrow(connection -> execute(connection, sql));
  }

  private static boolean execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql);
    }
  }

  /** The JDBC driver does not take the user and password from where libpq's URLs have them. */
  private static Connection open(URI url) throws SQLException {
    List<String> login =
        Splitter.on(':')
            .limit(2)
            .splitToList(Objects.requireNonNullElse(url.getUserInfo(), "admin"));
    Properties properties = new Properties();
    properties.setProperty("user", login.getFirst());
    if (login.size() > 1) {
      properties.setProperty("password", login.getLast());
    }
    String address = url.getRawAuthority().replaceFirst(".*@", "");
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address + url.getRawPath(), properties);
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : idle) {
      connection.close();
    }
  }
}
