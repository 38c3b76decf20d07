package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.systems.LocalClusterController;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster started by {@code ./stowage up} in a temporary folder, which closing stops and removes.
 */
public final class MultiProcessTestCluster implements AutoCloseable {
  private static final List<String> MODEST =
      List.of("--worker-cores", "2", "--worker-memory", "512m");

  private static final String CONNECTION_REFUSED = "08001";

  private final TemporaryFolder scratch =
      TemporaryFolder.in(Path.of(System.getProperty("java.io.tmpdir")));
  private final LocalClusterController local =
      new LocalClusterController(ExternalProcessRun.STOWAGE, folder());
  private final List<URI> urls;

  /**
   * Starts a cluster with these options of {@code up}. The workers are small unless an option sets
   * their size.
   */
  public MultiProcessTestCluster(String... options) {
    this(_ -> {}, options);
  }

  /** Likewise, on what {@code preparation} has put into the cluster's folder. */
  MultiProcessTestCluster(Consumer<Path> preparation, String... options) {
    preparation.accept(folder());
    boolean sized = Stream.of(options).anyMatch(option -> option.startsWith("--worker-"));
    try {
      local.start(
          Stream.concat(Stream.of(options), sized ? Stream.empty() : MODEST.stream()).toList());
      urls = local.urls();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path folder() {
    return scratch.folder().resolve("cluster");
  }

  /** One for each coordinator. */
  public List<URI> urls() {
    return urls;
  }

  /** Returns the current state of the nodes, by name. */
  public Map<String, LocalClusterController.Node> nodes() throws IOException {
    return local.nodes().stream()
        .collect(Collectors.toMap(LocalClusterController.Node::name, node -> node));
  }

  /** Runs a command of {@code ./stowage} on this cluster. */
  public ExternalProcessRun stowage(Object... words) {
    return ExternalProcessRun.run(ExternalProcessRun.STOWAGE, List.of(words), "--dir", folder());
  }

  /** Sends a signal, such as KILL, STOP or CONT. */
  public void signal(String signal, LocalClusterController.Node node) {
    assertThat(node.pid()).isPositive();
    ExternalProcessRun.run("bash", "-c", "kill -" + signal + " " + node.pid()).succeeded();
  }

  public Connection connect() throws SQLException {
    return connect(urls.getFirst());
  }

  public static Connection connect(URI url) throws SQLException {
    return connect(url, "admin", url.getUserInfo().substring("admin:".length()));
  }

  public static Connection connect(URI url, String user, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/stowage".formatted(url.getHost(), url.getPort()), user, password);
  }

  public void execute(String sql) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a query, and returns each row as the text of its values, separated by {@code |}. */
  public List<String> rows(String query) throws SQLException {
    try (Connection connection = connect()) {
      return rows(connection, query);
    }
  }

  public static List<String> rows(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      return rows(result);
    }
  }

  /** Each row as the text of its values, separated by {@code |}. */
  public static List<String> rows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  @Override
  public void close() throws IOException {
    try (scratch;
        local) {
      assertThat(fallbacks()).as("jobs that ran the naive plan after an internal error").isEmpty();
    }
  }

  /**
   * Lists the jobs that fell back to the naive plan. The list is empty if the test left no
   * coordinator running.
   */
  private List<String> fallbacks() throws IOException {
    for (URI url : urls) {
      try (Connection connection = connect(url)) {
        return rows(connection, "SELECT id, fallback FROM system.jobs WHERE fallback IS NOT NULL");
      } catch (SQLException e) {
        if (!CONNECTION_REFUSED.equals(e.getSQLState())) {
          throw new IOException("system.jobs could not be read", e);
        }
      }
    }
    return List.of();
  }
}
