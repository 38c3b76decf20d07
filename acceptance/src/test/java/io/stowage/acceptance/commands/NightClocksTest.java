package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a mend, {@code now()} never falls from one job to the next, and a watermark stays true. */
final class NightClocksTest {
  private static final String REPORT =
      "CREATE OR REPLACE TABLE report AS SELECT k FROM t WHERE at <= now()";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private NightSeriesTestbed nights;

  @BeforeEach
  void createTables(@TempDir Path folder) throws Exception {
    nights = NightSeriesTestbed.in(cluster, folder);
    nights.execute("CREATE TABLE t (k int, at timestamptz DEFAULT now())");
  }

  @Test
  void twoCorrectedStatementsKeepTheLoadBetweenThem() throws Exception {
    String text =
        "DELETE FROM t WHERE k < %d; INSERT INTO t VALUES (1); DELETE FROM t WHERE at > now() OR k = %<d";
    nights.run(1, text.formatted(0)).succeeded();
    nights.run(1, text.formatted(-1)).succeeded();

    assertThat(nights.column("SELECT k FROM t")).containsExactly("1");
  }

  @Test
  void aReportHasTheRowOfAnAddedStatement() throws Exception {
    nights.run(1, REPORT).succeeded();
    nights.run(1, "INSERT INTO t VALUES (2);" + REPORT).succeeded();

    assertThat(nights.column("TABLE report")).containsExactly("2");
  }

  @Test
  void andThoseThatALedgerHasAdded() throws Exception {
    String text = "COPY t (k) FROM '@/in' (FORMAT csv, HEADER, LEDGER t_files);" + REPORT;
    nights.deliver("in/1.csv", 1);
    nights.run(1, text).succeeded();
    nights.remove("in/1.csv");
    nights.deliver("in/2.csv", 2);
    nights.run(1, text).succeeded();

    assertThat(nights.column("TABLE report")).containsExactly("1", "2");
  }

  @Test
  void aLateLoadIsNotInTheFutureOfTheNextNight() throws Exception {
    String text =
        "INSERT INTO t SELECT k FROM read_csv('@/${DAY}.csv'); DELETE FROM t WHERE at > now() OR k < 0";
    nights.execute("INSERT INTO t VALUES (-1)");
    assertThat(nights.run(1, text).exit()).isEqualTo(1);
    nights.deliver("2.csv", 2);
    nights.run(2, text).succeeded();
    nights.deliver("1.csv", 1);

    for (int day : List.of(1, 2)) {
      nights.run(day, text).succeeded();
      assertThat(nights.column("SELECT k FROM t")).containsExactly("1", "2");
    }
  }

  @Test
  void aRepeatedRefreshIsNotOlderThanTheOneThatItReplaces() throws Exception {
    nights.execute("CREATE MATERIALIZED VIEW due AS SELECT k FROM t WHERE at <= now()");
    nights.run(1, "REFRESH MATERIALIZED VIEW due").succeeded();
    nights.execute("INSERT INTO t VALUES (2)");
    nights.execute("REFRESH MATERIALIZED VIEW due");

    nights.run(1, "REFRESH MATERIALIZED VIEW due").succeeded();
    assertThat(nights.column("TABLE due")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " AND true"})
  void besideAReplayTheNightsOwnDeleteSparesWhatHasEndedSince(String correction) throws Exception {
    nights.execute("CREATE TABLE offers AS SELECT 1 AS k");
    nights.execute("CREATE TABLE cut_1 AS SELECT TIMESTAMPTZ '2999-01-01'");
    nights.execute("CREATE TABLE cut_2 AS TABLE cut_1");
    String text =
        "UPDATE offers SET k = k + (SELECT k FROM read_csv('@/${DAY}.csv')); DELETE FROM offers WHERE (TABLE cut_${DAY}) < now()";
    for (int day : List.of(1, 2)) {
      nights.deliver(day + ".csv", day);
      nights.run(day, text).succeeded();
    }
    nights.deliver("1.csv", 10);
    nights.execute("CREATE OR REPLACE TABLE cut_1 AS SELECT now()");

    assertThat(nights.run(1, text + correction).succeeded()).contains("of day2");
    assertThat(nights.column("TABLE offers")).containsExactly("13");
  }

