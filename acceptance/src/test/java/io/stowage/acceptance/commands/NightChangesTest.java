package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A night notices what has changed since its jobs were done, and does nothing if nothing has. */
final class NightChangesTest {
  private static final String LOAD = "CREATE OR REPLACE TABLE t AS SELECT kg FROM read_csv(%s);\n";
  private static final String COUNT = "SELECT row_count AS kg FROM system.tables WHERE name = 't'";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void deliverSource() throws Exception {
    cluster.execute(
        inFolder(
            "CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')"));
    Files.createDirectory(folder.resolve("in"));
    deliver("in/a.csv", 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      '@/in/*.csv'       ; @/in/out/report.parquet
      '@/in/*.csv'       ; @/in/report.parquet
      '@/in/*.csv'       ; @/in/out
      '@/in'             ; @/in_report.parquet
      '@/in'             ; @/in/_report.parquet
      '@/in/' || 'a.csv' ; @/report.parquet
      """)
  void anExportBesideAnInputHidesNoCorrection(String source, String target) throws Exception {
    String night = LOAD.formatted(source) + "COPY t TO '%s' (OVERWRITE)".formatted(target);
    runAndRunAgain(night);
    deliver("in/a.csv", 555);
    runAndRunAgain(night);

    assertThat(kilosOf("t")).containsExactly("555");
    assertThat(kilosOf("read_parquet('%s')".formatted(target))).containsExactly("555");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      '@/in/a.csv', '@/in/b.csv' ; '@/in/b.csv'
      '@/in/*.csv'               ; '@/in/b.csv'
      '@/in/*.csv'               ; '@/in/c.csv'
      '@/link/*.csv'             ; '@/in/c.csv'
      '@/in/*.csv'               ; '@/link/c.csv'
      '@/in/' || '*.csv'         ; '@/in/c.csv'
      '@/in'                     ; '@/in/report.parquet'
      '@/in'                     ; '@/in/out' (FORMAT csv)
      """)
  void norDoesOneIntoIt(String source, String target) throws Exception {
    deliver("in/b.csv", 6);
    Files.createSymbolicLink(folder.resolve("link"), folder.resolve("in"));
    String night = LOAD.formatted(source) + "COPY (SELECT sum(kg) AS kg FROM t) TO " + target;
    runAndRunAgain(night);
    deliver("in/a.csv", 555);

    if (target.contains("b.csv")) {
      assertStale(run(night), "cannot be undone");
      assertThat(kilosOf("t")).containsExactly("5", "6");
    } else {
      runAndRunAgain(night);
      assertThat(kilosOf("t")).containsExactly("555", "6");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'@/in/a.csv'", "'@/in/' || 'a.csv'", "'@/in'"})
  void aReplacedFileCountsUntilTheNightHasReplacedIt(String source) throws Exception {
    String night =
        LOAD.formatted(source)
            + "COPY (SELECT 100 / (kg - 5) AS kg FROM t) TO '@/in/a.csv' (HEADER)";
    assertThat(run(night).out()).contains("division by zero");
    deliver("in/a.csv", 15);
    runAndRunAgain(night);
    assertThat(kilosOf("read_csv('@/in')")).containsExactly("10");

    Files.delete(folder.resolve("in/a.csv"));
    assertNothingToDo(night);
    assertThat(kilosOf("t")).containsExactly("15");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET LOCAL", "SET"})
  void aUrlIsComputedUnderTheSettingsOfItsTransaction(String verb) throws Exception {
    deliver("in/00.csv", 0);
    deliver("in/09.csv", 9);
    String night =
        "BEGIN; %s TIME ZONE 'Asia/Tokyo';".formatted(verb)
            + LOAD.formatted(
                "'@/in/' || to_char(TIMESTAMPTZ '2027-01-01 00:00Z', 'HH24') || '.csv'")
            + "COMMIT";
    runAndRunAgain(night);
    deliver("in/09.csv", 999);
    runAndRunAgain(night);
    assertThat(kilosOf("t")).containsExactly("999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO lake.n.target SELECT kg FROM lake.n.source WHERE kg NOT IN (SELECT kg FROM lake.n.target)",
        "CREATE TABLE t AS SELECT kg FROM lake.n.source EXCEPT SELECT kg FROM lake.n.target; INSERT INTO lake.n.target TABLE t",
        "INSERT INTO lake.n.target SELECT kg FROM read_iceberg('lake', 'n.source') EXCEPT SELECT kg FROM read_iceberg('lake', 'n.target')"
      })
  void anIcebergSourceIsWatchedBesideTheTarget(String night) throws Exception {
    cluster.execute("CREATE TABLE lake.n.source AS SELECT 1 AS kg");
    cluster.execute("CREATE TABLE lake.n.target AS SELECT 0 AS kg");
    runAndRunAgain(night);
    cluster.execute("INSERT INTO lake.n.source VALUES (2)");

    assertStale(run(night), "its files have changed");
    assertThat(kilosOf("lake.n.target")).containsExactly("0", "1");
  }

  @Test
  void aNewExportBesideAnInputIsNoChange() throws Exception {
    String night = "CREATE TABLE t (kg int); INSERT INTO t SELECT kg FROM read_csv('@/in/*.csv');";
    runAndRunAgain(night);
    assertThat(run(night + "COPY t TO '@/in/report.parquet'").succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      row_count FROM system.tables WHERE name = 't'                             ; 1 ; 2
      count(*) FROM information_schema.columns WHERE table_name = 't'           ; 1 ; 2
      count(*) FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid WHERE relname = 't' AND attnum > 0 ; 1 ; 2
      """)
  void aReaderOfSystemTablesFollowsTheJobsBeforeIt(String query, String before, String after)
      throws Exception {
    String night =
        "CREATE OR REPLACE TABLE t AS SELECT * FROM read_csv('@/in'); CREATE TABLE audit (kg) AS SELECT "
            + query;
    runAndRunAgain(night);
    assertThat(kilosOf("audit")).containsExactly(before);
    Files.writeString(folder.resolve("in/b.csv"), "kg,id\n1,1\n");
    runAndRunAgain(night);
    assertThat(kilosOf("audit")).containsExactly(after);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alsoIfThoseWereInAnotherFileAndFailed(boolean isFinishedAlone) throws Exception {
    Path load = file("load", "CREATE TABLE t AS SELECT 1 / (kg - 5) AS kg FROM read_csv('@/in')");
    Path audit = file("audit", "CREATE TABLE audit AS " + COUNT);
    assertThat(cluster.stowage("run", "--night=monday", load, audit).exit()).isEqualTo(1);
    deliver("in/a.csv", 6);
    if (isFinishedAlone) {
      cluster.stowage("run", "--night=monday", load).succeeded();
    }
    cluster.stowage("run", "--night=monday", load, audit).succeeded();
    assertThat(kilosOf("audit")).containsExactly("1");
  }

  @Test
  void butItDoesNotSeeWhatLaterJobsHaveDone() throws Exception {
    cluster.execute("CREATE TABLE t AS SELECT 1 AS kg");
    String night =
        "CREATE TABLE other AS SELECT * FROM read_csv('@/in');\nCREATE TABLE audit AS %s;\nINSERT INTO t VALUES (2)"
            .formatted(COUNT);
    runAndRunAgain(night);
    deliver("in/a.csv", 66);

    runAndRunAgain(night);
    assertThat(kilosOf("audit")).containsExactly("1");
    assertThat(kilosOf("other")).containsExactly("66");
    assertThat(kilosOf("t")).containsExactly("1", "2");
  }

  @Test
  void aLogOfJobsStaysDone() throws Exception {
    cluster.execute("CREATE TABLE log (kg bigint)");
    String night = LOAD.formatted("'@/in'") + "INSERT INTO log SELECT count(*) FROM system.jobs";
    runAndRunAgain(night);
    deliver("in/a.csv", 66);
    runAndRunAgain(night);
    assertThat(kilosOf("log")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE t SET RETENTION %s     ; '30 days' ; '0'     ; count(*) FROM system.table_history WHERE name = 't' ; 2
      COMMENT ON TABLE t IS %s           ; 'right'   ; 'wrong' ; obj_description('t'::regclass) ; right
      COMMENT ON COLUMN t.kg IS %s       ; 'right'   ; 'wrong' ; col_description('t'::regclass, 1) ; right
      ALTER TABLE t SET %s ; PARTITIONED BY HASH (kg) ; UNPARTITIONED ; layout ILIKE '%hash%' FROM system.tables WHERE name = 't' ; t
      """)
  void aSettingThatIsChangedBackIsAppliedAgain(
      String text, String right, String wrong, String query, String wanted) throws Exception {
    cluster.execute("CREATE TABLE t AS SELECT 1 AS kg");
    for (String value : List.of(right, wrong, right)) {
      runAndRunAgain(text.formatted(value));
    }
    cluster.execute("UPDATE t SET kg = 2");
    assertThat(cluster.column("SELECT " + query)).containsExactly(wanted);
  }

  @Test
  void aCorrectedSettingRepeatsNoOther() throws Exception {
    cluster.execute("CREATE TABLE t AS SELECT 1 AS kg");
    String night =
        "ALTER TABLE t SET RETENTION '0'; ALTER TABLE t SET RETENTION '%1$d days'; COMMENT ON TABLE t IS '%1$d'";
    runAndRunAgain(night.formatted(30));
    cluster.execute("UPDATE t SET kg = 2");
    runAndRunAgain(night.formatted(20));
    runAndRunAgain(night.formatted(30));
    assertThat(cluster.column("SELECT version FROM system.table_history WHERE name = 't'"))
        .hasSize(2);
  }

  @Test
  void manyLateFilesAreNotTakenForLostOnes() throws Exception {
    String night = LOAD.formatted("'@/in', slow_planning => true");
    for (int file = 1; file < 2000; file++) {
      if (file == 1500) {
        run(night).succeeded();
      }
      deliver("in/%d.csv".formatted(file), 1);
    }
    run(night).succeeded();
    assertThat(kilosOf("t")).hasSize(2000);

    Files.delete(folder.resolve("in/7.csv"));
    deliver("in/late.csv", 1);
    assertStale(run(night), "an input is gone");
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "0, COPY t TO '@/in/t.parquet'", "1000, ''"})
  void aCorrectionMayKeepTheSizeAndTimeOfItsFile(int others, String export) throws Exception {
    for (int file = 0; file < others; file++) {
      deliver("in/%d.csv".formatted(file), 0);
    }
    for (int kg : List.of(10, 11)) {
      deliver("in/a.csv", kg);
      Files.setLastModifiedTime(folder.resolve("in/a.csv"), FileTime.fromMillis(1000));
      runAndRunAgain(LOAD.formatted("'@/in/*.csv', slow_planning => true") + export);
    }
    assertThat(kilosOf("t WHERE kg > 0")).containsExactly("11");
  }

  @Test
  void aFileThatIsBroughtBackIsNoChange() throws Exception {
    cluster.execute("CREATE TABLE t (kg int)");
    String night = "INSERT INTO t SELECT kg FROM read_csv('@/in')";
    Path file = folder.resolve("in/a.csv");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    run(night).succeeded();
    Files.copy(
        Files.move(file, folder.resolve("archived")), file, StandardCopyOption.COPY_ATTRIBUTES);
    assertNothingToDo(night);
  }

  @ParameterizedTest
  @CsvSource({
    "in/*.csv, in/all.csv, in/merged.csv",
    "in/*.csv, in/all.csv, all.csv",
    "link/*.csv, in/all.csv, all.csv",
    "in/*.csv, link/all.csv, all.csv",
    "in, in/out, out"
  })
  void anExportWhoseUrlIsCorrectedIsNoLateFile(String source, String wrong, String right)
      throws Exception {
    Files.createSymbolicLink(folder.resolve("link"), folder.resolve("in"));
    String night = LOAD.formatted("'@/" + source + "'") + "COPY t TO '@/%s' (FORMAT csv, HEADER)";
    run(night.formatted(wrong)).succeeded();
    runAndRunAgain(night.formatted(right));
    assertThat(kilosOf("t")).containsExactly("5");

    deliver("in/a.csv", 66);
    runAndRunAgain(night.formatted(right));
    assertThat(kilosOf("t")).containsExactly("66");
  }

  @Test
  void norDoesACorrectedLoadReadIt() throws Exception {
    String night = LOAD.formatted("'@/in/*.csv'") + "COPY t TO '@/in/all.csv' (HEADER)";
    run(night).succeeded();
    String corrected = night.replace("SELECT kg", "SELECT 2 * kg AS kg").replace("in/all", "all");

    runAndRunAgain(corrected);
    assertThat(kilosOf("t")).containsExactly("10");
  }

  @Test
  void norDoesALaterJobReadItBesideItsCorrection() throws Exception {
    String night = "COPY (SELECT 7 AS kg) TO '@/in/x.csv' (HEADER);" + LOAD.formatted("'@/in'");
    run(night).succeeded();
    runAndRunAgain(night.replace("x.csv", "y.csv"));
    assertThat(kilosOf("t")).containsExactly("5", "7");
  }

  @Test
  void norDoesACorrectedCopyReadItsOwn() throws Exception {
    String night = "COPY (SELECT kg FROM read_csv('@/in/*.csv')) TO '@/%s' (HEADER)";
    run(night.formatted("in/all.csv")).succeeded();

    runAndRunAgain(night.formatted("all.csv"));
    assertThat(kilosOf("read_csv('@/all.csv')")).containsExactly("5");
  }

  @Test
  void aWithdrawnExportIsPassedOverUntilAFileIsDeliveredInItsPlace() throws Exception {
    String night = "COPY (SELECT 7 AS kg) TO '@/in/x.csv' (HEADER);\n" + LOAD.formatted("'@/in'");
    run(night).succeeded();
    String corrected = night.replace("in/x.csv", "x.csv");

    runAndRunAgain(corrected);
    assertThat(kilosOf("t")).containsExactly("5");

    deliver("in/x.csv", 888);
    runAndRunAgain(corrected);
    assertThat(kilosOf("t")).containsExactly("5", "888");
  }

  @Test
  void anAddedLoadDoesNotReadTheExportOfALaterJob() throws Exception {
    String export = "COPY (SELECT 7 AS kg) TO '@/in/x.csv' (HEADER)";
    run(export).succeeded();
    runAndRunAgain(LOAD.formatted("'@/in'") + export);
    assertThat(kilosOf("t")).containsExactly("5");
  }

  @Test
  void aCorrectedCopyDoesNotReadTheLaterExportOfAFileThatIsLeftOut() throws Exception {
    String night = "COPY (SELECT kg FROM read_csv('@/in')) TO '@/one.csv' (HEADER)";
    Path export = file("export", "COPY (SELECT 7 AS kg) TO '@/in/x.csv' (HEADER)");
    cluster.stowage("run", "--night=monday", file("night", night), export).succeeded();
    runAndRunAgain(night.replace("one.csv", "two.csv"));
    assertThat(kilosOf("read_csv('@/two.csv')")).containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefreshFollowsTheFilesOfItsView(boolean createsIt) throws Exception {
    String create =
        "CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT kg FROM read_csv('@/in/a.csv');";
    if (!createsIt) {
      cluster.execute(inFolder(create));
    }
    String night =
        (createsIt ? create : "") + "REFRESH MATERIALIZED VIEW m; CREATE TABLE t AS TABLE m";
    runAndRunAgain(night);
    deliver("in/a.csv", 66);

    runAndRunAgain(night);
    assertThat(kilosOf("t")).containsExactly("66");
  }

  @Test
  void theNoticesOfAJobArePrinted() throws Exception {
    Files.writeString(folder.resolve("in/a.csv"), "kg\n1\n2\n3\n007\n");
    assertThat(run(LOAD.formatted("'@/in'")).err()).containsPattern("Notice for .*night.sql:1: ");
  }

  @Test
  void norIsTheExportOfAFileThatTheCommandLeavesOut() throws Exception {
    String load = LOAD.formatted("'@/in'");
    Path export = file("export", "COPY t TO '@/in/all.csv' (HEADER)");
    cluster.stowage("run", "--night=monday", file("night", load), export).succeeded();
    assertNothingToDo(load);
    run(load, "--rerun=t").succeeded();
    assertThat(kilosOf("t")).containsExactly("5");
  }

  @Test
  void theExportsOfLaterDatesAreNoCorrection() throws Exception {
    String first = "COPY (SELECT %d AS kg) TO '@/bal/day=2027-01-01' (FORMAT parquet, OVERWRITE)";
    cluster.execute(inFolder(first.formatted(10)));
    String night =
        """
        COPY (SELECT kg + 1 AS kg FROM read_parquet('@/bal') WHERE day = DATE '${DAY}' - 1)
        TO '@/bal/day=${DAY}' (FORMAT parquet)""";
    run(night, "--backfill=DAY=2027-01-02..2027-01-04").succeeded();
    run(night, "--backfill=DAY=2027-01-02..2027-01-05").succeeded();
    assertThat(kilosOf("read_parquet('@/bal')")).containsExactly("10", "11", "12", "13", "14");

    cluster.execute(inFolder(first.formatted(20)));
    run(night, "--backfill=DAY=2027-01-02..2027-01-05").succeeded();
    assertThat(kilosOf("read_parquet('@/bal')")).containsExactly("20", "21", "22", "23", "24");
  }

  private void runAndRunAgain(String night) throws IOException {
    run(night).succeeded();
    assertNothingToDo(night);
  }

  private void assertNothingToDo(String night) throws IOException {
    assertThat(run(night).succeeded().lines().filter(it -> it.startsWith("[")))
        .isNotEmpty()
        .allMatch(it -> it.endsWith("in an earlier run"));
  }

  private ExternalProcessRun run(String night, String... options) throws IOException {
    return cluster.stowage(
        Stream.concat(Stream.of("run", "--night=monday", file("night", night)), Stream.of(options))
            .toArray());
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name + ".sql"), inFolder(text));
  }

  private void deliver(String file, int kg) throws IOException {
    Files.writeString(folder.resolve(file), "kg\n%d\n".formatted(kg));
  }

  private String inFolder(String text) throws IOException {
    return text.replace("@", folder.toRealPath().toString());
  }

  private List<String> kilosOf(String table) throws IOException, SQLException {
    return cluster.column("SELECT kg FROM " + inFolder(table));
  }

  private static void assertStale(ExternalProcessRun run, String reason) {
    assertThat(run.out()).containsPattern("] stale .*" + reason);
    assertThat(run.exit()).isEqualTo(1);
  }
}
