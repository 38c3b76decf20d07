package io.stowage.acceptance.commands;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random nights through {@code stowage run}, and a statement at a time through PostgreSQL.
 * Every job that is not skipped must end alike in both, and so must the tables and views. The
 * nights of odd seeds have jobs that fail. {@code -Dnights=N} runs more of them.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RandomNightsTest {
  private static final int JOBS_BEFORE = 15;
  private static final int JOBS = 40;
  private static final String SIMPLE = "preferQueryMode=simple";
  private static final Pattern REPORT = Pattern.compile("] (\\w+) .*?night\\.sql:(\\d+)");

  @AutoClose private PostgresServer postgres;

  @BeforeAll
  void startPostgres() throws IOException, SQLException {
    postgres = new PostgresServer(PostgresServer.requirePrograms());
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("nights", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNightEndsAsInPostgreSql(int seed, @TempDir Path folder) throws Exception {
    var statements = new RandomNightStatements(new Random(seed));
    boolean mayFail = seed % 2 == 1;
    emptyPostgres();
    List<List<String>> before = draw(statements, JOBS_BEFORE, false);
    List<List<String>> night = draw(statements, JOBS, mayFail);
    String text = night.stream().map(job -> String.join("; ", job)).collect(joining(";\n"));

    emptyPostgres();
    try (CommandTestbed cluster = new CommandTestbed();
        Connection ours = cluster.connect();
        Connection theirs = postgres.connect(SIMPLE)) {
      for (Connection connection : List.of(ours, theirs)) {
        for (List<String> job : before) {
          assertThat(succeeds(connection, job)).as("%s", job).isTrue();
        }
        succeeds(connection, List.of("RESET ALL"));
      }
      ExternalProcessRun run =
          cluster.stowage("run", Files.writeString(folder.resolve("night.sql"), text));
      String story = "after %s, the night%n%s%n%s%s".formatted(before, text, run.out(), run.err());

      Map<Integer, String> reported = new TreeMap<>();
      REPORT
          .matcher(run.out())
          .results()
          .forEach(line -> reported.put(Integer.parseInt(line.group(2)), line.group(1)));
      boolean allSucceed = true;
      for (int line = 1; line <= night.size(); line++) {
        String ending = reported.getOrDefault(line, "done");
        if (!ending.equals("skipped")) {
          boolean succeeds = succeeds(theirs, night.get(line - 1));
          assertThat(ending).as("line %d %s", line, story).isEqualTo(succeeds ? "done" : "failed");
          allSucceed &= succeeds;
        }
      }
      assertThat(contents(ours)).as(story).isEqualTo(contents(theirs));
      assertThat(run.exit()).as(story).isEqualTo(allSucceed ? 0 : 1);
    }
  }

  /** Keeps the jobs that PostgreSQL accepts, and if asked a few that it does not. */
  private List<List<String>> draw(RandomNightStatements statements, int count, boolean mayFail)
      throws SQLException {
    List<List<String>> jobs = new ArrayList<>();
    try (Connection connection = postgres.connect(SIMPLE)) {
      while (jobs.size() < count) {
        List<String> job = statements.job();
        if (succeeds(connection, job) || (mayFail && statements.random().nextInt(25) == 0)) {
          jobs.add(job);
        }
      }
    }
    return jobs;
  }

  private void emptyPostgres() throws SQLException {
    try (Connection connection = postgres.connect(SIMPLE);
        Statement statement = connection.createStatement()) {
      statement.execute("DROP SCHEMA IF EXISTS public, s1, s2 CASCADE; CREATE SCHEMA public");
    }
  }

  /** Sends every statement, also after an error, as psql does. */
  private static boolean succeeds(Connection connection, List<String> job) {
    boolean succeeds = true;
    for (String sql : job) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      } catch (SQLException _) {
        succeeds = false;
      }
    }
    return succeeds;
  }

  private static Map<String, List<String>> contents(Connection connection) {
    Map<String, List<String>> contents = new TreeMap<>();
    for (String schema : RandomNightStatements.SCHEMAS) {
      Stream.concat(RandomNightStatements.TABLES.stream(), RandomNightStatements.VIEWS.stream())
          .map(name -> schema + "." + name)
          .forEach(name -> contents.put(name, rowsOrAbsence(connection, name)));
    }
    return contents;
  }

  private static List<String> rowsOrAbsence(Connection connection, String relation) {
    try {
      return CommandTestbed.column(connection, "SELECT k FROM " + relation);
    } catch (SQLException e) {
      return List.of("error of class " + e.getSQLState().replace("3F", "42").substring(0, 2));
    }
  }
}