  @Test
  void rowsThatAMendLoadsAreNewerThanAnyMarkBeforeIt() throws Exception {
    String text = "INSERT INTO t (k) SELECT k FROM read_csv('@/${DAY}.csv')";
    for (int day : List.of(1, 2)) {
      nights.deliver(day + ".csv", day);
      nights.run(day, text).succeeded();
    }
    nights.execute("CREATE TABLE mark AS SELECT max(at) FROM t");
    nights.deliver("1.csv", 10);

    nights.run(1, text).succeeded();
    assertThat(nights.column("SELECT k FROM t WHERE at > (TABLE mark)")).containsExactly("10");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; %s; UPDATE mark SET at = stamp(); COMMIT",
        "BEGIN; %s; UPDATE mark SET at = (TABLE clock); COMMIT",
        "BEGIN; INSERT INTO out TABLE fresh; UPDATE mark SET at = now(); COMMIT",
        "CREATE OR REPLACE TABLE bound AS SELECT now(); %s AND at <= (TABLE bound); UPDATE mark SET at = now()"
      })
  void aRepeatNeitherDoublesNorSkipsTheRowsOfAnIndirectWatermark(String around) throws Exception {
    String fresh = "SELECT k FROM t WHERE at > (SELECT at FROM mark)";
    nights.execute(
        """
        CREATE TABLE out (k int);
        CREATE TABLE mark AS SELECT TIMESTAMPTZ '2020-01-01' AS at;
        CREATE FUNCTION stamp() RETURNS timestamptz RETURN now();
        CREATE VIEW clock AS SELECT now()""");
    nights.execute("CREATE VIEW fresh AS " + fresh);
    int k = 0;
    for (int day : List.of(1, 1, 2)) {
      nights.execute("INSERT INTO t VALUES (%d)".formatted(++k));
      var _ = nights.run(day, around.formatted("INSERT INTO out " + fresh));
    }

    assertThat(nights.column("TABLE out")).containsExactly("1", "2", "3");
  }

  @Test
  void aMarkDoesNotMovePastALoadThatIsKept() throws Exception {
    nights.execute("CREATE TABLE other (k int); CREATE TABLE out (k int)");
    nights.execute("CREATE TABLE mark AS SELECT TIMESTAMPTZ '2020-01-01' AS at");
    String text =
        """
        INSERT INTO other SELECT k FROM t WHERE at > (SELECT at FROM mark);
        INSERT INTO out SELECT k FROM t WHERE at > (SELECT at FROM mark);
        UPDATE mark SET at = now()""";
    nights.execute("INSERT INTO t VALUES (1)");
    nights.run(1, text).succeeded();
    nights.execute("INSERT INTO t VALUES (2)");

    assertThat(nights.run(1, text, "--ignore-changes", "--rerun=other").err())
        .contains("cannot run again", "how far the job has read");
    nights.run(2, text).succeeded();
    assertThat(nights.column("TABLE out")).containsExactly("1", "2");
  }

  @Test
  void aStampThatNoJobLooksAtIsNoWatermark() throws Exception {
    String text =
        "INSERT INTO t (k) SELECT k FROM read_csv('@/${DAY}.csv') WHERE k > 0 AND k NOT IN (SELECT k FROM t)";
    for (int day : List.of(1, 2)) {
      nights.deliver(day + ".csv", day);
      nights.run(day, text).succeeded();
    }
    nights.deliver("1.csv", 10);

    nights.run(1, text).succeeded();
    assertThat(nights.column("SELECT k FROM t")).containsExactly("10", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s; UPDATE mark SET at = now()",
        "BEGIN; %s; UPDATE mark SET at = now(); COMMIT",
        "%s; INSERT INTO mark (k) VALUES (0)"
      })
  void aWatermarkLoadsEachRowOnce(String around) throws Exception {
    nights.execute(
        "CREATE TABLE out (k int); CREATE TABLE mark CLONE t; INSERT INTO mark VALUES (0, '2020-01-01')");
    String text =
        around.formatted("INSERT INTO out SELECT k FROM t WHERE at > (SELECT max(at) FROM mark)");
    int k = 0;
    for (int day : List.of(1, 1, 2)) {
      nights.execute("INSERT INTO t VALUES (%d)".formatted(++k));
      nights.run(day, text).succeeded();
    }

    assertStale(nights.run(1, text), "how far the job has read");
    assertThat(nights.column("TABLE out")).containsExactly("1", "2", "3");
  }
}
