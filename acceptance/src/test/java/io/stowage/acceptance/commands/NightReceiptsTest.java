package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A night that is mended neither erases nor doubles rows, whoever else uses its tables. */
final class NightReceiptsTest {
  private static final String RELOAD = "TRUNCATE t; INSERT INTO t TABLE source;";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute(
        """
        CREATE TABLE source AS SELECT 1 AS k, 5 AS day; CREATE SCHEMA yard;
        CREATE TABLE t (k int, day int) PARTITIONED BY HASH (k) SUBPARTITIONED BY (day)""");
    cluster.execute("CREATE LOCATION here '%s'".formatted(folder.toRealPath()));
  }

  static Stream<String> reloads() {
    return Stream.of(
        RELOAD,
        "BEGIN; " + RELOAD + " COMMIT",
        "CREATE OR REPLACE TABLE t AS TABLE source",
        "CREATE OR REPLACE TABLE t CLONE source",
        "CREATE TABLE n AS TABLE source; DROP TABLE t; ALTER TABLE n RENAME TO t",
        "ALTER TABLE t REPLACE SUBPARTITION (5) AS TABLE source");
  }

  @ParameterizedTest
  @MethodSource("reloads")
  void aRerunUndoesNoLaterWrite(String night) throws Exception {
    run("monday", night).succeeded();
    correctSource();
    run("monday", night).succeeded();
    cluster.execute("INSERT INTO t VALUES (99, 5)");
    assertCorrectionGives(night, "3", "99");
    cluster.execute("DELETE FROM t WHERE k = 3");
    assertCorrectionIsStale(night, "somebody else has edited t", "99");
  }

  @ParameterizedTest
  @MethodSource("reloads")
  void norOneThatIsMadeAfterItWasPlanned(String night) throws Exception {
    assertThat(runAs(cluster.url(), night, "SELECT 1")).containsOnly(JobEndState.DONE);
    correctSource();

    assertThat(runAs(cluster.url(), night, "INSERT INTO t VALUES (99, 5)"))
        .allMatch(JobEndState::isDone);
    assertThat(keysOf("t")).containsExactly("2", "99");
  }

  @Test
  void norAnotherNightsAppend() throws Exception {
    run("monday", RELOAD).succeeded();
    run("tuesday", "INSERT INTO t VALUES (99, 5)").succeeded();
    assertCorrectionGives(RELOAD, "2", "99");
  }

  @Test
  void norAWriteThatHasLeftNoHistory() throws Exception {
    cluster.execute("ALTER TABLE t SET RETENTION '0'");
    String night = RELOAD + "INSERT INTO t TABLE late";
    assertThat(run("monday", night).out()).contains("2 done, 1 failed");
    cluster.execute("INSERT INTO t VALUES (99, 5); CREATE TABLE late AS SELECT 7 AS k, 5 AS day");
    run("monday", night).succeeded();
    assertCorrectionIsStale(night, "has expired", "1", "7", "99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"north", "read_csv('@/north.csv')"})
  void noTableIsEmptiedThatCannotBeFilledAgain(String input) throws Exception {
    Path file = Files.writeString(folder.resolve("north.csv"), "k\n7\n");
    cluster.execute("CREATE TABLE north AS SELECT 7 AS k");
    String night = RELOAD + "INSERT INTO t SELECT k, 5 FROM " + input;
    run("monday", night).succeeded();
    Files.delete(file);
    cluster.execute("DROP TABLE north");
    correctSource();
    ExternalProcessRun mended = run("monday", night);
    assertThat(mended.exit()).isEqualTo(1);
    assertThat(mended.out())
        .containsPattern(
            input.equals("north") ? "] failed t .*north" : "] stale t .*input is gone");
    // The rows of a stale job are carried over the mend of the others.
    assertThat(keysOf("t")).containsExactly(input.equals("north") ? "1" : "2", "7");
  }

  @Test
  void aCorrectionThatCannotBeReadIsNotOverlooked() throws Exception {
    String night = "CREATE TABLE r AS SELECT * FROM read_csv('@/in.csv')";
    Files.writeString(folder.resolve("in.csv"), "day,k\n5,1\n");
    run("monday", night).succeeded();
    Files.writeString(folder.resolve("in.csv"), "day,k\n5,20\n6,1,5\n7,0\n");

    assertThat(run("monday", night).out()).containsPattern("failed r .*3 values");
    assertThat(keysOf("r")).containsExactly("1");
  }

  @Test
  void aTableThatTheNightNeverMadeIsNotReplaced() throws Exception {
    cluster.execute("INSERT INTO t VALUES (99, 5)");
    String night =
        "SET search_path = yard, public; CREATE TABLE t AS TABLE source; CREATE TABLE public.r AS TABLE t; DROP TABLE t";
    run("monday", night).succeeded();
    correctSource();
    run("monday", night).succeeded();
    assertThat(run("tuesday", "CREATE TABLE t AS TABLE source").out()).contains("42P07");
    assertThat(run("tuesday", "CREATE TABLE t AS TABLE source", "--rerun=t").out())
        .contains("42P07");

    assertThat(keysOf("r")).containsExactly("2");
    assertThat(keysOf("t")).containsExactly("99");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET search_path = yard, public; CREATE TABLE t AS TABLE source; INSERT INTO public.t TABLE t",
        "SET job_key = 'own'; INSERT INTO t TABLE source",
        "BEGIN; CREATE TABLE IF NOT EXISTS t (k int); ALTER TABLE t REPLACE SUBPARTITION (5) AS TABLE t UNION ALL TABLE source; COMMIT"
      })
  void anAppendWhoseInputHasChangedTakesThePlaceOfTheFirst(String night) throws Exception {
    run("monday", night).succeeded();
    assertCorrectionGives(night, "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k INTO r FROM source",
        "BEGIN; CREATE INDEX i ON source (k); CREATE OR REPLACE TABLE r AS TABLE source; COMMIT",
        "BEGIN; DELETE FROM t; INSERT INTO t TABLE source; COMMIT; CREATE TABLE r AS TABLE t",
        "CREATE SCHEMA w; CREATE TABLE w.s AS TABLE source; CREATE TABLE r AS TABLE w.s; DROP SCHEMA w CASCADE",
        "BEGIN; CREATE TABLE IF NOT EXISTS source (k int); CREATE OR REPLACE TABLE r AS TABLE source; COMMIT",
        "CREATE MATERIALIZED VIEW m AS TABLE source; CREATE TABLE r AS TABLE m",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS m AS TABLE source; REFRESH MATERIALIZED VIEW m; CREATE TABLE r AS TABLE m",
        "CREATE TABLE r (k int, day int); CREATE UNIQUE INDEX i ON r (k); INSERT INTO r TABLE source; DROP INDEX i",
        "CREATE TABLE IF NOT EXISTS r (k int, day int); TRUNCATE t, r; INSERT INTO r TABLE source",
        "SET search_path = yard, public; CREATE TABLE source AS TABLE public.source; CREATE TABLE public.r AS TABLE source"
      })
  void aNightIsMendedAgainAndAgain(String night) throws Exception {
    run("monday", night).succeeded();
    for (String wanted : List.of("2", "3")) {
      correctSource();
      ExternalProcessRun mended = run("monday", night);
      assertThat(mended.exit()).as(mended.out() + mended.err()).isZero();
      assertThat(keysOf("r")).containsExactly(wanted);
    }
  }

  @Test
  void aLateFileIsNotLoadedWithTheNextNightsRows() throws Exception {
    cluster.execute("CREATE TABLE facts (k int)");
    String night =
        "TRUNCATE t; INSERT INTO t SELECT k, 5 FROM read_csv('@/%s.csv'); INSERT INTO facts SELECT k FROM t";
    assertThat(run("monday", night.formatted("monday")).out()).contains("1 done, 1 failed");
    Files.writeString(folder.resolve("monday.csv"), "k\n1\n");
    Files.writeString(folder.resolve("tuesday.csv"), "k\n2\n");
    run("tuesday", night.formatted("tuesday")).succeeded();
    run("monday", night.formatted("monday")).succeeded();

    assertThat(keysOf("facts")).containsExactly("1", "2");
  }

  @Test
  void anAppendThatIsCorrectedOrMovedIsNotAppliedAgain() throws Exception {
    run("monday", "INSERT INTO t TABLE source").succeeded();
    Path moved = Files.copy(folder.resolve("monday.sql"), folder.resolve("moved.sql"));

    assertThat(cluster.stowage("run", "--night", "monday", moved).succeeded())
        .contains("in an earlier run");
    Files.writeString(moved, "INSERT INTO t SELECT k + 1, day FROM source");
    cluster.stowage("run", "--night", "monday", moved).succeeded();

    assertThat(keysOf("t")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE t AS SELECT %s AS k",
        "TRUNCATE t; INSERT INTO t VALUES (%s, 5)"
      })
  void aCorrectionCanBeTakenBack(String night) throws Exception {
    for (String value : List.of("10", "20", "10")) {
      run("monday", night.formatted(value)).succeeded();
      assertThat(keysOf("t")).containsExactly(value);
    }
  }

  @Test
  void anEqualStatementUnderAnotherPathIsAnotherJob() throws Exception {
    cluster.execute("CREATE TABLE yard.t (k int, day int)");
    String load = "SET search_path = %s; INSERT INTO t VALUES (1, 5);";
    run("monday", load.formatted("public")).succeeded();
    run("monday", load.formatted("yard") + load.formatted("public")).succeeded();

    assertThat(keysOf("t")).containsExactly("1");
    assertThat(keysOf("yard.t")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE yard.source",
        "DROP TABLE yard.source; CREATE VIEW yard.source AS TABLE public.source"
      })
  void aNameThatMeansAnotherTableIsAChange(String change) throws Exception {
    cluster.execute("CREATE TABLE yard.source AS SELECT 7 AS k");
    String night = "SET search_path = yard, public; CREATE TABLE public.r AS TABLE source";
    assertThat(keysOfReportAfter(night, change)).containsExactly("1");
  }

  @Test
  void soIsACorrectionByAnotherNight() throws Exception {
    String night = "INSERT INTO t VALUES (1, 5); CREATE TABLE r AS TABLE t";
    run("monday", night).succeeded();
    run("correction", "UPDATE t SET k = 2").succeeded();
    run("monday", night).succeeded();

    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void soIsAChangeBelowAnotherUsersViewOfWhichReceiptsTellNoMore() throws Exception {
    cluster.execute("CREATE USER ann PASSWORD 'secret'");
    cluster.execute("CREATE VIEW v AS TABLE source; GRANT SELECT ON v TO ann");
    String ann = cluster.url().replace("admin", "ann");
    String night = "CREATE TABLE r AS TABLE v";
    assertThat(runAs(ann, night, "SELECT 1")).containsExactly(JobEndState.DONE);
    run("private", "UPDATE source SET k = 2").succeeded();
    try (Connection connection = new CoordinatorConnector(List.of(URI.create(ann))).connect()) {
      assertThat(
              CommandTestbed.column(
                  connection,
                  "SELECT kind || ' ' || state_now FROM system.job_receipts WHERE name = 'source'"))
          .containsExactly("read changed");
    }

    assertThat(runAs(ann, night, "SELECT 1")).containsExactly(JobEndState.DONE);
    assertThat(runAs(ann, night, "SELECT 1")).containsExactly(JobEndState.DONE_EARLIER);
    assertThat(keysOf("ann.r")).containsExactly("2");
  }

  @Test
  void whatChangesNoInputRunsNothingAgain() throws Exception {
    cluster.execute("CREATE MATERIALIZED VIEW m AS TABLE source");
    cluster.execute(
        "CREATE TABLE sales AS SELECT DATE '2026-01-01' + i / 1000 AS day, 1 AS price FROM generate_series(1, 150000) g (i)");
    String night =
        "CREATE OR REPLACE TABLE totals AS SELECT day, sum(price) FROM sales GROUP BY day; INSERT INTO t SELECT count(*), 5 FROM totals, m";
    run("monday", night).succeeded();
    cluster.execute("INSERT INTO sales VALUES ('2026-07-01', 1)");
    run("tuesday", night).succeeded();
    assertThat(cluster.column("SELECT target FROM system.jobs WHERE reused_rows > 0"))
        .containsExactly("totals");
    correctSource();

    assertThat(run("tuesday", night).succeeded())
        .contains("in an earlier run", "has done 2 of the jobs")
        .doesNotContain(" rows");
  }

  @Test
  void filesThatWereTurnedRoundForANewTableStaySo() throws Exception {
    Path save = Files.writeString(folder.resolve("save.sql"), "INSERT INTO t TABLE fresh");
    Path load =
        Files.writeString(
            folder.resolve("load.sql"), "CREATE OR REPLACE TABLE fresh AS TABLE source");
    cluster.stowage("run", "--night", "monday", save, load).succeeded();
    cluster.stowage("run", "--night", "monday", save, load).succeeded();

    assertThat(cluster.stowage("run", save, load).failed()).contains("--order given");
    assertThat(keysOf("t")).containsExactly("1");
  }

  @Test
  void aNightWhoseRecordHasExpiredIsRefused() throws Exception {
    String night = "INSERT INTO t TABLE source";
    run("monday", night).succeeded();
    cluster.skip(Duration.ofDays(34));
    run("tuesday", "SELECT 1").succeeded();
    assertThat(run("monday", night).succeeded()).contains("in an earlier run");

    for (int days : List.of(36, 329)) {
      cluster.skip(Duration.ofDays(days));
      run("after" + days, "SELECT 1").succeeded();
      assertThat(run("monday", night).failed()).contains("monday has expired");
    }
    assertThat(keysOf("t")).containsExactly("1");
  }

  @Test
  void andSoIsOneThatAnEarlierReleaseHasBegun() throws Exception {
    String night = "INSERT INTO t TABLE source";
    // The key that cluster version 7 gave this job.
    cluster.execute("SET job_key = 'monday/771d564029a8987f165b54267b59aa09-0'; " + night);

    assertThatThrownBy(() -> CommandTestbed.runNight(cluster.url(), night, _ -> {}))
        .hasMessageContaining("an earlier release has run the night monday");
    assertThat(keysOf("t")).containsExactly("1");
  }

  @Test
  void aQueryOfTheCatalogsRunsOnce() throws Exception {
    String night = "SELECT pg_size_pretty(pg_table_size('t')); DROP TABLE t";
    run("monday", night).succeeded();

    assertThat(run("monday", night).succeeded()).contains("has done 2 of the jobs");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN; CREATE TABLE IF NOT EXISTS r (k int); INSERT INTO r VALUES (1); COMMIT | SELECT 1 | r
          CREATE TABLE r AS TABLE source | SELECT 1 | r
          ALTER TABLE t REPLACE SUBPARTITION (5) AS TABLE source | SELECT 1 | t
          INSERT INTO t TABLE source | ALTER TABLE t COMPACT | t
          """)
  void aCorrectedLoadIsNotAddedToTheFirst(String load, String meanwhile, String table)
      throws Exception {
    run("monday", load).succeeded();
    cluster.execute(meanwhile);
    String corrected =
        "BEGIN; CREATE TABLE IF NOT EXISTS %1$s (k int); INSERT INTO %1$s (k) VALUES (2); COMMIT"
            .formatted(table);

    run("monday", corrected).succeeded();
    assertThat(keysOf(table)).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO r SELECT 2, 5",
        "BEGIN; CREATE TABLE IF NOT EXISTS r (k int); INSERT INTO r (k) VALUES (2); COMMIT"
      })
  void norOnceSomebodyHasRenamedItsTable(String corrected) throws Exception {
    run("monday", "INSERT INTO t TABLE source").succeeded();
    cluster.execute("ALTER TABLE t RENAME TO r");

    assertStale(run("monday", corrected), "has edited r.*--rerun");
    assertThat(keysOf("r")).containsExactly("1");

    cluster.execute("DELETE FROM r");
    run("monday", corrected, "--rerun=monday.sql:1").succeeded();
    assertThat(run("monday", corrected).succeeded()).doesNotContain("rerun");
    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void norOnceItHasMovedBehindTheNightsOwnRename() throws Exception {
    String night = "%s; ALTER TABLE t RENAME TO r; %s";
    run("monday", night.formatted("INSERT INTO t TABLE source", "")).succeeded();

    assertStale(run("monday", night.formatted("", "INSERT INTO r TABLE source")), "has edited r");
    assertThat(keysOf("r")).containsExactly("1");
  }

  @Test
  void butARenamedTableMayBeLoadedAnew() throws Exception {
    run("monday", "INSERT INTO t TABLE source").succeeded();
    cluster.execute("ALTER TABLE t RENAME TO r");

    run("monday", "TRUNCATE r; INSERT INTO r SELECT 2, 5").succeeded();
    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void aCorrectedDropTakesNoOtherTableAlong() throws Exception {
    String night =
        "BEGIN; DROP SCHEMA IF EXISTS w CASCADE; CREATE SCHEMA w; CREATE TABLE w.r AS SELECT %d; COMMIT";
    run("monday", night.formatted(1)).succeeded();
    run("monday", night.formatted(2)).succeeded();
    cluster.execute("CREATE TABLE w.other AS SELECT 99 AS k");

    run("monday", night.formatted(3)).succeeded();
    assertThat(keysOf("w.other")).containsExactly("99");
  }

  @Test
  void norOneThatOthersHaveAddedToWhatItDrops() throws Exception {
    cluster.execute("CREATE SCHEMA w; CREATE TABLE w.old (k int)");
    String night =
        "BEGIN; DROP SCHEMA w CASCADE; CREATE SCHEMA w; CREATE TABLE w.r AS TABLE source; COMMIT";
    run("monday", night).succeeded();
    cluster.execute("CREATE TABLE w.other AS SELECT 99 AS k");
    correctSource();

    assertThat(run("monday", night).out()).containsPattern("failed .*w.other");
    assertThat(keysOf("w.other")).containsExactly("99");
  }

  @Test
  void anotherSessionsRefreshIsNoObstacle() throws Exception {
    cluster.execute("CREATE MATERIALIZED VIEW m AS TABLE source");
    String night = "REFRESH MATERIALIZED VIEW m; CREATE TABLE r AS TABLE m";
    run("monday", night).succeeded();
    correctSource();
    cluster.execute("REFRESH MATERIALIZED VIEW m");
    run("monday", night).succeeded();

    assertThat(keysOf("r")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aLoadThatIsMovedToAnotherSubpartitionIsNotStoredTwice(String job) throws Exception {
    String night = job.formatted("ALTER TABLE t REPLACE SUBPARTITION (%2$d) AS SELECT %1$d, %2$d");
    run("monday", night.formatted(10, 1)).succeeded();
    run("monday", night.formatted(20, 1)).succeeded();

    run("monday", night.formatted(30, 2)).succeeded();
    assertThat(keysOf("t")).containsExactly("30");
  }

  @Test
  void norIsAnAppendThatBecomesSuchALoad() throws Exception {
    run("monday", "INSERT INTO t VALUES (10, 1)").succeeded();
    String night = "ALTER TABLE t REPLACE SUBPARTITION (2) AS SELECT 20, 2";

    run("monday", night).succeeded();
    assertThat(keysOf("t")).containsExactly("20");
  }

  @Test
  void aMovedLoadIsMendedWhereTheNightEmptiesItsTable() throws Exception {
    String night = "TRUNCATE t; ALTER TABLE t REPLACE SUBPARTITION (%1$d) AS SELECT %1$d, %1$d";
    run("monday", night.formatted(1)).succeeded();
    run("monday", night.formatted(2)).succeeded();

    assertThat(keysOf("t")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM source WHERE k < 0; CREATE OR REPLACE TABLE r AS TABLE source | 1
          CREATE OR REPLACE TABLE r AS TABLE source; INSERT INTO source VALUES (7, 5) | 1
          UPDATE source SET day = 6; TABLE source; CREATE TABLE r AS SELECT 1 AS k | 1
          UPDATE source SET day = 6; TABLE source | 0
          """)
  void aTransactionsTargetIsAnInputOfItsOtherWrites(String statements, int exit) throws Exception {
    String night = "BEGIN; %s; COMMIT".formatted(statements);
    run("monday", night).succeeded();
    run("monday", night).succeeded();
    correctSource();

    ExternalProcessRun mended = run("monday", night);
    assertThat(mended.exit()).isEqualTo(exit);
    assertThat(mended.out())
        .containsPattern(exit == 0 ? "in an earlier run" : "] stale .*has edited source");
  }

  static Stream<String> exports() {
    return Stream.of("COPY (%s) TO '@/out/k.parquet'", "COPY (%s) TO '@/out' (OVERWRITE)");
  }

  @ParameterizedTest
  @MethodSource("exports")
  void aRerunReplacesOnlyTheNightsOwnFiles(String export) throws Exception {
    String night = export.formatted("TABLE source");
    run("monday", night).succeeded();
    correctSource();
    run("monday", night).succeeded();
    MoreFiles.deleteRecursively(folder.resolve("out"));
    correctSource();
    run("monday", night).succeeded();
    assertThat(exportedKeys()).containsExactly("3");
    cluster.execute(anotherExportLike(export));
    correctSource();

    assertStale(run("monday", night), "cannot be undone");
    assertStale(run("monday", export.formatted("SELECT 7 AS k")), "cannot be undone");
    assertThat(exportedKeys()).containsExactly("99");

    run("monday", night, "--rerun=monday.sql:1").succeeded();
    assertThat(exportedKeys()).containsExactly("4");
  }

  @ParameterizedTest
  @MethodSource("exports")
  void norFilesThatAppearAfterItWasPlanned(String export) throws Exception {
    String night = inFolder(export.formatted("TABLE source"));
    assertThat(runAs(cluster.url(), night, "SELECT 1")).containsOnly(JobEndState.DONE);
    correctSource();

    assertThat(runAs(cluster.url(), night, anotherExportLike(export)))
        .containsOnly(JobEndState.STALE);
    assertThat(exportedKeys()).containsExactly("99");
  }

  @ParameterizedTest
  @MethodSource("exports")
  void theCorrectionOfAnExportCanBeTakenBack(String export) throws Exception {
    for (String value : List.of("10", "20", "10")) {
      run("monday", export.formatted("SELECT " + value + " AS k")).succeeded();
      assertThat(exportedKeys()).containsExactly(value);
    }
  }

  @Test
  void aCorrectedJobDoesNotReadFilesThatTheNightHasSinceReplaced() throws Exception {
    cluster.execute(inFolder("COPY source TO '@/k.parquet'"));
    String night =
        "CREATE OR REPLACE TABLE r AS SELECT k + %d AS k FROM read_parquet('@/k.parquet'); COPY (SELECT 50 AS k) TO '@/k.parquet'";
    run("monday", night.formatted(1)).succeeded();

    assertStale(run("monday", night.formatted(2)), "cannot be undone");
    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void theDaysOfABackfillTakeTurnsWithAFile() throws Exception {
    String night =
        """
        COPY (SELECT extract(day FROM DATE '${DAY}')::int AS k) TO '@/k.parquet';
        CREATE OR REPLACE TABLE "${DAY}" AS SELECT f.k * s.k AS k FROM read_parquet('@/k.parquet') f, source s""";
    run("january", night, "--backfill=DAY=2027-01-03..2027-01-04").succeeded();
    correctSource();
    run("january", night, "--backfill=DAY=2027-01-03..2027-01-04").succeeded();

    assertThat(keysOf("\"2027-01-03\"")).containsExactly("6");
    assertThat(keysOf("\"2027-01-04\"")).containsExactly("8");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIEW v AS TABLE source",
        "CREATE OR REPLACE VIEW u AS TABLE source; CREATE OR REPLACE VIEW v AS TABLE u",
        "CREATE MATERIALIZED VIEW v AS TABLE source WITH NO DATA; REFRESH MATERIALIZED VIEW v",
        "CREATE TABLE v (LIKE source); INSERT INTO v TABLE source",
        "CREATE TABLE v AS TABLE source WITH NO DATA; INSERT INTO v TABLE source"
      })
  void whatIsDefinedByATableFollowsItsSwapAndItsColumns(String definition) throws Exception {
    String night = definition + "; CREATE OR REPLACE TABLE r AS TABLE v";
    assertThat(
            keysOfReportAfter(
                night,
                "CREATE TABLE n AS SELECT 20 AS k, 5 AS day; ALTER TABLE source RENAME TO old; ALTER TABLE n RENAME TO source"))
        .containsExactly("20");

    cluster.execute("ALTER TABLE source ADD COLUMN fee int DEFAULT 3");
    run("monday", night).succeeded();
    assertThat(cluster.column("SELECT fee FROM r")).containsExactly("3");
  }

  @Test
  void butNotItsRows() throws Exception {
    String night =
        "CREATE VIEW v AS TABLE t; CREATE TABLE s (LIKE t); INSERT INTO s TABLE source; INSERT INTO t TABLE s";
    run("monday", night).succeeded();
    cluster.execute("INSERT INTO t VALUES (99, 5)");

    assertThat(run("monday", night).succeeded()).contains("has done 4 of the jobs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RELOAD + "CREATE INDEX i ON t (k)",
        RELOAD + "CREATE UNIQUE INDEX i ON t (k)",
        RELOAD
            + "CREATE INDEX IF NOT EXISTS i ON t (k); ALTER TABLE t ALTER k SET NOT NULL; ALTER TABLE t ADD COLUMN IF NOT EXISTS n int",
        "BEGIN;" + RELOAD + "CREATE UNIQUE INDEX IF NOT EXISTS i ON t (k); COMMIT",
        "ALTER TABLE t REPLACE SUBPARTITION (5) AS TABLE source; ALTER TABLE t ALTER k SET NOT NULL",
        "ALTER TABLE t DROP CONSTRAINT IF EXISTS c;"
            + RELOAD
            + "ALTER TABLE t ADD CONSTRAINT c CHECK (k > 0)",
        "DROP INDEX IF EXISTS i;"
            + RELOAD
            + "INSERT INTO t SELECT k, 6 FROM source; DELETE FROM t WHERE day = 6; CREATE UNIQUE INDEX i ON t (k)"
      })
  void aReloadIsMendedThoughIndexesOrConstraintsFollowIt(String night) throws Exception {
    run("monday", night).succeeded();
    correctSource();
    run("monday", night).succeeded();
    assertThat(keysOf("t")).containsExactly("2");
    correctSource();
    run("monday", night, "--rerun=t").succeeded();
    assertThat(keysOf("t")).containsExactly("3");
  }

  @Test
  void alsoIfItsRowsMeetThemOnlyInTheEnd() throws Exception {
    String night =
        RELOAD
            + "INSERT INTO t VALUES (NULL, 5); DELETE FROM t WHERE k IS NULL; ALTER TABLE t ALTER k SET NOT NULL";
    run("monday", night).succeeded();
    assertCorrectionGives(night, "2");
  }

  @ParameterizedTest
  @CsvSource({
    "%s, ALTER k SET DEFAULT 2",
    "%s, ALTER k TYPE int",
    "BEGIN; %s; COMMIT, ALTER k SET DEFAULT 2"
  })
  void aCorrectedAlterationIsUndone(String job, String wrong) throws Exception {
    cluster.execute("CREATE TABLE fees (id int, k numeric(10, 2) DEFAULT 0.25)");
    String night = job.formatted("TRUNCATE fees; INSERT INTO fees VALUES (1); ALTER TABLE fees %s");
    run("monday", night.formatted(wrong)).succeeded();

    run("monday", night.formatted("ALTER k SET DEFAULT 3")).succeeded();
    cluster.execute("INSERT INTO fees VALUES (2)");
    assertThat(keysOf("fees")).containsExactly("0.25", "3.00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(LIKE source)", "AS TABLE source WITH NO DATA"})
  void aLateLoadFindsATableWithItsSourcesCorrectedTypes(String shape) throws Exception {
    String night = "CREATE TABLE r %s; INSERT INTO r SELECT k FROM source, late".formatted(shape);
    assertThat(run("monday", night).out()).contains("1 done, 1 failed");
    cluster.execute(
        "CREATE OR REPLACE TABLE source AS SELECT 1.25 AS k; CREATE TABLE late AS SELECT 1 AS n");
    run("monday", night).succeeded();

    assertThat(keysOf("r")).containsExactly("1.25");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        RELOAD
            + "DELETE FROM t WHERE k < 0; DROP INDEX IF EXISTS i; CREATE UNIQUE INDEX i ON t (k)",
        RELOAD
            + "DROP INDEX IF EXISTS i; DELETE FROM t WHERE k < 0; CREATE UNIQUE INDEX i ON t (k)",
        RELOAD
            + "DELETE FROM t WHERE k < 0; ALTER TABLE t DROP CONSTRAINT IF EXISTS c; ALTER TABLE t ADD CONSTRAINT c CHECK (k > 0)",
        RELOAD
            + "CREATE TABLE n AS SELECT * FROM t WHERE k > 0; TRUNCATE t; INSERT INTO t TABLE n; ALTER TABLE t ALTER k SET NOT NULL"
      })
  void noLoadMeetsAConstraintThatItsFirstRunDidNot(String night) throws Exception {
    run("monday", night).succeeded();
    cluster.execute("INSERT INTO source VALUES (-1, 5), (-1, 5), (NULL, 5)");

    run("monday", night).succeeded();
    assertThat(keysOf("t"))
        .containsExactlyElementsOf(night.contains("k < 0") ? List.of("1", "null") : List.of("1"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"k int | k numeric(9, 2)", "LIKE source | LIKE source"})
  void anIfNotExistsDoesNotPassOverTheNightsFormerTable(String first, String second)
      throws Exception {
    String night =
        "CREATE TABLE IF NOT EXISTS r (%s); TRUNCATE r; INSERT INTO r SELECT k FROM source";
    run("monday", night.formatted(first)).succeeded();
    cluster.execute("CREATE OR REPLACE TABLE source AS SELECT 2.25 AS k");

    run("monday", night.formatted(second)).succeeded();

    assertThat(keysOf("r")).containsExactly("2.25");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s AS SELECT k FROM source; CREATE TABLE IF NOT EXISTS r (LIKE s)",
        "CREATE TABLE s AS SELECT k FROM source; CREATE TABLE IF NOT EXISTS r AS TABLE s",
        "CREATE VIEW s AS SELECT k FROM source; CREATE TABLE IF NOT EXISTS r (LIKE s)",
        "CREATE TABLE s AS SELECT k FROM source; CREATE TABLE IF NOT EXISTS r AS SELECT k FROM source"
      })
  void norOverOneWhoseTemplateTheNightMakesWithOtherTypes(String creation) throws Exception {
    String night = creation + "; TRUNCATE r; INSERT INTO r TABLE s";
    run("monday", night).succeeded();
    correctSource();
    run("monday", night).succeeded();
    cluster.execute("CREATE OR REPLACE TABLE source AS SELECT 3.25 AS k");

    run("monday", night).succeeded();
    assertThat(keysOf("r")).containsExactly("3.25");
    assertThat(run("monday", night).succeeded()).contains("has done 4 of the jobs");
  }

  @Test
  void norOverOneWhoseTemplateItsOwnTransactionMakes() throws Exception {
    String night =
        """
        BEGIN; CREATE TABLE s AS SELECT k FROM source; CREATE TABLE IF NOT EXISTS r (LIKE s); COMMIT;
        TRUNCATE r; INSERT INTO r TABLE s""";
    run("monday", night).succeeded();
    cluster.execute("CREATE OR REPLACE TABLE source AS SELECT 3.25 AS k");

    run("monday", night).succeeded();
    assertThat(keysOf("r")).containsExactly("3.25");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aViewIsMadeAgainWithOtherColumns(String form) throws Exception {
    String night =
        form.formatted("CREATE VIEW v AS TABLE source; CREATE VIEW w AS TABLE v")
            + "; CREATE TABLE r (LIKE w); INSERT INTO r TABLE w";
    assertThat(
            keysOfReportAfter(
                night, "CREATE OR REPLACE TABLE source AS SELECT 'x' AS note, 2.25 AS k"))
        .containsExactly("2.25");

    run("monday", night.replace("TABLE source", "SELECT 'y' AS k")).succeeded();
    assertThat(keysOf("r")).containsExactly("y");
    assertThat(run("tuesday", "CREATE OR REPLACE VIEW v AS SELECT 1 AS other").out())
        .contains("can only add columns");
  }

  @Test
  void aViewFollowsTheNewMeaningOfAName() throws Exception {
    String night =
        "SET search_path = yard, public; CREATE VIEW public.v AS TABLE source; CREATE TABLE public.r AS TABLE public.v";
    assertThat(keysOfReportAfter(night, "CREATE TABLE yard.source AS SELECT 7 AS k, 5 AS day"))
        .containsExactly("7");
    assertThat(run("monday", night).succeeded()).contains("has done 2 of the jobs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE r AS TABLE source; ALTER TABLE r ADD PRIMARY KEY (k)",
        "CREATE OR REPLACE TABLE r AS TABLE source; CREATE UNIQUE INDEX ON r (k)",
        "CREATE TABLE r AS TABLE source UNION ALL SELECT 0, 0; DELETE FROM r WHERE k = 0; ALTER TABLE r ADD PRIMARY KEY (k), ADD CHECK (k > 0)"
      })
  void aNightThatDeclaresItsKeyIsRepeated(String night) throws Exception {
    assertThat(keysOfReportAfter(night, "INSERT INTO source VALUES (7, 5)")).contains("7");
    assertThat(cluster.column("SELECT indexname FROM pg_indexes WHERE tablename = 'r'")).hasSize(1);
  }

  @Test
  void aLikeFollowsANewKey() throws Exception {
    String night =
        "CREATE TABLE r (LIKE source INCLUDING ALL); INSERT INTO r VALUES (7, 5), (7, 5) ON CONFLICT DO NOTHING";
    assertThat(keysOfReportAfter(night, "ALTER TABLE source ADD UNIQUE (k)")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "IF NOT EXISTS"})
  void aCorrectedIndexTakesThePlaceOfTheFormer(String guard) throws Exception {
    String night = "CREATE TABLE r AS TABLE source; CREATE %s INDEX %s i ON r (k)";
    run("monday", night.formatted("", guard)).succeeded();
    run("monday", night.formatted("UNIQUE", guard)).succeeded();

    assertThat(cluster.column("SELECT indexdef FROM pg_indexes WHERE indexname = 'i'"))
        .singleElement()
        .asString()
        .contains("UNIQUE");
  }

  @Test
  void alsoOnATableThatTheNightDoesNotMake() throws Exception {
    String night = RELOAD + "CREATE %s INDEX i ON t (k)";
    run("monday", night.formatted("")).succeeded();
    run("monday", night.formatted("UNIQUE")).succeeded();

    assertThat(cluster.column("SELECT indexdef FROM pg_indexes WHERE tablename = 't'"))
        .singleElement()
        .asString()
        .contains("UNIQUE");
  }

  @Test
  void aStaleJobKeepsItsRowsAndSoDoesATableThatNeedsIt() throws Exception {
    String night =
        "CREATE TABLE r AS TABLE source;\nINSERT INTO t TABLE source;\nINSERT INTO r TABLE t";
    run("monday", night).succeeded();
    cluster.execute("UPDATE t SET k = 7");
    correctSource();

    assertStale(run("monday", night), "somebody else has edited t");
    assertThat(keysOf("t")).containsExactly("7");
    assertThat(keysOf("r")).containsExactly("1", "1");
  }

  @Test
  void aCorrectedSettingRunsItsJobsAgain() throws Exception {
    String night =
        "SET TIME ZONE '%s'; CREATE TABLE r AS SELECT extract(hour FROM TIMESTAMPTZ '2027-01-05 01:00Z')::int AS k";
    run("monday", night.formatted("UTC")).succeeded();
    run("monday", night.formatted("Asia/Tokyo")).succeeded();

    assertThat(keysOf("r")).containsExactly("10");
  }

  private String anotherExportLike(String export) throws IOException {
    return inFolder(export.formatted("SELECT 99 AS k"));
  }

  private List<String> exportedKeys() throws Exception {
    return keysOf(inFolder("read_parquet('@/out/*.parquet')"));
  }

  private String inFolder(String text) throws IOException {
    return text.replace("@", folder.toRealPath().toString());
  }

  private void assertCorrectionGives(String night, String... keys) throws Exception {
    correctSource();
    run("monday", night).succeeded();
    assertThat(keysOf("t")).containsExactly(keys);
    assertThat(run("monday", night).succeeded()).doesNotContain("rerun");
  }

  /** Corrects the source, and expects the table t to keep some keys. */
  private void assertCorrectionIsStale(String night, String reason, String... keys)
      throws Exception {
    correctSource();
    assertStale(run("monday", night), reason);
    assertThat(keysOf("t")).containsExactly(keys);
  }

  /** Runs a night before and after a session's change, and returns the keys of the table r. */
  private List<String> keysOfReportAfter(String night, String change) throws Exception {
    run("monday", night).succeeded();
    cluster.execute(change);
    run("monday", night).succeeded();
    return keysOf("r");
  }

  private void correctSource() throws SQLException {
    cluster.execute("UPDATE source SET k = k + 1");
  }

  private List<String> keysOf(String table) throws SQLException {
    return cluster.column("SELECT k FROM " + table);
  }

  private ExternalProcessRun run(String name, String night, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve(name + ".sql"), inFolder(night));
    return cluster.stowage(
        Stream.concat(Stream.of("run", "--night", name, file.toString()), Stream.of(options))
            .toArray());
  }

  /** Another session sends a statement between the plan and its first job. */
  private List<JobEndState> runAs(String url, String night, String meanwhile) throws SQLException {
    return CommandTestbed.runNight(
        url,
        night,
        line -> {
          if (line.startsWith("Running")) {
            assertThatCode(() -> cluster.execute(meanwhile)).doesNotThrowAnyException();
          }
        });
  }
}
