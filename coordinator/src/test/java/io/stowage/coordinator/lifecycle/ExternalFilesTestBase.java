package io.stowage.coordinator.lifecycle;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.worker.core.OperatorObserverFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Ann may read and write the location {@code lake}. DuckDB stands for other systems. */
abstract class ExternalFilesTestBase extends InMemoryClusterTestBase {
  Path lake;
  SessionTestClient admin;

  @BeforeEach
  void createLocation(@TempDir Path folder) throws IOException {
    lake = Files.createDirectory(folder.toRealPath().resolve("lake"));
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run(at("CREATE LOCATION lake 'file://@'; GRANT ALL ON LOCATION lake TO ann"));
  }

  /** Replaces each {@code @} by the location's path. */
  String at(String text) {
    return text.replace("@", lake.toString());
  }

  String run(String sql) {
    return client.run(at(sql));
  }

  String error(String sql) {
    return client.error(at(sql));
  }

  Path write(String path, String text) throws IOException {
    Files.createDirectories(lake.resolve(path).resolveSibling(""));
    return Files.writeString(lake.resolve(path), text);
  }

  /** Has DuckDB write a query's rows to a file, in the format that its name says. */
  void writeWithDuckDb(String path, String query, String options) throws IOException {
    Files.createDirectories(lake.resolve(path).resolveSibling(""));
    duckDb("COPY (%s) TO '@/%s' %s".formatted(query, path, options));
  }

  /** The rows that DuckDB returns, in the form of {@link SessionTestClient#run}. */
  String duckDb(String sql) {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        java.sql.Statement statement = connection.createStatement()) {
      List<String> lines = new ArrayList<>();
      if (statement.execute(at(sql))) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (int c = 1; c <= rows.getMetaData().getColumnCount(); c++) {
              values.add(Objects.requireNonNullElse(rows.getString(c), "NULL"));
            }
            lines.add(String.join("|", values));
          }
        }
      }
      return String.join("\n", lines);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The names in a folder, hidden ones included. */
  List<String> namesIn(String folder) throws IOException {
    if (!Files.exists(lake.resolve(folder))) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(lake.resolve(folder))) {
      return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
    }
  }

  /** Records the tasks that start from now on. */
  List<Task> recordTasks() {
    List<Task> tasks = new CopyOnWriteArrayList<>();
    beforeEachTask(tasks::add);
    return tasks;
  }

  void beforeEachTask(Consumer<Task> action) {
    cluster
        .engine()
        .observe(
            (stage, task) -> {
              action.accept(task);
              return OperatorObserverFactory.NONE.of(stage, task);
            });
  }

  static List<ExternalSplit> splitsOf(List<Task> tasks) {
    return tasks.stream()
        .flatMap(task -> task.sources().values().stream())
        .flatMap(
            it -> it instanceof TaskInput.External files ? files.splits().stream() : Stream.empty())
        .toList();
  }
}
