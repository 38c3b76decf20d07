package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mends a random night several times, between late inputs, corrections, other users' writes and
 * other nights. The exit code 0 must mean the tables that one session gets from the same
 * statements, and no other user's row may go. {@code -Dnights=N -DfirstNight=SEED} runs others.
 * Each prints how its runs have ended, and with {@code -Dstories} all that happened.
 */
final class MendedNightsFuzzTest {
  private static final int RUNS = 5;
  private static final int[] ONCE_FAILED = {
    76, 198, 201, 250, 507, 541, 967, 1091, 1228, 1602, 1785, 2342, 3721, 10005, 10157, 12035, 15027
  };

  /** From this seed on, writes are also added to the files, and loads moved to other days. */
  private static final int FIRST_REWRITTEN = 3000;

  private static final String NIGHT = "night";
  private static final String REFERENCE = "reference";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  private final Random random = new Random(0);
  private final MendedNightStatements statements = new MendedNightStatements(random);
  private final List<List<String>> files = new ArrayList<>();
  private final Map<String, String> tablesByOthersKey = new TreeMap<>();
  private final StringBuilder story = new StringBuilder();
  private final NightFaults faults = new NightFaults(cluster, story);
  private int source = 1;

  static IntStream seeds() {
    int first = Integer.getInteger("firstNight", 0);
    return IntStream.concat(
        IntStream.concat(
            IntStream.of(ONCE_FAILED), IntStream.range(FIRST_REWRITTEN, FIRST_REWRITTEN + 6)),
        IntStream.range(first, first + Integer.getInteger("nights", 20)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMendedNightEndsAsOneSessionWouldOrSaysSo(int seed) throws Exception {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    faults.setSeed(seed);
    story.append("the seed ").append(seed);
    cluster.execute(spell("CREATE LOCATION here '@'", NIGHT));
    deliverFile();
    drawNight();
    createTables(NIGHT);
    boolean isLate = random.nextBoolean();
    if (isLate) {
      Files.delete(folder.resolve("in.csv"));
      execute("DROP TABLE #1.late");
    }
    List<String> endings = new ArrayList<>();
    for (int run = 0; run < RUNS; run++) {
      String ending = runAndCheck();
      assertThat(isLate || !ending.equals("failed"))
          .as("only a late input fails a job: %s", story)
          .isTrue();
      endings.add(ending);
      disturb(endings.contains("done"));
      if (seed >= FIRST_REWRITTEN && random.nextInt(6) == 0) {
        rewrite();
      }
      if (isLate && (run > 0 || random.nextBoolean())) {
        isLate = false;
        deliverFile();
        execute("CREATE TABLE #1.late AS SELECT 3 AS k");
      }
    }
    System.out.printf("night %d: %s%n", seed, String.join(" ", endings));
    if (Boolean.getBoolean("stories")) {
      System.out.println(story);
    }
  }

  /** The first run of a statement may remove anybody's rows, so others write only after that. */
  private void disturb(boolean hasBeenDone) throws Exception {
    switch (random.nextInt(hasBeenDone ? 7 : 5)) {
      case 0, 1 -> execute("UPDATE #1.source SET k = " + ++source);
      case 2 -> deliverFile();
      case 3 -> {
        List<String> file = files.get(random.nextInt(files.size()));
        int line = random.nextInt(file.size());
        String mark = MendedNightStatements.CORRECTABLE;

        file.set(line, file.get(line).replace(mark, mark + "1"));
        story.append("\ncorrected: ").append(file.get(line));
      }
      case 4 -> runAnotherNight("TRUNCATE #1.stage; INSERT INTO #1.stage VALUES (555)").succeeded();
      default -> {
        String table =
            statements.pick(MendedNightStatements.SCHEMAS)
                + "."
                + statements.pick(List.of("t0", "t1", "t2", "days"));
        String key = String.valueOf(-1 - tablesByOthersKey.size());
        String insert = "INSERT INTO %s (k) VALUES (%s)".formatted(table, key);
        story.append('\n').append(insert);
        try (Connection other = cluster.connect()) {
          if (random.nextBoolean()
              ? runAnotherNight(insert).exit() == 0
              : succeeds(other, spell(insert, NIGHT))) {
            tablesByOthersKey.put(key, spell(table, NIGHT));
          }
        }
      }
    }
  }

  private void rewrite() {
    List<String> file = files.get(random.nextInt(files.size()));
    List<String> before = List.copyOf(file);
    file.replaceAll(job -> job.replace("(0) AS SELECT k, 0", "(2) AS SELECT k, 2"));
    if (file.equals(before)) {
      file.add(
          1 + random.nextInt(file.size()),
          statements
              .pick(
                  List.of(
                      "INSERT INTO #1.days VALUES (%d, 0)",
                      "INSERT INTO #1.days VALUES (%d, 3)",
                      "CREATE OR REPLACE TABLE #1.added%d AS TABLE #1.source"))
              .formatted(1 + random.nextInt(999)));
    }

    story.append("\nrewritten:\n").append(String.join("\n", file));
  }

  private String runAndCheck() throws Exception {
    List<Object> command = new ArrayList<>(List.of("run", "--night=monday", "--order=given"));
    for (int file = 0; file < files.size(); file++) {
      command.add(
          Files.writeString(
              folder.resolve(file + ".sql"), spell(String.join(";\n", files.get(file)), NIGHT)));
    }
    faults.disturbTables(NIGHT);
    faults.maybeKill(
        "monday",
        CommandTestbed.jobsIn(
            command.stream().filter(Path.class::isInstance).map(Path.class::cast).toList(),
            Map.of()));
    ExternalProcessRun run = faults.stowage(command.toArray());
    story.append('\n').append((run.out() + run.err()).replace(folder + "/", ""));
    for (Map.Entry<String, String> row : tablesByOthersKey.entrySet()) {
      assertThat(rowsOf("SELECT k FROM " + row.getValue())).as("%s", story).contains(row.getKey());
    }
    if (run.exit() != 0) {
      return run.out().contains("] failed") || !run.out().contains("] stale") ? "failed" : "stale";
    }
    createTables(REFERENCE);
    try (Connection session = cluster.connect()) {
      for (String job : files.stream().flatMap(List::stream).toList()) {
        assertThat(succeeds(session, spell(job, REFERENCE))).as(job).isTrue();
      }
    }
    assertThat(contents(NIGHT)).as("%s", story).isEqualTo(contents(REFERENCE));
    return "done";
  }

  /** Keeps the jobs that succeed in one session. */
  private void drawNight() throws Exception {
    createTables(REFERENCE);
    try (Connection session = cluster.connect()) {
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        List<String> file = new ArrayList<>(List.of(statements.searchPath()));
        if (files.isEmpty()) {
          file.addAll(
              List.of(
                  "TRUNCATE #1.stage",
                  "INSERT INTO #1.stage "
                      + statements.pick(List.of("VALUES (4)", "TABLE #1.late"))));
        }
        for (String job : file) {
          assertThat(succeeds(session, spell(job, REFERENCE))).as(job).isTrue();
        }
        for (int size = file.size() + 2 + random.nextInt(5); file.size() < size; ) {
          String job = statements.job();
          if (succeeds(session, spell(job, REFERENCE))) {
            file.add(job);
          }
        }
        story.append("\n%d.sql:\n".formatted(files.size())).append(String.join("\n", file));
        files.add(file);
      }
    }
  }

  private void createTables(String prefix) throws Exception {
    for (String statement :
        List.of(
            "DROP SCHEMA IF EXISTS #1, #2 CASCADE",
            "CREATE SCHEMA #1; CREATE SCHEMA #2",
            "CREATE TABLE #1.source AS SELECT %d AS k".formatted(source),
            "CREATE TABLE #1.late AS SELECT 3 AS k; CREATE TABLE #1.t0 AS SELECT 9 AS k",
            "CREATE TABLE #1.stage (k int)",
            "CREATE TABLE #1.days (k int, day int DEFAULT 0) UNPARTITIONED SUBPARTITIONED BY (day)")) {
      cluster.execute(spell(statement, prefix));
    }
  }

  private void deliverFile() throws IOException {
    story.append("\nthe file is delivered");
    Files.writeString(folder.resolve("in.csv"), "k\n%d\n".formatted(1 + random.nextInt(999)));
  }

  private ExternalProcessRun runAnotherNight(String text) throws IOException {
    story.append("\nanother night: ").append(text);
    return cluster.stowage(
        "run", Files.writeString(folder.resolve("other.sql"), spell(text, NIGHT)));
  }

  private void execute(String statement) throws Exception {
    story.append('\n').append(statement);
    cluster.execute(spell(statement, NIGHT));
  }

  private String spell(String text, String prefix) throws IOException {
    return text.replace("#", prefix).replace("@", folder.toRealPath().toString());
  }

  /**
   * Leaves out the late table and the staging table, which belongs to the last night that has used
   * it. Of the views that read that table, it has only the names.
   */
  private Map<String, List<String>> contents(String prefix) throws Exception {
    Map<String, List<String>> contents = new TreeMap<>();
    Set<String> ofStage = viewsOf(prefix + "1.stage");
    List<String> names =
        cluster.column("SELECT name FROM system.tables UNION SELECT name FROM system.views");
    for (String name :
        Stream.concat(
                names.stream()
                    .filter(it -> it.startsWith(prefix) && !it.matches(".*(stage|late)"))
                    .map(it -> it.replace(prefix, "#")),
                Stream.of("read_parquet('@/#.parquet')"))
            .toList()) {
      contents.put(
          name,
          ofStage.contains(spell(name, prefix))
              ? List.of()
              : rowsOf(spell("SELECT k FROM %s WHERE k > 0".formatted(name), prefix)));
    }
    return contents;
  }

  /** Those that read a table, also through each other. Materialized ones do not count. */
  private Set<String> viewsOf(String table) throws SQLException {
    Set<String> views = new HashSet<>();
    for (String view :
        cluster.column(
            "SELECT view_name FROM system.view_inputs JOIN system.views ON name = view_name WHERE input = '%s'"
                .formatted(table))) {
      views.add(view);
      views.addAll(viewsOf(view));
    }
    return views;
  }

  private List<String> rowsOf(String query) {
    try {
      return cluster.column(query);
    } catch (SQLException e) {
      return List.of("error " + e.getSQLState());
    }
  }

  /** Sends every statement, also after an error, as psql does. */
  private static boolean succeeds(Connection connection, String job) {
    boolean succeeds = true;
    for (String sql : job.split("; ", -1)) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      } catch (SQLException _) {
        succeeds = false;
      }
    }
    return succeeds;
  }
}
