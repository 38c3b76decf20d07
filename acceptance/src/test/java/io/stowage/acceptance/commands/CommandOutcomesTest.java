package io.stowage.acceptance.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that what the commands report is what has happened to the tables. */
final class CommandOutcomesTest {
  private static final String ROWS = "SELECT k FROM t";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute(
        "CREATE TABLE t AS SELECT * FROM (VALUES (0), (1)) v (k); CREATE TABLE archive (k int)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH old AS (SELECT 1 AS k) DELETE FROM t WHERE k IN (SELECT k FROM old) | [0]
          WITH d AS (SELECT 10 AS n) UPDATE t SET k = k + n FROM d | [10, 11]
          WITH f AS (SELECT 3 AS k) MERGE INTO t USING f ON t.k = f.k WHEN NOT MATCHED THEN INSERT VALUES (f.k) | [0, 1, 3]
          """)
  void aChangeThatBeginsWithWithIsPublished(String change, String rows) throws SQLException {
    cluster.stowage("sql", "-c", change).succeeded();

    assertThat(cluster.column(ROWS)).hasToString(rows);
  }

  @Test
  void setConfigHoldsForTheNextStatement() throws SQLException {
    cluster.execute("CREATE SCHEMA trial; CREATE TABLE trial.t (k int)");

    String script = "SELECT set_config('search_path', 'trial', false); INSERT INTO t VALUES (7)";
    cluster.stowage("sql", "-c", script).succeeded();

    assertThat(cluster.column("SELECT k FROM trial.t")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sql --json -c 'SELECT * FROM t'",
        "sql -c 'COPY t TO STDOUT'",
        "sql --csv -c 'SELECT * FROM t; DROP TABLE t'",
        "run /dev/null"
      })
  void outputThatCannotBeWrittenIsAFailure(String arguments) throws SQLException {
    assertThat(inShell("\"$0\" %s >/dev/full".formatted(arguments)).failed())
        .contains("output could not be written");
    assertThat(cluster.column(ROWS)).hasSize(2);
  }

  @Test
  void argumentsArriveUnchangedWithoutALocaleOrAreRefused() throws Exception {
    cluster.execute("CREATE TABLE depots AS SELECT * FROM (VALUES ('Zürich'), ('Bern')) v (name)");
    Path night = write("DELETE FROM depots WHERE name <> '${KEEP}'");
    String bare = "unset LANG LC_ALL LC_CTYPE; \"$0\" ";

    inShell(bare + "run --param \"$(printf 'KEEP=Z\\303\\274rich')\" " + night).succeeded();
    inShell(bare + "sql -c \"INSERT INTO depots VALUES ('$(printf 'Malm\\303\\266')')\"")
        .succeeded();
    assertThat(inShell(bare + "run --param \"$(printf 'KEEP=Z\\374rich')\" " + night).exit())
        .isEqualTo(2);
    assertThat(inShell("printf \"INSERT INTO depots VALUES ('\\374')\" | \"$0\" sql").failed())
        .contains("not UTF-8");

    assertThat(cluster.column("SELECT name FROM depots")).containsExactly("Malmö", "Zürich");
  }

  @Test
  void theTimeZoneOfTheClientsMachinePlaysNoPart() {
    assertThat(
            inShell("TZ=Asia/Tokyo \"$0\" sql --csv -c \"SELECT TIMESTAMPTZ '2024-01-01' AS at\"")
                .succeeded())
        .isEqualTo("at\n2024-01-01 00:00:00+00\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO archive SELECT 10 / k FROM t; DELETE FROM t; COMMIT",
        "BEGIN; DELETE FROM t; INSERT INTO t VALUES (1 / 0); COMMIT",
        "INSERT INTO archive SELECT 10 / k FROM t; TRUNCATE t",
        "SELECT 10 / k FROM t; ALTER TABLE t RENAME TO old; DROP TABLE old",
        "INSERT INTO archive VALUES (5); PREPARE save AS INSERT INTO archive TABLE t; TRUNCATE t"
      })
  void aNightThatFailsOrIsRefusedKeepsTheRows(String night) throws Exception {
    assertThat(cluster.stowage("run", write(night)).exit()).isEqualTo(1);

    assertThat(cluster.column(ROWS)).containsExactly("0", "1");
    assertThat(cluster.column("TABLE archive")).isEmpty();
  }

  @Test
  void aTableIsSavedBeforeItsFileReplacesIt() throws Exception {
    String night =
        "CREATE OR REPLACE TABLE archive AS TABLE t; CREATE OR REPLACE TABLE t AS SELECT 9 AS k";
    cluster.stowage("run", write(night)).succeeded();

    assertThat(cluster.column("TABLE archive")).containsExactly("0", "1");
  }

  @Test
  void aNightThatIsRunAgainRepeatsNothing() throws Exception {
    String night =
        """
        INSERT INTO t VALUES (2);
        CREATE TABLE staged AS SELECT 3 AS k; SELECT * FROM staged; DROP TABLE staged;
        BEGIN; CREATE TABLE staged AS SELECT 4 AS k; SELECT * FROM staged;
        INSERT INTO t TABLE staged; DROP TABLE staged; COMMIT""";
    Path file = write(night);
    Path link = Files.createSymbolicLink(folder.resolve("link"), folder);

    cluster.stowage("run", "--night", "monday", file).succeeded();
    write("INSERT INTO archive VALUES (5);" + night);
    cluster.stowage("run", "--night", "monday", link.resolve("./night.sql")).succeeded();

    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2", "4");
    assertThat(cluster.column("TABLE archive")).containsExactly("5");
  }

  @ParameterizedTest
  @Timeout(180)
  @ValueSource(
      strings = {
        "CREATE TABLE s AS TABLE t; CREATE INDEX ON s (k); DROP TABLE s",
        "BEGIN; CREATE TABLE s AS TABLE t; CREATE INDEX ON s (k); DROP TABLE s; COMMIT",
        "BEGIN; CREATE TABLE s AS TABLE t; EXPLAIN ANALYZE SELECT * FROM s; DROP TABLE s; COMMIT"
      })
  void aNightIsResumedThoughItLooksAtTablesThatItHasDropped(String night) throws Exception {
    cluster.stowage("run", "--night", "monday", write(night)).succeeded();
    cluster.stowage("run", "--night", "monday", write(night)).succeeded();
  }

  @Test
  void aNightIsResumedThoughItsFileHasBeenReformatted() throws Exception {
    String night = "INSERT INTO t VALUES (2); TABLE t; INSERT INTO t VALUES (3), (4);";
    cluster.stowage("run", "--night", "monday", write(night)).succeeded();

    write(night.replace(" t", " /* stock */\n  T") + "INSERT INTO t VALUES (5)");
    cluster.stowage("run", "--night", "monday", folder.resolve("night.sql")).succeeded();

    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2", "3", "4", "5");
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t VALUES (2), INSERT INTO t VALUES (2)",
    "INSERT INTO t VALUES (2), insert into t values (2)",
    "BEGIN; INSERT INTO t VALUES (2); COMMIT, BEGIN; INSERT INTO t VALUES (2); COMMIT",
    "BEGIN; INSERT INTO t VALUES (2); COMMIT, BEGIN; insert into t values (2); COMMIT"
  })
  void aJobIsNotCalledDoneUnderAnotherSearchPath(String first, String again) throws Exception {
    cluster.execute("CREATE SCHEMA yard; CREATE TABLE yard.t (k int)");
    cluster.stowage("run", "--night", "monday", write(first)).succeeded();

    monday("SET search_path = yard; " + again).succeeded();

    assertThat(cluster.column("TABLE yard.t")).containsExactly("2");
    assertThat(cluster.column(ROWS)).as("what a removed job wrote").containsExactly("0", "1", "2");
  }

  static Stream<String> reformattedJobs() {
    return Stream.of(
        "BEGIN; INSERT INTO t VALUES (2); INSERT INTO archive VALUES (3); COMMIT;",
        "BEGIN; INSERT INTO t VALUES (2); COMMIT;",
        "INSERT INTO t /* %s */ VALUES (2);"
            .formatted("longer than system.jobs shows ".repeat(200)));
  }

  @ParameterizedTest
  @MethodSource("reformattedJobs")
  void aNightIsResumedThoughATransactionOrALongStatementHasBeenReformatted(String job)
      throws Exception {
    monday(job).succeeded();
    monday(job.replace(" VALUES", "\n  values") + "INSERT INTO t VALUES (5)").succeeded();

    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2", "5");
  }

  @Test
  void aNightIsResumedThoughItHasHiddenATableThatItWrote() throws Exception {
    String night =
        "CREATE SCHEMA yard; SET search_path = yard, public; INSERT INTO t VALUES (2); CREATE TABLE t (k int)";
    monday(night).succeeded();
    monday(night).succeeded();

    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2");
  }

  @Test
  void aCorrectedJobReadsNoRowsThatALaterJobAdds() throws Exception {
    String night = "INSERT INTO archive SELECT %s FROM t; INSERT INTO t VALUES (2)";
    assertThat(monday(night.formatted("misspelled")).exit()).isEqualTo(1);
    monday(night.formatted("k")).succeeded();

    assertThat(cluster.column("TABLE archive")).containsExactly("0", "1");
    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO archive TABLE %s; INSERT INTO t VALUES (2) | archive | [0, 1]
          INSERT INTO %s VALUES (2); CREATE TABLE report AS TABLE t | report | [0, 1, 2]
          TRUNCATE %s; INSERT INTO t VALUES (2) | t | [2]
          """)
  void aCorrectedJobTakesItsPlaceBeforeOneThatIsDone(String night, String table, String rows)
      throws Exception {
    assertThat(monday(night.formatted("misspelled")).out()).contains("1 done, 1 failed");

    monday(night.formatted("t")).succeeded();

    assertThat(cluster.column("TABLE " + table)).hasToString(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET search_path = yard, public;", "CREATE VIEW stock AS SELECT 2 AS k;"})
  void aFailedJobRunsAgainUntilItIsDone(String correction) throws Exception {
    cluster.execute("CREATE SCHEMA yard; CREATE TABLE yard.stock AS SELECT 2 AS k");
    String night = "INSERT INTO t TABLE stock;";
    String failures = "SELECT count(*) FROM system.jobs WHERE state = 'failed'";
    for (String unchanged : List.of(night, night, "insert into t table stock")) {
      assertThat(monday(unchanged).out()).contains("[42P01]");
    }
    assertThat(cluster.column(failures)).containsExactly("3");

    monday(correction + night).succeeded();
    monday(correction + night + "SET broadcast = off; TABLE t").succeeded();
    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2");
  }

  @Test
  void aNewTableTakesTheRowsThatWentToTheOneWhichItHides() throws Exception {
    cluster.execute("CREATE SCHEMA yard");
    String night = "SET search_path = yard, public; %s INSERT INTO t VALUES (2)";
    monday(night.formatted("")).succeeded();

    monday(night.formatted("CREATE TABLE t (k int);")).succeeded();

    assertThat(cluster.column("TABLE yard.t")).containsExactly("2");
    assertThat(cluster.column(ROWS)).containsExactly("0", "1");
  }

  @Test
  void aNightIsResumedThoughATransactionOnlyReadATableThatItHasDropped() throws Exception {
    String night = "BEGIN; TABLE archive; COMMIT; DROP TABLE archive;";
    monday(night).succeeded();
    monday(night + "INSERT INTO t VALUES (2)").succeeded();

    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXECUTE p", "EXPLAIN ANALYZE DELETE FROM t"})
  void anIndirectWriteThatIsLeftUncommittedFails(String write) {
    assertThat(cluster.stowage("sql", "-c", "PREPARE p AS DELETE FROM t; BEGIN; " + write).failed())
        .contains("has no COMMIT");
  }

  @Test
  void aSecondCopyDoesNotTakeTheEndOfInputForNoRows() {
    assertThat(
            inShell(
                    "printf '2\\n\\\\.\\n3\\n' | $0 sql -c 'COPY t FROM STDIN' -c 'COPY archive FROM STDIN'")
                .failed())
        .contains("an earlier COPY has read all of standard input");
  }

  @Test
  void anImportReadsItsPathAsItWasGiven() throws Exception {
    Path releases = folder.resolve("k=7/releases");
    Files.createDirectories(releases.resolve("1"));
    Files.writeString(releases.resolve("rates.csv"), "note\nnew\n");
    Files.writeString(releases.resolveSibling("rates.csv"), "note\nold\n");
    Files.createSymbolicLink(releases.resolveSibling("current"), releases.resolve("1"));
    cluster.execute("CREATE TABLE rates (note text, k int DEFAULT 1)");

    inShell(
            "cd '%s' && $0 import --append rates rates.csv current/../rates.csv"
                .formatted(releases.getParent()))
        .succeeded();

    assertThat(cluster.column("SELECT note || k FROM rates")).containsExactly("new1", "old1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImportSetsBadLinesAsideOrChangesNothing(boolean byWorkers) throws Exception {
    Path parcels = Files.createDirectories(folder.toRealPath().resolve("parcels"));
    Files.writeString(parcels.resolve("a.csv"), "id,kg\n1,1.5\n2,heavy\n3,2.5\n4,1.0\n");
    Files.writeString(parcels.resolve("b.csv"), "id,kg\n5,1.5\n6,2.5\n7,1.0\n8\n9,2.0\n");
    if (byWorkers) {
      cluster.execute("CREATE LOCATION parcels '%s'".formatted(parcels));
    }

    assertThat(cluster.stowage("import", "parcels", parcels, "--max-bad-lines", 1).failed())
        .contains("2 bad lines", "--max-bad-lines 1");
    assertThat(cluster.column("SELECT name FROM system.tables WHERE name LIKE 'parcels%'"))
        .isEmpty();

    assertThat(cluster.stowage("import", "parcels", parcels, "--max-bad-lines", 2).succeeded())
        .contains("Set 2 bad lines aside", "Imported 7 rows");
    cluster
        .stowage("import", "--append", "parcels", parcels.resolve("b.csv"), "--max-bad-lines", 1)
        .succeeded();
    assertThat(cluster.column("SELECT text FROM parcels_bad_lines"))
        .containsExactly("2,heavy", "8", "8");
    assertThat(cluster.column("SELECT sum(kg) FROM parcels")).containsExactly("19.0");
  }

  @Test
  void anImportWithoutAHeaderMatchesAFoldersColumnByName() throws Exception {
    Path parcels = folder.resolve("parcels");
    Files.writeString(Files.createDirectories(parcels.resolve("depot=7")).resolve("a.csv"), "1\n");
    cluster.execute("CREATE TABLE parcels (id int, fee int DEFAULT 0, depot int DEFAULT 0)");

    inShell("$0 import --append --no-header parcels '%s'".formatted(parcels)).succeeded();

    assertThat(cluster.column("SELECT id || ' ' || fee || ' ' || depot FROM parcels"))
        .containsExactly("1 0 7");
  }

  @Test
  void aNightThatTheReleaseBeforeBeganIsNotRunAgain() throws Exception {
    String job = "INSERT INTO t VALUES (2)";
    Hasher words =
        Hashing.murmur3_128().newHasher().putString(write(job).toRealPath().toString(), UTF_8);
    for (SqlToken token : TokenCursor.of(job).takeUntil(_ -> false)) {
      words.putString(token.kind().name(), UTF_8);
      words.putInt(token.value().length()).putString(token.value(), UTF_8);
    }
    cluster.execute("SET job_key = 'mon_day%%/%s-0'; %s".formatted(words.hash(), job));

    assertThat(monday(job).failed()).contains("an earlier release has run the night");
    assertThat(cluster.column(ROWS)).containsExactly("0", "1", "2");
  }

  @Test
  void aScriptThatLeavesItsWritesUncommittedFails() throws SQLException {
    assertThat(cluster.stowage("sql", "-c", "BEGIN; DELETE FROM t; SELECT 1").failed())
        .contains("has no COMMIT");
    assertThat(cluster.column(ROWS)).hasSize(2);

    cluster
        .stowage("sql", "-c", "BEGIN; DELETE FROM t", "-c", "COMMIT; BEGIN; TABLE t")
        .succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t", "INSERT INTO t VALUES (2)"})
  void aJobWhoseAnswerNeverComesIsUnknownAndHoldsBackWhatWouldChangeItsInput(String change)
      throws Exception {
    String night =
        "INSERT INTO archive SELECT max(length(md5(i::text))) FROM t, generate_series(1, 100000000000) g (i); "
            + change;
    try (var thread = Executors.newSingleThreadExecutor()) {
      var endings = thread.submit(() -> CommandTestbed.runNight(cluster.url(), night, _ -> {}));
      while (cluster.column("SELECT id FROM system.jobs WHERE state = 'running'").isEmpty()) {
        assertThat(endings).isNotDone();
      }
      cluster.stopListening();

      assertThat(endings.get()).containsExactly(JobEndState.UNKNOWN, JobEndState.SKIPPED);
    }
  }

  private ExternalProcessRun monday(String night) throws IOException {
    return cluster.stowage("run", "--night", "mon_day%", write(night));
  }

  private Path write(String night) throws IOException {
    return Files.writeString(folder.resolve("night.sql"), night, UTF_8);
  }

  /** Runs a line of the shell, in which {@code $0} is the launcher. */
  private ExternalProcessRun inShell(String line) {
    return ExternalProcessRun.run(
        "env", "STOWAGE_URL=" + cluster.url(), "bash", "-c", line, ExternalProcessRun.STOWAGE);
  }
}
