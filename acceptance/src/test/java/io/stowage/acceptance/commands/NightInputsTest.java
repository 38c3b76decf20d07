package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** A job of a mended night finds its inputs as its own night has prepared them, or does not run. */
final class NightInputsTest {
  private static final String ROWS = "SELECT 0 AS feed, kg FROM scans WHERE day = ${DAY}";
  private static final String REBUILD =
      """
      CREATE TABLE n${DAY} AS TABLE days UNION ALL SELECT * FROM scans WHERE day = ${DAY};
      CREATE OR REPLACE TABLE days AS SELECT day, kg / rate AS kg FROM n${DAY}, rates""";
  private static final String BILL = "INSERT INTO bills SELECT kg / rate FROM %s, rates";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute(
        """
        CREATE TABLE scans (day int, kg int); INSERT INTO scans VALUES (1, 10), (2, 20);
        CREATE TABLE bills (kg int); CREATE TABLE rates AS SELECT 0 AS rate;
        CREATE TABLE stage (feed int, kg int) UNPARTITIONED SUBPARTITIONED BY (feed);
        CREATE TABLE days (day int, kg int) UNPARTITIONED SUBPARTITIONED BY (day)""");
    cluster.execute(
        inFolder(
            "CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      CREATE OR REPLACE TABLE made AS %s | made
      COPY (%s) TO '@/made.parquet'      | read_parquet('@/made.parquet')
      """)
  void aFileThatIsMendedAloneDoesNotReadAnotherNightsRows(String making, String input)
      throws Exception {
    Path load = file("load", making.formatted(ROWS));
    Path facts =
        file(
            "facts",
            "ALTER TABLE days REPLACE SUBPARTITION (${DAY}) AS SELECT ${DAY}, kg FROM %s;\n"
                    .formatted(input)
                + BILL.formatted(input));
    failMondayAndRunTuesday(load, facts);

    runDay(1, facts).succeeded();
    assertThat(kilosOf("days")).containsExactly("10", "20");
    assertThat(kilosOf("bills")).containsExactly("10", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM stage WHERE feed = 0; INSERT INTO stage ",
        "ALTER TABLE stage REPLACE SUBPARTITION (0) AS "
      })
  void norDoesOneWhoseNightClearsAPartOfItsStagingTable(String staging) throws Exception {
    Path night = file("night", staging + ROWS + ";" + BILL.formatted("stage"));
    failMondayAndRunTuesday(night);

    runDay(1, night).succeeded();
    assertThat(kilosOf("bills")).containsExactly("10", "20");
    assertThat(kilosOf("stage")).containsExactly("20");
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 50})
  void aSourceThatIsDeliveredAnewIsNotReadUncleaned(int limit) throws Exception {
    Path night =
        file(
            "night",
            "DELETE FROM scans WHERE kg > %d;\nCREATE TABLE total AS SELECT sum(kg) AS kg FROM scans"
                .formatted(limit));
    runDay(1, night).succeeded();
    List<String> first = kilosOf("total");
    cluster.execute("CREATE OR REPLACE TABLE scans AS SELECT * FROM (VALUES (11), (999)) v (kg)");

    assertStale(runDay(1, night), "has edited scans");
    assertThat(kilosOf("total")).isEqualTo(first);

    cluster.execute("DELETE FROM scans WHERE kg > " + limit);
    runDay(1, night, "--rerun=night.sql:2").succeeded();
    runDay(1, night).succeeded();
    assertThat(kilosOf("total")).containsExactly("11");
  }

  @Test
  void theLaterDaysOfABackfillFollowTheCorrectionOfAnEarlierOne() throws Exception {
    cluster.execute(
        "CREATE TABLE loads (day date, kg bigint) UNPARTITIONED SUBPARTITIONED BY (day); CREATE TABLE so_far CLONE loads");
    Path day =
        file(
            "day",
            """
        CREATE OR REPLACE TABLE latest AS SELECT DATE '${DAY}' AS day, kg::bigint FROM read_csv('@/${DAY}.csv');
        ALTER TABLE loads REPLACE SUBPARTITION ('${DAY}') AS TABLE latest;
        ALTER TABLE so_far REPLACE SUBPARTITION ('${DAY}') AS SELECT DATE '${DAY}', sum(kg)::bigint FROM loads WHERE day <= '${DAY}'""");
    Object[] command = {"run", "--night=january", "--backfill=DAY=2027-01-01..2027-01-03", day};
    Files.writeString(folder.resolve("2027-01-02.csv"), "kg\n20\n");
    Files.writeString(folder.resolve("2027-01-03.csv"), "kg\n30\n");
    for (int kg : List.of(10, 100)) {
      Files.writeString(folder.resolve("2027-01-01.csv"), "kg\n%d\n".formatted(kg));
      cluster.stowage(command).succeeded();
      assertThat(kilosOf("so_far")).map(Integer::valueOf).containsExactly(kg, kg + 20, kg + 50);
      assertThat(kilosOf("latest")).containsExactly("30");
    }
    assertThat(cluster.stowage(command).succeeded()).doesNotContain("rerun");
  }

  @Test
  void anIfNotExistsDoesNotPassOverItsIcebergTable() throws Exception {
    Path night =
        file(
            "night",
            "CREATE TABLE IF NOT EXISTS lake.reports.total AS SELECT max(kg) AS kg FROM scans");
    runDay(1, night).succeeded();
    cluster.execute("UPDATE scans SET kg = 11");
    assertStale(runDay(1, night), "cannot be undone");

    runDay(1, night, "--rerun=night.sql:1").succeeded();
    runDay(1, night).succeeded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY scans TO '@/out' (FORMAT parquet); CREATE OR REPLACE TABLE days AS SELECT * FROM read_parquet('@/out')",
        "COPY scans TO '@/out'; CREATE OR REPLACE TABLE days AS SELECT * FROM read_parquet('@/out')",
        "CREATE TABLE n (LIKE days); INSERT INTO n TABLE scans; BEGIN; DROP TABLE days; ALTER TABLE n RENAME TO days; COMMIT"
      })
  void anExportOrASwapIsMended(String text) throws Exception {
    Path night = file("night", text);
    runDay(1, night).succeeded();
    cluster.execute("UPDATE scans SET kg = kg + 1");
    runDay(1, night).succeeded();

    assertThat(kilosOf("days")).containsExactly("11", "21");
    assertThat(runDay(1, night).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REBUILD,
        "CREATE TABLE n${DAY} AS SELECT * FROM scans WHERE day <= ${DAY} AND day NOT IN (SELECT day FROM days); INSERT INTO days SELECT day, kg / rate FROM n${DAY}, rates",
        "INSERT INTO stage "
            + ROWS
            + "; INSERT INTO days SELECT ${DAY}, kg / rate FROM stage, rates; TRUNCATE stage",
        "UPDATE today SET day = ${DAY}; INSERT INTO days SELECT day, kg / rate FROM scans JOIN today USING (day), rates"
      })
  void aNightThatIsFinishedLateKeepsTheNextOnesRows(String text) throws Exception {
    cluster.execute("INSERT INTO days VALUES (-1, 0); CREATE TABLE today AS SELECT 0 AS day");
    Path night = file("night", "DELETE FROM days WHERE day < 0;" + text);
    failMondayAndRunTuesday(night);
    runDay(1, night).succeeded();
    runDay(2, night).succeeded();

    assertThat(kilosOf("days")).containsExactly("10", "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS s (LIKE scans); DELETE FROM s WHERE day < ${DAY}; INSERT INTO s SELECT * FROM scans WHERE day = ${DAY}; INSERT INTO days SELECT day, kg / rate FROM s, rates",
        "ALTER TABLE days ALTER kg SET DEFAULT ${DAY}0; INSERT INTO days (day) SELECT ${DAY} / rate FROM rates"
      })
  void norDoesItUseTheNextOnesStageOrDefault(String text) throws Exception {
    Path night = file("night", text);
    failMondayAndRunTuesday(night);

    runDay(1, night).succeeded();
    assertThat(kilosOf("days")).containsExactly("10", "20");
  }

  @Test
  void norADateThatANightOfAnotherFileHasSet() throws Exception {
    cluster.execute("CREATE TABLE today AS SELECT 0 AS day");
    String text = "UPDATE today SET day = ${DAY};" + BILL.formatted("scans JOIN today USING (day)");
    assertThat(runDay(1, file("monday", text)).exit()).isEqualTo(1);
    cluster.execute("UPDATE rates SET rate = 1");
    runDay(2, file("tuesday", text)).succeeded();

    assertStale(runDay(1, file("monday", text), "--ignore-changes"), "has edited today");
  }

  @Test
  void norDoesARerunByTheNameOfItsTable() throws Exception {
    Path night =
        file(
            "night",
            "DELETE FROM stage WHERE feed = 0; INSERT INTO stage "
                + ROWS
                + "; ALTER TABLE days REPLACE SUBPARTITION (${DAY}) AS SELECT ${DAY}, kg FROM stage");
    runDay(1, night).succeeded();
    runDay(2, night).succeeded();

    runDay(1, night, "--rerun=days").succeeded();
    assertThat(kilosOf("days")).containsExactly("10", "20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE s", "DELETE FROM s WHERE day = 1"})
  void aFileThatIsMendedAloneDoesNotReadWhatALaterOneHasCleared(String tidy) throws Exception {
    Path report = file("report", "CREATE TABLE total AS TABLE s");
    runDay(
            1,
            "--order=given",
            file("load", "CREATE TABLE s AS TABLE scans"),
            report,
            file("tidy", tidy))
        .succeeded();

    runDay(1, report, "--rerun=total").succeeded();
    assertThat(kilosOf("total")).containsExactly("10", "20");
  }

  @Test
  void theExportOfALaterNightIsWrittenAgainAfterTheMendedOne() throws Exception {
    Path night = file("night", "COPY (" + ROWS + ") TO '@/out'");
    runDay(1, night).succeeded();
    Files.move(folder.resolve("out"), folder.resolve("collected"));
    cluster.execute("INSERT INTO scans VALUES (3, 30)");
    runDay(2, night).succeeded();

    runDay(1, night).succeeded();
    assertThat(kilosOf(inFolder("read_parquet('@/out')"))).containsExactly("20");
  }

  @Test
  void aNightWhoseSourceWasMendedByHandCanIgnoreThat() throws Exception {
    Path night =
        file(
            "night",
            "DELETE FROM scans WHERE day = 2; INSERT INTO bills SELECT 7 / (kg - 10) FROM scans");
    assertThat(runDay(1, night).exit()).isEqualTo(1);
    cluster.execute("UPDATE scans SET kg = 11");
    runDay(1, night, "--ignore-changes").succeeded();
    assertThat(kilosOf("bills")).containsExactly("7");
  }

  @Test
  void aCorrectedViewKeepsTheColumnsThatAnothersViewReads() throws Exception {
    String text = "CREATE OR REPLACE VIEW v AS SELECT %s FROM scans";
    runDay(1, file("night", text.formatted("kg"))).succeeded();
    cluster.execute("CREATE VIEW w AS TABLE v");

    assertThat(runDay(1, file("night", text.formatted("day"))).out()).contains("42P16");
    assertThat(kilosOf("w")).containsExactly("10", "20");
  }

  @Test
  void aRetentionThatHasYetToRunOutdatesNothing() throws Exception {
    Path night =
        file(
            "night",
            """
        ALTER TABLE days REPLACE SUBPARTITION (${DAY}) AS SELECT ${DAY}, ${DAY}0;
        INSERT INTO stage SELECT * FROM days WHERE day = ${DAY};
        INSERT INTO bills SELECT kg / rate FROM days, rates WHERE day = ${DAY};
        DELETE FROM days WHERE day < 0""");
    failMondayAndRunTuesday(night);
    runDay(1, night).succeeded();
    assertThat(kilosOf("bills")).containsExactly("10", "20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsMayBeCarriedOverByARenameOrByAnotherFile(boolean renames) throws Exception {
    Path keep =
        file(
            "keep",
            renames ? "ALTER TABLE days RENAME TO n${DAY}" : "CREATE TABLE n${DAY} AS TABLE days");
    Path rebuild =
        file(
            "rebuild",
            "CREATE OR REPLACE TABLE days AS TABLE n${DAY} UNION ALL SELECT rate, ${DAY}0 FROM rates");
    runDay(1, "--order=given", keep, rebuild).succeeded();
    runDay(2, "--order=given", keep, rebuild).succeeded();
    cluster.execute("UPDATE rates SET rate = 1");

    (renames ? runDay(1, "--order=given", keep, rebuild) : runDay(1, rebuild)).succeeded();
    assertThat(kilosOf("days")).containsExactly("10", "20");
  }

  @Test
  void anArchivedExportIsMissedBesideTheNightsOwn() throws Exception {
    cluster.execute(inFolder("COPY (SELECT 7 AS kg) TO '@/in/other'"));
    Path night =
        file(
            "night",
            "COPY (SELECT kg FROM scans) TO '@/in/own'; CREATE TABLE total AS SELECT kg FROM read_parquet('@/in/*/*.parquet')");
    runDay(1, night).succeeded();
    Files.move(folder.resolve("in/own"), folder.resolve("collected"));
    cluster.execute("DELETE FROM scans WHERE day = 2");
    runDay(1, night).succeeded();
    Files.move(folder.resolve("in/other"), folder.resolve("archived"));
    cluster.execute("UPDATE scans SET kg = 11");

    assertStale(runDay(1, night), "an input is gone");
    assertThat(kilosOf("total")).containsExactly("10", "7");
  }

  @Test
  void onlyDatesGiveNightsAnOrder() throws Exception {
    Path night = file("night", "CREATE OR REPLACE TABLE latest AS SELECT '${DAY}' AS kg");
    for (String day : List.of("thu", "fri", "thu")) {
      cluster.stowage("run", "--night=etl@" + day, "--param=DAY=" + day, night).succeeded();
    }
    assertThat(kilosOf("latest")).containsExactly("fri");
  }

  @Test
  void soDoesOneThatIsMendedLate() throws Exception {
    Path night = file("night", REBUILD);
    cluster.execute("UPDATE rates SET rate = 1");
    runDay(1, night).succeeded();
    runDay(2, night).succeeded();
    cluster.execute("UPDATE rates SET rate = 2");

    runDay(1, night).succeeded();
    runDay(2, night).succeeded();
    assertThat(kilosOf("days")).containsExactly("10", "2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void aLateFileDoesNotTakeThePlaceOfAnArchivedOne(int files) throws Exception {
    Path night =
        file("night", "CREATE TABLE total AS SELECT sum(kg) AS kg FROM read_csv('@/*.csv')");
    for (int file = 0; file <= files; file++) {
      if (file == files) {
        runDay(1, night).succeeded();
      }
      Files.writeString(folder.resolve(file + ".csv"), "kg\n1\n");
    }
    runDay(1, night).succeeded();
    Files.delete(folder.resolve("0.csv"));
    Files.writeString(folder.resolve("late.csv"), "kg\n1000\n");

    assertStale(runDay(1, night), "an input is gone");
    assertThat(kilosOf("total")).map(Integer::valueOf).containsExactly(files + 1);
    runDay(1, night, "--rerun=night.sql:1").succeeded();
    assertThat(kilosOf("total")).map(Integer::valueOf).containsExactly(files + 1000);
  }

  @Test
  void aViewOfATableThatNoJobReadsStaysDone() throws Exception {
    Path night = file("night", "CREATE VIEW v AS TABLE scans");
    runDay(1, night).succeeded();
    assertThat(runDay(1, night).succeeded()).doesNotContain("rerun");
  }

  private void failMondayAndRunTuesday(Object... files) throws SQLException {
    assertThat(runDay(1, files).out()).contains("division by zero");
    cluster.execute("UPDATE rates SET rate = 1");
    runDay(2, files).succeeded();
  }

  private ExternalProcessRun runDay(int day, Object... arguments) {
    return cluster.stowage(
        Stream.concat(
                Stream.of("run", "--night=day" + day, "--param=DAY=" + day), Stream.of(arguments))
            .toArray());
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name + ".sql"), inFolder(text));
  }

  private String inFolder(String text) throws IOException {
    return text.replace("@", folder.toRealPath().toString());
  }

  private List<String> kilosOf(String table) throws SQLException {
    return cluster.column("SELECT kg FROM " + table);
  }

  private static void assertStale(ExternalProcessRun run, String reason) {
    assertThat(run.out()).containsPattern("] stale .*" + reason);
    assertThat(run.exit()).isEqualTo(1);
  }
}
