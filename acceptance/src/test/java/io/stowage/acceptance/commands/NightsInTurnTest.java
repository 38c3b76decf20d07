package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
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

/** A job that is mended late reads what it would have in its night's turn, or does not run. */
final class NightsInTurnTest {
  private static final String ROWS =
      "SELECT DATE '${DAY}' AS day, kg::int AS kg FROM read_csv('@/${DAY}.csv')";
  private static final String LOAD =
      "ALTER TABLE loads REPLACE SUBPARTITION ('${DAY}') AS " + ROWS + ";\n";
  private static final String DROP = "ALTER TABLE loads DROP SUBPARTITION ('${DAY}');";
  private static final String TOTAL =
      "ALTER TABLE totals REPLACE SUBPARTITION ('${DAY}') AS SELECT DATE '${DAY}', sum(kg * rate)::int FROM rates, ";
  private static final String SO_FAR = TOTAL + "loads WHERE day <= '${DAY}'";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute(
        """
        CREATE TABLE loads (day date, kg int) UNPARTITIONED SUBPARTITIONED BY (day);
        CREATE TABLE totals CLONE loads; CREATE TABLE plain (day date, kg int);
        CREATE TABLE rates AS SELECT 1 AS rate""");
    cluster.execute(
        inFolder(
            "CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')"));
    deliver(1, 10);
    deliver(2, 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOAD + TOTAL + "loads",
        LOAD + TOTAL + "loads WHERE day <= '${DAY}' OR kg > 0",
        LOAD + "CREATE OR REPLACE VIEW v AS TABLE loads;" + TOTAL + "v",
        LOAD + "CREATE OR REPLACE TABLE s AS TABLE loads;" + TOTAL + "s",
        LOAD + "CREATE OR REPLACE TABLE s CLONE loads;" + TOTAL + "s",
        LOAD
            + "BEGIN; CREATE TABLE s AS TABLE rates;"
            + TOTAL
            + "loads, (SELECT 1 FROM s) x; DROP TABLE s; COMMIT",
        "INSERT INTO loads " + ROWS + ";" + TOTAL + "loads",
        "INSERT INTO plain " + ROWS + ";" + TOTAL + "plain",
        "COPY ("
            + ROWS
            + ") TO '@/out/${DAY}.parquet';"
            + TOTAL
            + "read_parquet('@/out/*.parquet')",
        "COPY (" + ROWS + ") TO '@/out/${DAY}';" + TOTAL + "read_parquet('@/out/*/*.parquet')",
        "INSERT INTO lake.n.loads " + ROWS + ";" + TOTAL + "lake.n.loads"
      })
  void aTotalDoesNotGetTheRowsOfLaterDates(String text) throws Exception {
    cluster.execute("CREATE TABLE lake.n.loads AS TABLE plain");
    backfill(1, text).succeeded();
    cluster.execute("UPDATE rates SET rate = 2");
    if (text.startsWith(LOAD)) {
      deliver(1, 1000);
    }

    if (text.contains("lake")) {
      assertStale(backfill(1, text), "cannot be undone");
      assertThat(totals()).containsExactly(10, 30);
    } else {
      backfill(1, text).succeeded();
      int first = text.startsWith(LOAD) ? 2000 : 20;
      assertThat(totals()).containsExactly(first, first + 40);
      assertThat(backfill(1, text).succeeded()).doesNotContain("rerun");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOAD + SO_FAR,
        LOAD + "BEGIN;" + SO_FAR + "; COMMIT",
        "ALTER TABLE loads ADD COLUMN IF NOT EXISTS kg int;" + LOAD + SO_FAR,
        "ALTER TABLE loads ALTER kg SET NOT NULL;" + LOAD + SO_FAR,
        LOAD
            + "CREATE OR REPLACE VIEW v AS SELECT * FROM loads WHERE day <= '${DAY}';"
            + TOTAL
            + "v",
        LOAD
            + "SELECT * INTO s FROM loads WHERE day < DATE '${DAY}' + 1;"
            + TOTAL
            + "s; DROP TABLE s"
      })
  void oneWhoseFilterExcludesThemIsMended(String text) throws Exception {
    backfill(1, text).succeeded();
    deliver(1, 1000);
    backfill(1, text).succeeded();

    assertThat(totals()).containsExactly(1000, 1020);
    assertThat(backfill(1, text).succeeded()).doesNotContain("rerun");
  }

  @Test
  void soIsOneOverAppendsToOtherSubpartitions() throws Exception {
    String text = "INSERT INTO loads " + ROWS + ";" + SO_FAR;
    backfill(1, text).succeeded();
    cluster.execute("UPDATE rates SET rate = 2");
    backfill(1, text).succeeded();

    assertThat(totals()).containsExactly(20, 60);
  }

  @Test
  void andASumThatEveryNightMakesAnew() throws Exception {
    String text = LOAD + "CREATE OR REPLACE TABLE latest AS SELECT sum(kg) AS kg FROM loads";
    night(1, text).succeeded();
    night(2, text).succeeded();
    deliver(1, 1000);
    night(1, text).succeeded();
    assertThat(cluster.column("TABLE latest")).containsExactly("30");
    night(2, text).succeeded();
    assertThat(cluster.column("TABLE latest")).containsExactly("1020");
  }

  @Test
  void oneThatDependsOnItsDateNeedsTheLastDateToFollow() throws Exception {
    String text =
        LOAD + "CREATE OR REPLACE TABLE latest AS SELECT '${DAY} ' || sum(kg) AS kg FROM loads";
    backfill(1, text).succeeded();
    deliver(1, 1000);
    run(text, Stream.of("--night=january", "--backfill=DAY=2027-01-01..2027-01-01")).succeeded();
    assertThat(cluster.column("TABLE latest")).containsExactly("2027-01-02 30");

    backfill(1, text).succeeded();
    assertThat(cluster.column("TABLE latest")).containsExactly("2027-01-02 1020");
  }

  @Test
  void aNightsSecondCommandFollowsWhatItsFirstHasMadeAnew() throws Exception {
    String work = LOAD + "CREATE OR REPLACE TABLE s AS SELECT * FROM loads WHERE day = '${DAY}'";
    for (int day : List.of(1, 2, 1)) {
      night(day, work).succeeded();
      report(day).succeeded();
      deliver(1, 1000);
    }
    assertThat(totals()).containsExactly(20, 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsFirstLeavesNoLaterRowsForTheSecond(boolean hasReported) throws Exception {
    String work = LOAD + "CREATE OR REPLACE TABLE s AS TABLE loads";
    night(1, work).succeeded();
    if (hasReported) {
      report(1).succeeded();
    }
    night(2, work).succeeded();
    if (!hasReported) {
      report(2).succeeded();
    }
    deliver(1, 1000);

    night(1, work).succeeded();
    report(1).succeeded();
    assertThat(cluster.column("SELECT kg FROM totals WHERE day = '2027-01-01'"))
        .containsExactly("1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOAD
            + "CREATE OR REPLACE TABLE n AS SELECT count(*) FROM information_schema.columns;"
            + SO_FAR,
        LOAD + SO_FAR + "; INSERT INTO plain SELECT DATE '${DAY}', count(*) FROM system.tables"
      })
  void aReaderOfSystemTablesStopsNoJobAndNoDate(String text) throws Exception {
    backfill(1, text).succeeded();
    deliver(1, 1000);

    backfill(1, text).succeeded();
    assertThat(totals()).containsExactly(1000, 1020);
  }

  @Test
  void aDateThatIsAddedInFrontSeesNoLaterOne() throws Exception {
    backfill(2, LOAD + TOTAL + "loads").succeeded();
    backfill(1, LOAD + TOTAL + "loads").succeeded();
    assertThat(totals()).containsExactly(10, 30);
  }

  @Test
  void aSubpartitionThatALaterDateHasDroppedIsSeenAgain() throws Exception {
    cluster.execute("INSERT INTO loads VALUES ('2026-01-02', 5)");
    String text = "ALTER TABLE loads DROP SUBPARTITION ('2026-01-0${N}');\n" + LOAD + SO_FAR;
    night(1, text).succeeded();
    night(2, text).succeeded();
    deliver(1, 1000);

    night(1, text).succeeded();
    assertThat(totals()).containsExactly(30, 1005);
    assertThat(cluster.column("SELECT kg FROM loads")).containsExactly("1000", "20");
  }

  @Test
  void namedNightsHaveTheOrderOfTheirFirstRuns() throws Exception {
    Files.delete(folder.resolve("2027-01-01.csv"));
    assertThat(night(1, LOAD + TOTAL + "loads").exit()).isEqualTo(1);
    night(2, LOAD + TOTAL + "loads").succeeded();
    deliver(1, 10);

    night(1, LOAD + TOTAL + "loads").succeeded();
    assertThat(totals()).containsExactly(10, 20);

    night(2, LOAD + TOTAL + "loads").succeeded();
    assertThat(totals()).containsExactly(10, 30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOAD + "INSERT INTO totals SELECT * FROM loads WHERE day = '${DAY}'",
        "BEGIN; DELETE FROM totals WHERE day = '${DAY}'; INSERT INTO totals " + ROWS + "; COMMIT",
        "ALTER TABLE loads DROP SUBPARTITION ('${DAY}'); INSERT INTO loads "
            + ROWS
            + "; INSERT INTO totals SELECT * FROM loads WHERE day = '${DAY}'"
      })
  void aLateFileIsLoadedAfterTheNextNight(String text) throws Exception {
    Files.delete(folder.resolve("2027-01-01.csv"));
    assertThat(night(1, text).exit()).isEqualTo(1);
    night(2, text).succeeded();
    deliver(1, 10);
    night(1, text).succeeded();

    assertThat(totals()).containsExactly(10, 20);
    night(2, text).succeeded();
    assertThat(totals()).containsExactly(10, 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE loads DROP SUBPARTITION ('2000-01-01')",
        "ALTER TABLE loads REPLACE SUBPARTITION ('2000-01-01') AS SELECT DATE '2000-01-01', 0",
        "INSERT INTO loads VALUES ('2000-01-01', 999)",
        "DELETE FROM loads WHERE kg < 0"
      })
  void aSourceThatIsDeliveredAnewIsNotReadUnprepared(String preparation) throws Exception {
    String delivery =
        "TRUNCATE loads; INSERT INTO loads VALUES ('2027-01-01', %d), ('2000-01-01', -999)";
    String text = preparation + ";\n" + TOTAL + "loads";
    cluster.execute(delivery.formatted(10));
    night(1, text).succeeded();
    cluster.execute(delivery.formatted(20));

    assertStale(night(1, text), "has edited loads");
    assertThat(totals()).containsExactly(10);

    cluster.execute(preparation);
    night(1, text, "--rerun=day.sql:2").succeeded();
    assertThat(totals()).containsExactly(20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE loads DROP SUBPARTITION ('2000-01-01') | INSERT INTO loads
      ALTER TABLE loads DROP SUBPARTITION ('2000-01-01') | MERGE INTO loads USING rates ON false WHEN NOT MATCHED THEN INSERT
      DELETE FROM loads WHERE kg < 0                     | MERGE INTO loads USING rates ON false WHEN NOT MATCHED THEN INSERT
      """)
  void norOneToWhichAnotherNightHasBroughtBackWhatWasRemoved(String preparation, String insert)
      throws Exception {
    String delivery = insert + " VALUES ('2000-01-01', -999)";
    cluster.execute("INSERT INTO loads VALUES ('2027-01-01', 10);" + delivery);
    String text = preparation + ";" + TOTAL + "loads";
    night(1, text).succeeded();
    cluster.stowage("run", Files.writeString(folder.resolve("other.sql"), delivery)).succeeded();

    assertStale(night(1, text), "has edited loads");
    assertThat(totals()).containsExactly(10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DROP + "INSERT INTO loads " + ROWS + ";" + SO_FAR,
        "BEGIN;" + DROP + "INSERT INTO loads " + ROWS + "; COMMIT;" + SO_FAR,
        LOAD
            + TOTAL
            + "(SELECT kg FROM totals WHERE day = DATE '${DAY}' - 1 UNION ALL SELECT kg FROM loads WHERE day = '${DAY}') u"
      })
  void aDayThatIsDroppedAndFilledOrCarriedOnIsMended(String text) throws Exception {
    backfill(2, text).succeeded();
    for (int kg : List.of(10, 100, 1000)) {
      deliver(1, kg);
      backfill(1, text).succeeded();
      assertThat(totals()).containsExactly(kg, kg + 20);
    }
    assertThat(backfill(1, text).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DROP + "INSERT INTO loads SELECT day + 7, kg FROM (" + ROWS + ") f",
        "BEGIN;" + DROP + "INSERT INTO loads SELECT day + 7, kg FROM (" + ROWS + ") f; COMMIT",
        DROP + "INSERT INTO loads " + ROWS + "; UPDATE loads SET day = day + 7",
        "ALTER TABLE loads REPLACE SUBPARTITION ('${DAY}') AS TABLE loads UNION ALL " + ROWS
      })
  void alsoIfItsRowsAreElsewhereOrWouldBeReadAgain(String text) throws Exception {
    night(1, text).succeeded();
    deliver(1, 1000);

    night(1, text).succeeded();
    assertThat(cluster.column("SELECT kg FROM loads")).containsExactly("1000");
  }

  @Test
  void andItKeepsAnothersRows() throws Exception {
    String text = DROP + "INSERT INTO loads " + ROWS;
    night(1, text).succeeded();
    String append = "INSERT INTO loads VALUES ('2027-01-01', 99)";
    cluster.stowage("run", Files.writeString(folder.resolve("other.sql"), append)).succeeded();
    deliver(1, 1000);

    night(1, text).succeeded();
    assertThat(cluster.column("SELECT kg FROM loads")).containsExactly("1000", "99");
  }

  private ExternalProcessRun backfill(int first, String text) throws IOException {
    return run(
        text,
        Stream.of("--night=january", "--backfill=DAY=2027-01-0%d..2027-01-02".formatted(first)));
  }

  private ExternalProcessRun night(int day, String text, String... options) throws IOException {
    return run(
        text,
        Stream.concat(
            Stream.of("--night=day" + day, "--param=DAY=2027-01-0" + day, "--param=N=" + day),
            Stream.of(options)));
  }

  private ExternalProcessRun report(int day) throws IOException {
    Path file = Files.writeString(folder.resolve("report.sql"), TOTAL + "s");
    return cluster.stowage(
        "run", "--night=day" + day, "--param=DAY=2027-01-0" + day, "--absent=keep", file);
  }

  private ExternalProcessRun run(String text, Stream<String> options) throws IOException {
    Path file = Files.writeString(folder.resolve("day.sql"), inFolder(text));
    return cluster.stowage(Stream.concat(Stream.of("run", file.toString()), options).toArray());
  }

  private void deliver(int day, int kg) throws IOException {
    Files.writeString(folder.resolve("2027-01-0%d.csv".formatted(day)), "kg\n%d\n".formatted(kg));
  }

  private String inFolder(String text) throws IOException {
    return text.replace("@", folder.toRealPath().toString());
  }

  private List<Integer> totals() throws SQLException {
    return cluster.column("SELECT kg FROM totals").stream().map(Integer::valueOf).sorted().toList();
  }
}
