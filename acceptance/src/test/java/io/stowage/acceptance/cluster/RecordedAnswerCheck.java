package io.stowage.acceptance.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import io.stowage.acceptance.cluster.RecordedCluster.Answer;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;

/** Compares a cluster's answers with recorded ones, as text. Closing it reports all that differ. */
final class RecordedAnswerCheck implements AutoCloseable {
  private static final String ADMIN = "admin";
  private static final int CLIENTS = 6;

  private final URI url;
  private final Queue<Connection> idleOfAdmin = new ConcurrentLinkedQueue<>();
  private final Queue<String> differences = new ConcurrentLinkedQueue<>();

  RecordedAnswerCheck(MultiProcessTestCluster cluster) {
    url = cluster.urls().getFirst();
  }

  /** Runs several checks at a time. */
  <T> void each(Collection<T> items, Consumer<T> check) {
    try (ExecutorService clients = Executors.newFixedThreadPool(CLIENTS)) {
      items.stream()
          .map(item -> CompletableFuture.runAsync(() -> check.accept(item), clients))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** The rows may come in any order. */
  void expect(Answer recorded) {
    Answer now = ask(recorded.user(), recorded.sql());
    if (!Objects.equals(stateOf(now), recorded.error())
        || !Objects.equals(now.columns(), recorded.columns())) {
      differences.add(
          "%s gives %s, and gave %s".formatted(recorded.sql(), heading(now), heading(recorded)));
    } else if (now.rows() != null) {
      var given = HashMultiset.create(now.rows());
      var wanted = HashMultiset.create(requireNonNull(recorded.rows()));
      if (!given.equals(wanted)) {
        differences.add(
            "%s has %.400s in place of %.400s"
                .formatted(
                    recorded.sql(),
                    Multisets.difference(given, wanted),
                    Multisets.difference(wanted, given)));
      }
    }
  }

  void expectInOrder(Answer recorded) {
    if (!Objects.equals(ask(recorded.user(), recorded.sql()).rows(), recorded.rows())) {
      differences.add(recorded.sql() + " has lost its order");
    }
  }

  void expectAlike(String query, String reference) {
    Answer wanted = ask(ADMIN, reference);
    expect(new Answer(ADMIN, query, wanted.columns(), wanted.rows(), null));
  }

  void expectNumber(String query, long count) {
    expect(new Answer(ADMIN, query, List.of("count"), List.of(List.of("" + count)), null));
  }

  void expectError(String statement, String state) {
    expect(new Answer(ADMIN, statement, null, null, state));
  }

  void execute(String statement) {
    expect(new Answer(ADMIN, statement, null, null, null));
  }

  /** The SQLSTATE with which one of these statements of a session fails. */
  Optional<String> errorOf(String... statements) {
    return Optional.ofNullable(stateOf(ask(ADMIN, statements)));
  }

  private Answer ask(String user, String... statements) {
    String sql = statements[statements.length - 1];
    try {
      Connection idle = user.equals(ADMIN) ? idleOfAdmin.poll() : null;
      Connection connection = idle == null ? connect(user) : idle;
      try (Statement statement = connection.createStatement()) {
        for (String each : statements) {
          statement.execute(each);
        }
        ResultSet result = statement.getResultSet();
        return result == null ? new Answer(user, sql, null, null, null) : read(user, sql, result);
      } finally {
        if (user.equals(ADMIN)) {
          idleOfAdmin.add(connection);
        } else {
          connection.close();
        }
      }
    } catch (SQLException e) {
      return new Answer(user, sql, null, null, e.getSQLState() + " " + e.getMessage());
    }
  }

  /** As the recording's client: with simple queries, and in UTC. */
  private Connection connect(String user) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s:%d/stowage?preferQueryMode=simple"
                .formatted(url.getHost(), url.getPort()),
            user,
            user.equals(ADMIN) ? url.getUserInfo().substring("admin:".length()) : "secret");
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET TIME ZONE 'UTC'");
    }
    return connection;
  }

  private static Answer read(String user, String sql, ResultSet result) throws SQLException {
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
      columns.add(result.getMetaData().getColumnLabel(i));
    }
    List<List<@Nullable String>> rows = new ArrayList<>();
    while (result.next()) {
      List<@Nullable String> row = new ArrayList<>();
      for (int i = 1; i <= columns.size(); i++) {
        row.add(result.getString(i));
      }
      rows.add(row);
    }
    return new Answer(user, sql, columns, rows, null);
  }

  private static @Nullable String stateOf(Answer answer) {
    return answer.error() == null ? null : answer.error().substring(0, 5);
  }

  private static String heading(Answer answer) {
    return answer.error() == null ? "the columns " + answer.columns() : answer.error();
  }

  @Override
  public void close() {
    try {
      for (Connection connection : idleOfAdmin) {
        connection.close();
      }
    } catch (SQLException e) {
      differences.add(e.toString());
    }
    if (!differences.isEmpty()) {
      Assertions.fail(String.join("\n", differences));
    }
  }
}
