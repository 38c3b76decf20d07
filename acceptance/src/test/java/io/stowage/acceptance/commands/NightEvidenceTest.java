package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static io.stowage.acceptance.commands.NightSeriesTestbed.adviceOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One night is run again after others have changed its inputs or its outputs. */
final class NightEvidenceTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private NightSeriesTestbed nights;

  @BeforeEach
  void createTables(@TempDir Path folder) throws Exception {
    nights = NightSeriesTestbed.in(cluster, folder);
    nights.execute("CREATE TABLE t (k int); CREATE TABLE source AS SELECT 1 AS k");
    nights.deliver("in/1.csv", 1);
    nights.deliver("in/2.csv", 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY t %s FROM '@/in' (FORMAT csv, HEADER, LEDGER t_files)",
        "INSERT INTO t %s SELECT k FROM read_csv('@/in')"
      })
  void aCorrectedLoadKeepsTheRowsOfAnArchivedFile(String load) throws Exception {
    nights.run(1, load.formatted("")).succeeded();
    nights.remove("in/1.csv");

    ExternalProcessRun corrected = nights.run(1, load.formatted("(k)"));
    assertStale(corrected, "an input is gone .* lose the rows that came from what is gone");
    assertThat(corrected.out()).doesNotContain("--ignore-changes");
    assertThat(rows()).containsExactly("1", "2");

    nights.run(1, load.formatted("(k)"), "--rerun", adviceOf(corrected).getFirst()).succeeded();
    assertThat(rows()).containsExactly("2");
  }

  @Test
  void oneThatTurnsToOtherFilesNeedsNoneOfTheOld() throws Exception {
    nights.run(1, "INSERT INTO t SELECT k FROM read_csv('@/in/1.csv')").succeeded();
    nights.remove("in/1.csv");

    nights.run(1, "INSERT INTO t SELECT k FROM read_csv('@/in/2.csv')").succeeded();
    assertThat(rows()).containsExactly("2");
  }

  @Test
  void aLedgersFilesMayBeDeleted() throws Exception {
    String text =
        """
        COPY t FROM '@/in' (FORMAT csv, HEADER, LEDGER t_files);
        UPDATE t SET k = 10 * k;
        CREATE TABLE total AS SELECT sum(k) FROM t""";
    nights.run(1, text).succeeded();
    nights.remove("in/1.csv");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");

    nights.deliver("in/3.csv", 3);
    nights.run(1, text).succeeded();
    nights.run(1, text, "--rerun=day.sql:1").succeeded();
    nights.deliver("in/4.csv", 4);
    nights.run(1, text).succeeded();

    assertThat(rows()).containsExactly("10", "20", "30", "40");
    assertThat(nights.column("TABLE total")).containsExactly("100");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");
  }

  @Test
  void noRerunOfItsTableLosesThemInSilence() throws Exception {
    String text =
        """
        CREATE OR REPLACE TABLE stage (k int);
        COPY stage FROM '@/in' (FORMAT csv, HEADER, LEDGER stage_files);
        INSERT INTO t TABLE stage""";
    nights.run(1, text).succeeded();
    nights.remove("in/1.csv");
    String corrected = text.replace("k int", "k bigint");

    ExternalProcessRun stale = nights.run(1, corrected);
    assertStale(stale, "");
    assertThat(adviceOf(stale)).isEmpty();
    assertThat(nights.run(1, corrected, "--rerun=day.sql:1").failed()).contains("an input is gone");
    assertThat(rows()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UNPARTITIONED                         | (11, 1)         | 3
      UNPARTITIONED SUBPARTITIONED BY (day) | (1, 1), (11, 1) | 1,3
      """)
  void lateRowsThatAreReadAreAlsoMoved(String layout, String first, String moved) throws Exception {
    nights.execute(
        "CREATE TABLE s (k int, day int) %s; INSERT INTO s VALUES %s".formatted(layout, first));
    String text = "INSERT INTO t SELECT k FROM s WHERE k < 10; DELETE FROM s WHERE k < 10";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO s VALUES (3, 2)");

    nights.run(1, text).succeeded();
    assertThat(String.join(",", rows())).isEqualTo(moved);
    assertThat(nights.column("SELECT k FROM s")).containsExactly("11");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UNPARTITIONED                         | (1, 1)
      UNPARTITIONED SUBPARTITIONED BY (day) | (1, 1), (-1, 1)
      """)
  void andAlsoCleaned(String layout, String first) throws Exception {
    nights.execute(
        "CREATE TABLE s (k int, day int) %s; INSERT INTO s VALUES %s".formatted(layout, first));
    String text = "DELETE FROM s WHERE k < 0; INSERT INTO t SELECT k FROM s";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO s VALUES (-3, 2), (3, 2)");

    nights.run(1, text).succeeded();
    assertThat(rows()).containsExactly("1", "3");
  }

  @Test
  void butNotByStepsThatReadTheClock() throws Exception {
    nights.execute(
        """
        CREATE TABLE s (k int, at timestamptz DEFAULT now()) UNPARTITIONED SUBPARTITIONED BY (k);
        INSERT INTO s VALUES (1)""");
    String text = "INSERT INTO t SELECT k FROM s WHERE at <= now(); DELETE FROM s WHERE k > 0";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO s VALUES (2)");

    assertStale(nights.run(1, text), "has edited s");
    assertThat(nights.column("SELECT k FROM s UNION ALL TABLE t")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "UNPARTITIONED SUBPARTITIONED BY (day)"})
  void norInATableThatTheNightFills(String layout) throws Exception {
    nights.execute(
        "CREATE TABLE s (k int, day int) %s; INSERT INTO s VALUES (0, 0)".formatted(layout));
    String text =
        "DELETE FROM s WHERE day = 1; INSERT INTO s VALUES (1, 1); CREATE OR REPLACE TABLE total AS SELECT sum(k) FROM s";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO s VALUES (77, 1)");

    nights.run(1, text).succeeded();
    assertThat(nights.column("SELECT k FROM s")).containsExactly("0", "1", "77");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " UNION ALL TABLE lake.clean.orders"})
  void anIcebergSourceIsWatchedBesideItsNamesake(String more) throws Exception {
    nights.execute("CREATE TABLE lake.raw.orders AS TABLE source");
    nights.execute("CREATE TABLE lake.clean.orders AS TABLE t");
    String text =
        "INSERT INTO t TABLE lake.raw.orders%s; INSERT INTO lake.clean.orders SELECT 0"
            .formatted(more);
    nights.run(1, text).succeeded();
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO lake.raw.orders VALUES (2)");

    if (more.isEmpty()) {
      nights.run(1, text).succeeded();
      assertThat(rows()).containsExactly("1", "2");
    } else {
      assertStale(nights.run(1, text), "cannot be undone");
    }
  }

  @Test
  void anAppendIsNotRepeatedThroughAnotherLocation() throws Exception {
    nights.execute(
        "CREATE LOCATION part '@/n' WITH (catalog 'jdbc', catalog_name 'lake', catalog_uri 'jdbc:sqlite:@/lake.db')");
    nights.execute("CREATE TABLE lake.n.t AS TABLE t");
    nights.run(1, "INSERT INTO lake.n.t SELECT 1").succeeded();

    assertStale(nights.run(1, "INSERT INTO part.n.t SELECT 2"), "cannot be undone");
    assertThat(nights.column("TABLE lake.n.t")).containsExactly("1");
  }

  @Test
  void anIcebergTableIsNotCreatedAgain() throws Exception {
    String text = "CREATE TABLE lake.n.t AS TABLE source";
    nights.run(1, text).succeeded();
    nights.execute("UPDATE source SET k = 2");

    ExternalProcessRun again = nights.run(1, text);
    assertStale(again, "cannot be undone");
    assertThat(adviceOf(again)).isEmpty();
  }

  @Test
  void aLaterRefreshIsKept() throws Exception {
    nights.execute("CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM t");
    String text = "REFRESH MATERIALIZED VIEW n; INSERT INTO t VALUES (1)";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO t VALUES (2)");
    nights.execute("REFRESH MATERIALIZED VIEW n");

    nights.run(1, text).succeeded();
    assertThat(nights.column("TABLE n")).containsExactly("2");
  }

  @Test
  void aReaderAsOfNowFollowsTheMend() throws Exception {
    String text =
        """
        CREATE OR REPLACE TABLE sales AS TABLE source;
        INSERT INTO t SELECT k FROM sales FOR TIMESTAMP AS OF now();
        UPDATE sales SET k = -k""";
    nights.run(1, text).succeeded();
    nights.execute("UPDATE source SET k = 2");

    nights.run(1, text).succeeded();
    assertThat(rows()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT", "INSERT INTO t VALUES (7); COMMIT; %s"})
  void whatARestoreHasTakenBackRunsAgain(String around) throws Exception {
    nights.execute("INSERT INTO t VALUES (5)");
    String restore = restoreToPresent();
    String text = "INSERT INTO t TABLE source; UPDATE t SET k = 10 * k";
    nights.run(1, text).succeeded();
    nights.execute(around.formatted(restore));

    nights.run(1, text).succeeded();
    assertThat(rows()).containsExactly("10", "50");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");

    nights.execute("INSERT INTO source VALUES (2)");
    nights.run(1, text).succeeded();
    assertThat(rows()).containsExactly("10", "20", "50");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");
  }

  @Test
  void butNotIfTheRestoreIsUndoneOrLeavesItsRows() throws Exception {
    String beforeNight = restoreToPresent();
    nights.run(1, "INSERT INTO t TABLE source").succeeded();
    String afterNight = restoreToPresent();
    nights.execute(beforeNight);
    nights.execute(afterNight);

    assertThat(nights.run(1, "INSERT INTO t TABLE source").succeeded()).doesNotContain("rerun");
    assertThat(rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterWhatHasBeenWrittenSince(boolean isNextNight) throws Exception {
    String text = "CREATE OR REPLACE TABLE t AS SELECT ${DAY} AS k";
    String restore = restoreToPresent();
    nights.run(1, text).succeeded();
    nights.execute(restore);
    if (isNextNight) {
      nights.run(2, text).succeeded();
    } else {
      nights.execute("INSERT INTO t VALUES (2)");
    }

    assertStale(nights.run(1, text), "RESTORE.*lose what others have written");
    assertThat(rows()).containsExactly("2");
  }

  @Test
  void norOnTopOfItsOwnFirstResult() throws Exception {
    String beforeNight = restoreToPresent();
    nights.run(1, "INSERT INTO t VALUES (1)").succeeded();
    String afterNight = restoreToPresent();
    nights.execute(beforeNight);
    nights.run(1, "INSERT INTO t VALUES (1)").succeeded();
    nights.execute(afterNight);

    assertStale(nights.run(1, "INSERT INTO t VALUES (1)"), "RESTORE");
    assertThat(rows()).containsExactly("1");
  }

  @Test
  void aRestoreOfUncorrectedRowsIsStale() throws Exception {
    nights.run(1, "INSERT INTO t TABLE source").succeeded();
    String beforeMend = restoreToPresent();
    nights.execute("UPDATE source SET k = 2");
    nights.run(1, "INSERT INTO t TABLE source").succeeded();
    nights.execute(beforeMend);

    assertStale(nights.run(1, "INSERT INTO t TABLE source"), "RESTORE");
    assertThat(rows()).containsExactly("1");
  }

  @Test
  void aNightWhoseOutputIsDroppedIsNotDone() throws Exception {
    String text = "CREATE TABLE report AS TABLE source;\nUPDATE report SET k = 10 * k";
    nights.run(1, text).succeeded();
    nights.execute("DROP TABLE report");

    ExternalProcessRun stale = nights.run(1, text);
    assertStale(stale, "has been dropped");
    nights.run(1, text, "--rerun", adviceOf(stale).getFirst()).succeeded();
    assertThat(nights.column("TABLE report")).containsExactly("10");
    assertThat(nights.run(1, text).succeeded()).doesNotContain("rerun");
  }

  @Test
  void norIsOneThatHasAlteredASourceWhichHasSinceGotRows() throws Exception {
    String text = "INSERT INTO t TABLE source; ALTER TABLE source ADD COLUMN note text";
    nights.run(1, text).succeeded();
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO source VALUES (2)");

    assertStale(nights.run(1, text), "rows have come");
  }

  @Test
  void aRefreshSaysHowManyRowsItHasWritten() throws Exception {
    nights.execute("CREATE MATERIALIZED VIEW n AS TABLE t; INSERT INTO t VALUES (1), (2)");
    assertThat(nights.run(1, "REFRESH MATERIALIZED VIEW n").succeeded()).contains(": 2 rows");
  }

  @Test
  void aViewThatEachNightDropsByCascadeIsCorrected() throws Exception {
    String text =
        """
        CREATE TABLE w AS SELECT ${DAY} AS k; CREATE VIEW v AS SELECT k FROM w;
        INSERT INTO t TABLE v; DROP TABLE w CASCADE""";
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();

    for (int day : List.of(1, 2)) {
      nights.run(day, text.replace("SELECT k FROM w", "SELECT 10 * k AS k FROM w")).succeeded();
    }
    assertThat(rows()).containsExactly("10", "20");
  }

  private String restoreToPresent() throws Exception {
    return "ALTER TABLE t RESTORE FOR VERSION AS OF "
        + nights
            .column(
                "SELECT version FROM system.table_history WHERE name = 't' AND ended_at IS NULL")
            .getFirst();
  }

  @Test
  void aLoadThatIsCorrectedIntoTwoIsPublishedWhole() throws Exception {
    nights.run(1, "INSERT INTO t TABLE source").succeeded();

    String divided =
        "INSERT INTO t SELECT 10 * k FROM source; INSERT INTO t SELECT k / 0 FROM source";
    assertThat(nights.run(1, divided).exit()).isEqualTo(1);
    assertThat(rows()).containsExactly("1");
  }

  @Test
  void anAppendWithAKeyAndJsonIsCarriedOver() throws Exception {
    nights.execute("CREATE TABLE docs (k int PRIMARY KEY, body json)");
    String text = "INSERT INTO docs SELECT k, '{}' FROM source";
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO docs VALUES (9, '[ 1 ]'); UPDATE source SET k = 2");

    nights.run(1, text).succeeded();
    assertThat(nights.column("SELECT k || body::text FROM docs")).containsExactly("2{}", "9[ 1 ]");
  }

  @Test
  void noAdviceIsRefused() throws Exception {
    String text =
        "INSERT INTO t SELECT k FROM read_csv('@/in/1.csv');\nCREATE OR REPLACE TABLE total AS SELECT sum(k) FROM t";
    nights.run(1, text).succeeded();
    nights.execute("UPDATE t SET k = 2");
    assertThat(adviceOf(nights.run(1, text))).hasSize(1);
    nights.deliver("in/1.csv", 30);

    ExternalProcessRun stale = nights.run(1, text);
    assertStale(stale, "somebody else has edited t.*add --ignore-changes");
    assertThat(adviceOf(stale)).isEmpty();
    nights.run(1, text, "--ignore-changes").succeeded();
  }

  @Test
  void aMissingRightIsNotCalledAnExpiredVersion() throws Exception {
    nights.execute(
        """
        CREATE USER bo PASSWORD 'secret'; GRANT INSERT, DELETE ON t TO bo; GRANT SELECT ON source TO bo;
        INSERT INTO t VALUES (5)""");
    List<String> lines = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      nights.execute("UPDATE source SET k = k + 1");
      var _ =
          CommandTestbed.runNight(
              cluster.url().replace("admin", "bo"), "INSERT INTO t TABLE source", lines::add);
    }
    assertThat(String.join("\n", lines))
        .contains("without the right to read")
        .doesNotContain("expired");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE draft AS SELECT 2 AS k; ALTER TABLE draft RENAME TO slaes | slaes | sales | sales
      CREATE SCHEMA s; CREATE TABLE s.a AS SELECT 1; ALTER SCHEMA s RENAME TO live | ALTER SCHEMA | CREATE TABLE s.b AS SELECT 2; ALTER SCHEMA | live.b
      CREATE SCHEMA s; CREATE TABLE s.a AS SELECT 2; CREATE TABLE r AS TABLE s.a; DROP SCHEMA s CASCADE | s.a | s.b | r
      CREATE TEMP TABLE a AS SELECT 1 AS k; ALTER TABLE a RENAME TO b; CREATE TABLE r AS SELECT k FROM b | SELECT k | SELECT 2 * k | r
      """)
  void aCorrectionAroundARenameDoesNotFail(String text, String from, String to, String table)
      throws Exception {
    nights.run(1, text).succeeded();

    ExternalProcessRun corrected = nights.run(1, text.replace(from, to));
    if (corrected.exit() == 0) {
      assertThat(nights.column("TABLE " + table)).containsExactly("2");
    } else {
      assertStale(corrected, "");
      assertThat(corrected.out()).doesNotContain("] failed");
    }
  }

  private List<String> rows() throws Exception {
    return nights.column("TABLE t");
  }
}
