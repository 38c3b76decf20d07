package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.night.JobGraphRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mends a night after its inputs were late or wrong, with one command each time. */
final class NightRerunTest {
  private static final String TOTALS =
      """
      CREATE TABLE priced AS SELECT price FROM prices;
      CREATE TABLE totals AS SELECT sum(price) AS total FROM priced;
      INSERT INTO log VALUES (1);
      """;

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute("CREATE TABLE prices AS SELECT 10 AS price; CREATE TABLE log (k int)");
    cluster.execute("CREATE LOCATION here '%s'".formatted(folder.toRealPath()));
  }

  private ExternalProcessRun monday(String night, String... options) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("night.sql"), night.replace("@", folder.toRealPath().toString()));
    return cluster.stowage(
        Stream.concat(Stream.of("run", "--night", "monday", file.toString()), Stream.of(options))
            .toArray());
  }

  private void doublePrices() throws SQLException {
    cluster.execute("UPDATE prices SET price = 2 * price");
  }

  @Test
  void aCorrectedSourceReachesAllThatDependsOnItAndNothingElse() throws Exception {
    monday(TOTALS).succeeded();
    cluster.execute("ALTER TABLE prices SET PARTITIONED BY HASH (price) PARTITIONS 2");
    assertThat(monday(TOTALS, "--dry-run").succeeded()).contains("0 of 3 jobs would run");
    doublePrices();

    assertThat(monday(TOTALS, "--dry-run").succeeded())
        .containsPattern("rerun priced .*has changed prices")
        .containsPattern("rerun totals .*depends on priced")
        .contains("keep log");
    assertThat(cluster.column("TABLE totals")).containsExactly("10");

    monday(TOTALS).succeeded();
    assertThat(monday(TOTALS).succeeded()).doesNotContain("rerun");
    assertThat(cluster.column("TABLE totals")).containsExactly("20");
    assertThat(cluster.column("TABLE log")).containsExactly("1");
  }

  @Test
  void aFileIsLateAndThenCorrectedAndThenTakenAway() throws Exception {
    String night =
        "CREATE TABLE kilos AS SELECT sum(kg) FROM read_csv('@/in.csv'); INSERT INTO log VALUES (1)";
    assertThat(monday(night).out()).contains("does not exist");
    Files.writeString(folder.resolve("in.csv"), "kg\n5\n");
    monday(night).succeeded();
    assertThat(monday(night).succeeded()).doesNotContain("rerun");

    Files.writeString(folder.resolve("in.csv"), "kg\n50\n");
    assertThat(monday(night).succeeded()).contains("its files have changed");
    Files.delete(folder.resolve("in.csv"));
    assertThat(monday(night).out()).containsPattern("stale kilos .*gone or cannot be read");
    monday(night, "--ignore-changes").succeeded();
    assertThat(cluster.column("TABLE kilos")).containsExactly("50");
    assertThat(cluster.column("TABLE log")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE r (k int); INSERT INTO r VALUES (1); INSERT INTO r TABLE prices",
        "CREATE TABLE IF NOT EXISTS r (k int); TRUNCATE r; INSERT INTO r TABLE prices; UPDATE r SET k = k + 1",
        "CREATE TABLE s AS SELECT 1 AS k; CREATE TABLE r AS SELECT k + price AS k FROM s, prices; DROP TABLE s",
        "BEGIN; CREATE TABLE r (k int); INSERT INTO r TABLE prices; INSERT INTO r VALUES (1); COMMIT",
        "BEGIN; CREATE TABLE r AS SELECT price + 1 AS k FROM prices; COMMENT ON TABLE prices IS 'read'; COMMIT",
        "CREATE TABLE n AS SELECT price + 1 AS k FROM prices; ALTER TABLE log RENAME TO old; ALTER TABLE n RENAME TO log; DROP TABLE old; CREATE TABLE r AS TABLE log",
        "CREATE VIEW v AS SELECT price + 1 AS k FROM prices; CREATE TABLE r AS TABLE v",
        "CREATE TABLE n AS SELECT price + 1 AS k FROM prices; DROP TABLE IF EXISTS r; ALTER TABLE n RENAME TO r",
        "COPY prices TO '@/p.parquet'; CREATE TABLE r AS SELECT price + 1 AS k FROM read_parquet('@/p.parquet')",
        "CREATE SCHEMA yard; SET search_path = yard, public; CREATE TABLE s AS TABLE prices; CREATE TABLE public.r AS SELECT price + 1 AS k FROM s"
      })
  void aRerunEndsAsAFirstRunWould(String night) throws Exception {
    monday(night).succeeded();
    doublePrices();
    monday(night).succeeded();

    assertThat(monday(night).succeeded()).doesNotContain("rerun");
    assertThat(cluster.column("SELECT sum(k) FROM r")).containsExactly("21");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO log TABLE prices",
        "CREATE TABLE s AS TABLE prices; INSERT INTO log TABLE s",
        "BEGIN; DELETE FROM log WHERE k < 0; INSERT INTO log TABLE prices; COMMIT",
        "CREATE OR REPLACE TABLE log AS TABLE log UNION ALL TABLE prices"
      })
  void anAppendIsNeverAppliedTwice(String night) throws Exception {
    monday(night).succeeded();
    doublePrices();
    monday(night, "--ignore-changes").succeeded();
    assertThat(cluster.column("TABLE log")).containsExactly("10");

    monday(night).succeeded();
    monday(night, "--rerun", "log").succeeded();

    assertThat(cluster.column("TABLE log")).containsExactly("20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; ALTER TABLE log RENAME TO old; CREATE TABLE log AS TABLE old UNION ALL TABLE prices; DROP TABLE old; COMMIT",
        "DROP TABLE IF EXISTS old; ALTER TABLE log RENAME TO old; CREATE TABLE log AS TABLE old UNION ALL TABLE prices; DROP TABLE old",
        "DROP TABLE IF EXISTS old; ALTER TABLE log RENAME TO old; INSERT INTO old TABLE prices; ALTER TABLE old RENAME TO log"
      })
  void norIsOneUnderAnotherName(String night) throws Exception {
    monday(night).succeeded();
    doublePrices();

    monday(night).succeeded();

    assertThat(cluster.column("TABLE log")).containsExactly("20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW listed AS SELECT 2 * price AS price FROM prices",
        "CREATE OR REPLACE FUNCTION best() RETURNS int RETURN (SELECT 2 * max(price) FROM listed)",
        "UPDATE prices SET price = 20",
        "UPDATE prices SET price = 20; ALTER TABLE prices SET REPLICATED; ALTER TABLE prices SET RETENTION '0'"
      })
  void aChangeIsSeenThroughViewsFunctionsAndEndedHistory(String changes) throws Exception {
    cluster.execute("CREATE VIEW listed AS TABLE prices");
    cluster.execute("CREATE FUNCTION best() RETURNS int RETURN (SELECT max(price) FROM listed)");
    String night = "CREATE TABLE r AS SELECT best()";
    monday(night).succeeded();
    assertThat(monday(night).succeeded()).doesNotContain("rerun");
    for (String change : changes.split(";", -1)) {
      cluster.execute(change);
    }

    monday(night).succeeded();

    assertThat(cluster.column("TABLE r")).containsExactly("20");
  }

  @Test
  void aRunThatAnotherHasOvertakenWritesNothingMore() throws Exception {
    String night = "INSERT INTO log TABLE prices; INSERT INTO log VALUES (1)";
    List<JobGraphRunner.JobEndState> first =
        CommandTestbed.runNight(
            cluster.url(),
            night,
            line -> {
              if (line.startsWith("[1/2]")) {
                assertThatCode(() -> CommandTestbed.runNight(cluster.url(), night, _ -> {}))
                    .doesNotThrowAnyException();
              }
            });

    assertThat(first)
        .containsExactly(JobGraphRunner.JobEndState.DONE, JobGraphRunner.JobEndState.FAILED);
    assertThat(cluster.column("TABLE log")).containsExactly("1", "10");
  }

  @Test
  void norDoesAMendThatIsOvertakenBeforeItsFirstJob() throws Exception {
    String night = "CREATE TABLE r AS TABLE prices; INSERT INTO r VALUES (1)";
    CommandTestbed.runNight(cluster.url(), night, _ -> {});
    doublePrices();

    Consumer<String> overtake =
        line -> {
          if (line.startsWith("Running")) {
            assertThatCode(() -> CommandTestbed.runNight(cluster.url(), night, _ -> {}))
                .doesNotThrowAnyException();
          }
        };

    assertThatThrownBy(() -> CommandTestbed.runNight(cluster.url(), night, overtake))
        .hasMessageContaining("another run of this night has begun");
    assertThat(cluster.column("TABLE r")).containsExactly("1", "20");
    assertThat(CommandTestbed.runNight(cluster.url(), night, _ -> {}))
        .containsOnly(JobGraphRunner.JobEndState.DONE_EARLIER);
  }

  @Test
  void aMendThatFailsHalfwayPublishesNothing() throws Exception {
    String night =
        "CREATE TABLE r AS TABLE prices; INSERT INTO r SELECT 5 / kg FROM read_csv('@/in.csv'); INSERT INTO r VALUES (1); UPDATE r SET price = price";
    Path file = Files.writeString(folder.resolve("in.csv"), "kg\n1\n");
    monday(night).succeeded();
    doublePrices();
    Files.writeString(file, "kg\n0\n0\n");
    assertThat(monday(night).out()).contains("0 done, 1 failed, 3 skipped");
    assertThat(cluster.column("SELECT sum(price) FROM r")).containsExactly("16");
    Files.writeString(file, "kg\n1\n");

    monday(night).succeeded();
    assertThat(cluster.column("SELECT sum(price) FROM r")).containsExactly("26");
  }

  @Test
  void othersAppendsAreKeptAndTheirEditsGoOnlyOnRequest() throws Exception {
    monday(TOTALS).succeeded();
    cluster.execute("INSERT INTO priced VALUES (5)");
    doublePrices();
    monday(TOTALS).succeeded();
    assertThat(cluster.column("TABLE totals")).containsExactly("25");

    cluster.execute("UPDATE priced SET price = 6 WHERE price = 5");
    doublePrices();
    assertThat(monday(TOTALS).out())
        .containsPattern("stale priced .*somebody else has edited priced.*--rerun .*night.sql:1");
    assertThat(cluster.column("TABLE priced")).containsExactly("20", "6");

    monday(TOTALS, "--rerun", "night.sql:1").succeeded();
    assertThat(monday(TOTALS).succeeded()).doesNotContain("rerun");
    assertThat(cluster.column("TABLE totals")).containsExactly("40");
  }

  @Test
  void aJobThatWasDoneIsCorrected() throws Exception {
    assertThat(monday(TOTALS, "--rerun", "priced").failed()).contains("has no night monday");
    monday(TOTALS).succeeded();
    assertThat(monday(TOTALS, "--rerun", "prized").failed()).contains("no job is called prized");

    monday(TOTALS.replace("SELECT price", "SELECT 3 * price AS price"), "--rerun", "priced")
        .succeeded();
    assertThat(cluster.column("TABLE totals")).containsExactly("30");
    assertThat(cluster.column("TABLE log")).containsExactly("1");
  }

  @Test
  void aBackfillGoesOnWhereItStoppedAndEachDayReadsItsOwnRows() throws Exception {
    cluster.execute(
        "CREATE TABLE daily (day date, k bigint) PARTITIONED BY HASH (k) SUBPARTITIONED BY (day)");
    String night =
        """
        CREATE OR REPLACE TABLE staged AS SELECT * FROM read_csv('@/${DAY}.csv');
        ALTER TABLE daily REPLACE SUBPARTITION ('${DAY}') AS SELECT DATE '${DAY}', k * price FROM staged, prices""";
    String days = "--backfill=DAY=2027-01-31..2027-02-02";
    Files.writeString(folder.resolve("2027-01-31.csv"), "k\n1\n2\n");
    Files.writeString(folder.resolve("2027-02-02.csv"), "k\n4\n");
    assertThat(monday(night, days).out())
        .containsPattern("done daily .*: 2 rows")
        .contains("stopped at 2027-02-01");
    Files.writeString(folder.resolve("2027-02-01.csv"), "k\n3\n");
    monday(night, days).succeeded();
    assertThat(monday(night, days).succeeded()).doesNotContain("rerun");

    doublePrices();
    monday(night, days).succeeded();
    assertThat(cluster.column("SELECT day || ' ' || k FROM daily"))
        .containsExactly("2027-01-31 20", "2027-01-31 40", "2027-02-01 60", "2027-02-02 80");
  }

  @Test
  void theLongestChainGoesFirstWithTheNightsPriorityAndDeadline() throws Exception {
    String night =
        "INSERT INTO log VALUES (1); CREATE TABLE a AS TABLE prices; CREATE TABLE b AS TABLE a";
    assertThat(monday(night, "--priority=urgent").failed()).contains("priority");
    assertThat(
            monday(night, "--concurrency=1", "--priority=high", "--deadline=2099-01-01 06:00+01")
                .succeeded())
        .contains("[1/3] done a ");
    assertThat(
            cluster.column(
                "SELECT target FROM system.jobs WHERE target IS NOT NULL AND priority = 'high' AND deadline = '2099-01-01 05:00+00'"))
        .containsExactly("a", "b", "log");
  }

  @Test
  void aFailedJobDoesNotReadWhatTheNextNightHasStaged() throws Exception {
    String night =
        "CREATE OR REPLACE TABLE staged AS SELECT ${N} AS k; INSERT INTO log SELECT k FROM staged, late";
    assertThat(monday(night, "--param=N=1").out()).contains("1 failed");
    cluster.execute("CREATE TABLE late AS SELECT 0 AS x");
    cluster
        .stowage("run", "--night", "tuesday", "--param=N=2", folder.resolve("night.sql"))
        .succeeded();

    monday(night, "--param=N=1").succeeded();
    assertThat(cluster.column("TABLE log")).containsExactly("1", "2");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  /**
   * The reference runs the statements one by one, on the corrected source, in tables of its own.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void aRandomNightIsMendedAsIfItsSourceHadBeenRight(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    List<String> tables = new ArrayList<>(List.of("prices", "(SELECT 3 AS price) s"));
    StringBuilder night = new StringBuilder();
    for (int job = 0; job < 14; job++) {
      String table = "t_" + random.nextInt(4);
      List<String> forms =
          tables.contains(table)
              ? List.of(
                  "INSERT INTO %s %s",
                  "CREATE OR REPLACE TABLE %s AS %s",
                  "UPDATE %s SET price = price + 7",
                  "TRUNCATE %s",
                  "DROP TABLE %s",
                  "BEGIN; INSERT INTO %s %s; INSERT INTO %1$s VALUES (1); COMMIT")
              : List.of("CREATE TABLE %s AS %s", "CREATE TABLE %s (price int)");
      String form = forms.get(random.nextInt(forms.size()));
      night
          .append(
              form.formatted(
                  table,
                  "SELECT price + %d AS price FROM %s"
                      .formatted(job, tables.get(random.nextInt(tables.size())))))
          .append(";\n");
      tables.remove(table);
      if (!form.startsWith("DROP")) {
        tables.add(table);
      }
    }
    monday(night.toString()).succeeded();
    doublePrices();
    monday(night.toString()).succeeded();

    cluster.execute(night.toString().replace("t_", "u_"));
    for (String table : tables) {
      String rows = "SELECT price FROM " + table;
      assertThat(cluster.column(rows))
          .as("%s after%n%s", table, night)
          .isEqualTo(cluster.column(rows.replace("t_", "u_")));
    }
  }
}
