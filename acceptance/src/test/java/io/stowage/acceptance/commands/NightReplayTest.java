package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mend runs no earlier night, and replays a later one on what that one had. */
final class NightReplayTest {
  private static final String ADD =
      "MERGE INTO balance USING %s d ON true WHEN MATCHED THEN UPDATE SET total = total + k;";
  private static final String ADD_FILE = ADD.formatted("read_csv('@/${DAY}.csv')");

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  private NightSeriesTestbed nights;

  @BeforeEach
  void createTables(@TempDir Path folder) throws Exception {
    nights = NightSeriesTestbed.in(cluster, folder);
    nights.execute("CREATE TABLE balance AS SELECT 0 AS total");
    for (int day = 1; day <= 3; day++) {
      nights.deliver(day + ".csv", day);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE", "DROP TABLE IF EXISTS delivery; CREATE"})
  void aLaterNightReadsTheVersionThatItHadRead(String create) throws Exception {
    for (List<Integer> dayAndAmount :
        List.of(List.of(1, 1), List.of(2, 500), List.of(3, 7000), List.of(1, 20), List.of(1, 30))) {
      nights.execute(
          create + " TABLE delivery AS SELECT %d AS k".formatted(dayAndAmount.getLast()));
      nights.run(dayAndAmount.getFirst(), ADD.formatted("delivery")).succeeded();
    }
    assertThat(total()).isEqualTo(7530);
    assertThat(nights.column("TABLE delivery")).containsExactly("30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delivery", "read_csv('@/delivery.csv')"})
  void theMendIsStaleIfThatIsGone(String input) throws Exception {
    for (int day : List.of(1, 2)) {
      deliver(day * 100);
      nights.run(day, ADD.formatted(input)).succeeded();
    }
    deliver(20);
    nights.endHistoryOf("delivery");

    assertStale(nights.run(1, ADD.formatted(input)), "an input is gone .* of day2");
    assertThat(total()).isEqualTo(300);
  }

  private void deliver(int k) throws Exception {
    nights.deliver("delivery.csv", k);
    nights.execute("CREATE OR REPLACE TABLE delivery AS SELECT %d AS k".formatted(k));
  }

  @Test
  void itPassesOverFilesThatHaveComeSince() throws Exception {
    String text = ADD.formatted("(SELECT sum(k) AS k FROM read_csv('@/day${DAY}'))");
    for (int day : List.of(1, 2)) {
      nights.deliver("day%d/a.csv".formatted(day), day);
      nights.run(day, text).succeeded();
    }
    nights.deliver("day1/b.csv", 10);
    nights.deliver("day2/b.csv", 200);

    nights.run(1, text).succeeded();
    assertThat(total()).isEqualTo(13);
    nights.run(2, text).succeeded();
    assertThat(total()).isEqualTo(213);
  }

  @Test
  void andOverRowsThatOthersHaveAppendedToAMendedTable() throws Exception {
    nights.execute("CREATE TABLE sales (day int, k int)");
    String text =
        "INSERT INTO sales SELECT ${DAY}, k FROM read_csv('@/${DAY}.csv');"
            + ADD.formatted("(SELECT sum(k) AS k FROM sales WHERE day = ${DAY})");
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();
    nights.execute("INSERT INTO sales VALUES (2, 5000)");

    for (int k : List.of(10, 100)) {
      nights.deliver("1.csv", k);
      nights.run(1, text).succeeded();
      assertThat(total()).isEqualTo(k + 2);
    }
    assertThat(nights.column("SELECT k FROM sales")).containsExactly("100", "2", "5000");
  }

  @Test
  void aBackfillGivesAllItsDatesTheirPresentFiles() throws Exception {
    for (int k : List.of(1, 10)) {
      nights.deliver("2027-01-01.csv", k);
      nights.deliver("2027-01-02.csv", 2 * k);
      nights.backfill(2, ADD_FILE).succeeded();
    }
    assertThat(total()).isEqualTo(30);
  }

  @Test
  void theMendNamesTheNightsThatHaveReadItsOldRows() throws Exception {
    String text = ADD_FILE + "CREATE TABLE report${DAY} AS TABLE balance";
    for (int day = 1; day <= 3; day++) {
      assertThat(nights.run(day, text).succeeded()).doesNotContain("Later nights");
    }
    nights.deliver("1.csv", 10);

    assertThat(nights.run(1, text).succeeded()).contains("in this order: day2, day3\n");
    nights.run(2, text).succeeded();
    assertThat(nights.run(3, text).succeeded()).doesNotContain("Later nights");
    assertThat(nights.column("TABLE report1 UNION ALL TABLE report2 UNION ALL TABLE report3"))
        .containsExactly("10", "12", "15");
  }

  @Test
  void aReplayHasItsFirstClockAndRandomValues() throws Exception {
    nights.execute("CREATE TABLE stamps (day int, k int, at timestamptz, id uuid)");
    String text =
        """
        BEGIN;
        UPDATE stamps SET k = k + (SELECT k FROM read_csv('@/${DAY}.csv'));
        INSERT INTO stamps VALUES (${DAY}, 0, now(), gen_random_uuid());
        INSERT INTO stamps VALUES (${DAY}, 0, now(), gen_random_uuid());
        COMMIT""";
    String stamps = "SELECT day || ' ' || at || ' ' || id FROM stamps";
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();
    List<String> before = nights.column(stamps);
    nights.deliver("1.csv", 10);

    assertThat(nights.run(1, text).succeeded()).contains("of day2");
    assertThat(nights.column(stamps)).isEqualTo(before);
    assertThat(nights.column("SELECT DISTINCT id FROM stamps")).hasSize(4);
    assertThat(nights.column("SELECT DISTINCT at FROM stamps")).hasSize(2);
  }

  @Test
  void theNextNightGoesOnFromWhatTheMendHasLeft() throws Exception {
    nights.execute(
        "CREATE TABLE dim (id uuid PRIMARY KEY, day int, k int); CREATE TABLE sales (day int, id uuid)");
    String text =
        """
        INSERT INTO dim SELECT gen_random_uuid(), ${DAY}, k FROM read_csv('@/${DAY}.csv');
        INSERT INTO sales SELECT day, id FROM dim WHERE day = ${DAY}""";
    for (int day = 1; day <= 3; day++) {
      nights.run(day, text).succeeded();
    }
    nights.deliver("1.csv", 10);
    nights.run(1, text).succeeded();

    for (int day : List.of(2, 3)) {
      assertThat(nights.run(day, text).succeeded()).doesNotContain("of day1", "of day2");
    }
    assertThat(nights.column("SELECT k FROM sales LEFT JOIN dim USING (id)"))
        .containsExactly("10", "2", "3");
  }

  @Test
  void alsoBesideOthersRowsInAnotherSubpartition() throws Exception {
    nights.execute(
        """
        CREATE TABLE t (day int, k int) UNPARTITIONED SUBPARTITIONED BY (day);
        INSERT INTO t VALUES (0, 0), (9, 9)""");
    String text = "UPDATE t SET k = k + (SELECT k FROM read_csv('@/${DAY}.csv')) WHERE day = 0";
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();
    nights.execute("INSERT INTO t VALUES (9, 99), (8, 88)");

    for (int day : List.of(1, 2)) {
      nights.deliver(day + ".csv", 10 * day);
      nights.run(day, text).succeeded();
    }
    assertThat(nights.column("SELECT k FROM t")).containsExactly("30", "88", "9", "99");
  }

  @Test
  void aVersionBetweenNightsIsNeitherOpenToNewReadersNorLeftByAnErasure() throws Exception {
    nights.execute("CREATE USER bo PASSWORD 'secret'");
    String text = "CREATE OR REPLACE TABLE t AS SELECT k FROM read_csv('@/${DAY}.csv')";
    nights.run(1, text).succeeded();
    nights.run(2, text).succeeded();
    nights.execute("GRANT SELECT ON t TO bo");
    nights.deliver("1.csv", 10);
    nights.run(1, text).succeeded();

    String versions = "SELECT DISTINCT version FROM system.table_history WHERE name = 't'";
    assertThat(nights.column(versions)).hasSize(3);
    assertThat(nights.column("TABLE t")).containsExactly("2");
    try (Connection bo =
        DriverManager.getConnection(
            "jdbc:" + cluster.url().replace("admin:secret@", ""), "bo", "secret")) {
      assertThat(CommandTestbed.column(bo, versions)).hasSize(1);
    }
    nights.execute("ALTER TABLE t COMPACT");
    assertThat(nights.column(versions)).hasSize(1);
  }

  @Test
  void aWeekWithOneCorrectedFileIsMended() throws Exception {
    nights.execute(
        """
        CREATE TABLE days (day int, k int) UNPARTITIONED SUBPARTITIONED BY (day);
        CREATE TABLE log (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), day int, total int)""");
    String text =
        """
        CREATE OR REPLACE TABLE stage AS SELECT k FROM read_csv('@/${DAY}.csv');
        INSERT INTO days SELECT ${DAY}, k FROM stage;
        %s
        INSERT INTO log (day, total) SELECT ${DAY}, total FROM balance;
        CREATE OR REPLACE TABLE summary AS SELECT sum(k) FROM days;
        COPY (TABLE balance) TO '@/out/${DAY}.csv' (FORMAT csv, HEADER)"""
            .formatted(ADD.formatted("stage"));
    for (int day = 1; day <= 7; day++) {
      nights.deliver(day + ".csv", day);
      nights.run(day, text).succeeded();
    }
    nights.deliver("3.csv", 103);

    assertThat(nights.run(3, text).succeeded()).contains("in this order: day4, day5, day6, day7");
    for (int day = 4; day <= 7; day++) {
      nights.run(day, text).succeeded();
    }
    for (String totals : List.of("log", "read_csv('%s/out')".formatted(nights.folder()))) {
      assertThat(nights.column("SELECT total FROM " + totals))
          .containsExactlyInAnyOrder("1", "3", "106", "110", "115", "121", "128");
    }
    assertThat(nights.column("TABLE summary")).containsExactly("128");
    for (int day = 1; day <= 7; day++) {
      assertThat(nights.run(day, text).succeeded()).doesNotContain("rerun");
    }
  }

  @Test
  void andAfterAnAppendThatTheMendHasOnlyCarried() throws Exception {
    nights.execute("CREATE TABLE dim AS SELECT 0 AS opened, 0 AS closed");
    String text =
        "UPDATE dim SET closed = ${DAY} * factor WHERE closed = 0; INSERT INTO dim VALUES (${DAY}, 0)";
    for (String factor : List.of("1", "10")) {
      for (int day = 1; day <= 3; day++) {
        nights.run(day, text.replace("factor", factor)).succeeded();
      }
    }
    assertThat(nights.column("SELECT closed FROM dim")).containsExactly("0", "10", "20", "30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE balance SET total = total + ${DAY} * factor; GRANT SELECT ON balance TO PUBLIC",
        "UPDATE balance SET total = total + ${DAY} * factor; COMMENT ON TABLE balance IS '${DAY}'",
        "CREATE OR REPLACE VIEW rate AS SELECT factor; UPDATE balance SET total = total + ${DAY} * (TABLE rate)",
        "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql RETURN factor; UPDATE balance SET total = total + ${DAY} * rate()",
        "DROP TABLE IF EXISTS former; ALTER TABLE balance RENAME TO former; CREATE TABLE balance AS SELECT total + ${DAY} * factor AS total FROM former"
      })
  void andAfterOtherChangesThanOfRows(String text) throws Exception {
    for (String factor : List.of("1", "10")) {
      for (int day : List.of(1, 2)) {
        nights.run(day, text.replace("factor", factor)).succeeded();
      }
    }
    assertThat(total()).isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(LIKE t); INSERT INTO t_new", "AS"})
  void twoNightsThatSwapNamesAreMendedInTurn(String filling) throws Exception {
    nights.execute("CREATE TABLE t AS SELECT 0 AS k");
    String text =
        "CREATE TABLE t_new "
            + filling
            + """
             SELECT ${DAY} * factor AS k;
            BEGIN; ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t; COMMIT;
            DROP TABLE t_old""";
    nights.run(1, text.replace("factor", "1")).succeeded();
    nights.run(2, text.replace("factor", "1")).succeeded();
    nights.run(1, text.replace("factor", "10")).succeeded();
    assertThat(nights.column("SELECT k FROM t FOR TIMESTAMP AS OF now()")).containsExactly("2");
    nights.run(2, text.replace("factor", "10")).succeeded();

    assertThat(nights.column("TABLE t")).containsExactly("20");
    nights.execute("UNDROP TABLE t_old");
    assertThat(nights.column("TABLE t_old")).containsExactly("1");
  }

  @Test
  void anExpiredVersionIsNotMadeAnewByEarlierNights() throws Exception {
    nights.execute("CREATE TABLE prices AS SELECT 1 AS price; CREATE TABLE sales (k int)");
    String text = "INSERT INTO sales SELECT k * price FROM read_csv('@/${DAY}.csv'), prices";
    for (int day = 1; day <= 3; day++) {
      nights.run(day, text).succeeded();
    }
    nights.execute("UPDATE prices SET price = 100");
    nights.endHistoryOf("sales");

    assertStale(nights.run(3, text), "has expired");
    assertThat(nights.column("TABLE sales")).containsExactly("1", "2", "3");
  }

  @Test
  void aBackfillRunsEachDateOnceMore() throws Exception {
    nights.execute(
        """
        CREATE TABLE daily (day date, v bigint);
        CREATE TABLE feed AS SELECT DATE '2027-01-01' + i % 8 AS day, 1 AS v FROM generate_series(1, 80) i""");
    String text = "INSERT INTO daily SELECT DATE '${DAY}', sum(v) FROM feed WHERE day = '${DAY}'";
    nights.backfill(8, text).succeeded();
    nights.execute("INSERT INTO feed VALUES ('2027-01-01', 1000)");
    nights.backfill(8, text).succeeded();

    assertThat(nights.column("SELECT count(*) || ' ' || sum(v) FROM daily"))
        .containsExactly("8 1080");
    assertThat(nights.jobsLike("INSERT INTO daily")).isEqualTo(16);
  }

  @Test
  void twoNightsThatShareATableWithAKeyAreMendedInTurn() throws Exception {
    nights.execute(
        """
        CREATE USER bo PASSWORD 'secret'; GRANT SELECT, INSERT, DELETE ON ALL TABLES TO bo;
        CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE a AS SELECT 10 AS k; CREATE TABLE b AS SELECT 20 AS k""");
    for (int round = 0; round < 2; round++) {
      nights.execute("UPDATE a SET k = k + 1; UPDATE b SET k = k + 1");
      nights.run(1, "INSERT INTO t TABLE a").succeeded();
      assertThat(
              CommandTestbed.runNight(
                  cluster.url().replace("admin", "bo"), "INSERT INTO t TABLE b", _ -> {}))
          .allMatch(it -> it.isDone());
    }
    assertThat(nights.column("TABLE t")).containsExactly("12", "22");
  }

  @Test
  void postgresIsReadAgainUnlessALaterNightHasRun() throws Exception {
    try (var postgres = new PostgresServer(PostgresServer.requirePrograms());
        Connection connection = postgres.connect("prepareThreshold=0");
        Statement source = connection.createStatement()) {
      List<String> login = Splitter.on(':').splitToList(postgres.url().getUserInfo());
      cluster.execute(
          "CREATE LOCATION ops 'postgresql://127.0.0.1:%d/postgres' WITH (user '%s', password '%s')"
              .formatted(postgres.url().getPort(), login.getFirst(), login.getLast()));
      source.execute("CREATE TABLE customers AS SELECT 'misspelt' AS segment");
      nights.execute(
          "CREATE TABLE dim (day int, segment text); CREATE TABLE sales (segment text, k int)");
      String text =
          """
          INSERT INTO dim SELECT ${DAY}, segment FROM read_postgres('ops', 'customers');
          INSERT INTO sales SELECT segment, k FROM read_csv('@/${DAY}.csv'), dim WHERE day = ${DAY}""";
      String sales = "SELECT segment || ' ' || k FROM sales";
      nights.run(1, text).succeeded();
      source.execute("UPDATE customers SET segment = 'small'");
      nights.run(1, text, "--ignore-changes").succeeded();
      assertThat(nights.column(sales)).containsExactly("misspelt 1");
      nights.run(1, text).succeeded();
      assertThat(nights.column(sales)).containsExactly("small 1");

      source.execute("UPDATE customers SET segment = 'large'");
      nights.run(2, text).succeeded();
      nights.deliver("1.csv", 10);
      assertStale(nights.run(1, text), "day2 has run since");
      assertThat(nights.column(sales)).containsExactly("large 2", "small 1");
      nights.run(1, text, "--ignore-changes", "--rerun=sales").succeeded();
      assertThat(nights.column(sales)).containsExactly("large 2", "small 10");

      nights.execute("CREATE TABLE snapshots (segment text)");
      String snapshot =
          "INSERT INTO snapshots SELECT '${DAY} ' || segment FROM read_postgres('ops', 'customers')";
      nights.backfill(1, snapshot).succeeded();
      source.execute("UPDATE customers SET segment = 'key'");
      assertStale(nights.backfill(2, snapshot), "later dates.*add --ignore-changes");
      assertThat(nights.column("TABLE snapshots")).containsExactly("2027-01-01 large");
    }
  }

  private int total() throws Exception {
    return Integer.parseInt(nights.column("TABLE balance").getFirst());
  }
}
