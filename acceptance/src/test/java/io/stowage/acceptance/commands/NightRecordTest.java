package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.night.JobGraphRunner;
import io.stowage.coordinator.replay.MembersAgree;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the record of a night shows, and what a mend keeps of the tables that it puts back. */
@ExtendWith(MembersAgree.class)
final class NightRecordTest {
  private static final String LOAD = "INSERT INTO t SELECT k, ${DAY} FROM source";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute(
        "CREATE TABLE source AS SELECT 1 AS k; CREATE TABLE t (k int, day int) PARTITIONED BY HASH (k) SUBPARTITIONED BY (day); CREATE TABLE log (k int)");
  }

  @Test
  void theSystemTablesShowStatesLineageAndTheCriticalPath() throws Exception {
    String night =
        "CREATE TABLE a AS TABLE source; CREATE TABLE b AS SELECT k FROM a, late; CREATE TABLE c AS TABLE b";
    assertThat(run(1, night, "--deadline=2001-01-01 06:00Z").out()).contains("missed its deadline");
    assertThat(cluster.column("SELECT name || ' ' || state || ' ' || late FROM system.nights"))
        .containsExactly("day1 failed true");
    assertThat(cluster.column("SELECT position || ' ' || state FROM system.night_steps"))
        .containsExactly("0 done", "1 failed", "2 skipped");

    cluster.execute("CREATE TABLE late AS SELECT 0 AS n");
    run(1, night).succeeded();

    assertThat(
            cluster.column(
                "SELECT reads || ' > ' || writes FROM system.night_steps WHERE night = 'day1' AND state = 'done' AND critical"))
        .containsExactly("a, late > b", "b > c", "source > a");
    assertThat(cluster.column("SELECT id FROM system.jobs WHERE job_key LIKE 'day1/%'")).hasSize(4);
    cluster.execute("CREATE USER ann PASSWORD 'secret'");
    try (Connection ann =
        new CoordinatorConnector(List.of(URI.create(cluster.url().replace("admin", "ann"))))
            .connect()) {
      assertThat(
              CommandTestbed.column(
                  ann,
                  "SELECT name FROM system.nights UNION ALL SELECT title FROM system.night_steps"))
          .isEmpty();
      assertThatThrownBy(() -> CommandTestbed.column(ann, "NIGHT 'no call'"))
          .hasMessageContaining("stowage run");
    }
  }

  @Test
  void aNightMayGrantAndUseTemporaryTables() throws Exception {
    cluster.execute("CREATE USER ann");
    String night =
        """
        CREATE TEMP TABLE s AS TABLE source; INSERT INTO s VALUES (10); CREATE TABLE a AS SELECT sum(k) AS k FROM s;
        GRANT SELECT ON a TO ann;
        CREATE TEMP TABLE w AS TABLE a; BEGIN; INSERT INTO log TABLE w; COMMIT""";
    assertThat(run(1, night).succeeded()).contains("3 done");

    correctSource();
    run(1, night).succeeded();

    assertThat(cluster.column("TABLE log")).containsExactly("12");
    assertThat(cluster.column("SELECT grantee FROM system.grants WHERE table_name = 'a'"))
        .containsExactly("ann");
  }

  @Test
  void aTableThatIsMadeAnewKeepsWhatOthersHaveGivenIt() throws Exception {
    run(1, "CREATE TABLE a AS TABLE source").succeeded();
    cluster.execute("CREATE VIEW v AS TABLE a; COMMENT ON TABLE a IS 'theirs'");
    correctSource();

    run(1, "CREATE TABLE a AS TABLE source").succeeded();

    assertThat(cluster.column("TABLE v")).containsExactly("2");
    assertThat(cluster.column("SELECT obj_description('a'::regclass)")).containsExactly("theirs");
  }

  @Test
  void aDayIsPutBackWithoutHistoryAndWithoutTouchingOtherDaysOrTheirLayout() throws Exception {
    cluster.execute("INSERT INTO t VALUES (7, 0); ALTER TABLE t SET RETENTION '0'");
    cluster.execute("ALTER TABLE t ADD LAYOUT by_day PARTITIONED BY HASH (day)");
    run(1, LOAD).succeeded();
    run(2, LOAD).succeeded();
    cluster.execute("DELETE FROM t WHERE day = 9; INSERT INTO t VALUES (8, 9)");
    correctSource();

    assertThat(run(1, LOAD).succeeded()).doesNotContain("of day2");

    assertThat(cluster.column("SELECT day || ' ' || k FROM t"))
        .containsExactly("0 7", "1 2", "2 1", "9 8");
    assertThat(cluster.column("SELECT row_count FROM system.layouts WHERE name = 'by_day'"))
        .containsExactly("1");
  }

  @Test
  void anAppendThatHasBeenCompactedWithTheNightsIsCarriedOverByItsRows() throws Exception {
    run(1, "INSERT INTO log TABLE source").succeeded();
    cluster.execute("INSERT INTO log VALUES (1), (50)");
    cluster.execute("ALTER TABLE log COMPACT MINOR");

    for (String mended : List.of("2", "3")) {
      correctSource();
      run(1, "INSERT INTO log TABLE source").succeeded();
      assertThat(cluster.column("TABLE log")).containsExactly("1", mended, "50");
    }
  }

  @Test
  void aMendStoresNoKeyTwice() throws Exception {
    cluster.execute("ALTER TABLE log ADD PRIMARY KEY (k)");
    run(1, "INSERT INTO log TABLE source").succeeded();
    cluster.execute("INSERT INTO log VALUES (2)");
    correctSource();

    assertStale(run(1, "INSERT INTO log TABLE source"), "somebody else has edited log");
    assertThat(cluster.column("TABLE log")).containsExactly("1", "2");

    correctSource();
    run(1, "INSERT INTO log TABLE source").succeeded();
    assertThat(cluster.column("TABLE log")).containsExactly("2", "3");
  }

  @Test
  void aUserWhoMayOnlyInsertPutsNothingBack() throws Exception {
    cluster.execute(
        "CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON source, log TO ann; GRANT INSERT ON log TO ann");
    String ann = cluster.url().replace("admin", "ann");
    String night = "INSERT INTO public.log TABLE public.source";
    assertThat(CommandTestbed.runNight(ann, night, _ -> {}))
        .containsExactly(JobGraphRunner.JobEndState.DONE);
    correctSource();

    assertThat(CommandTestbed.runNight(ann, night, _ -> {}))
        .containsExactly(JobGraphRunner.JobEndState.FAILED);
    assertThat(cluster.column("TABLE log")).containsExactly("1");

    cluster.execute("GRANT DELETE ON log TO ann");
    assertThat(CommandTestbed.runNight(ann, night, _ -> {}))
        .containsExactly(JobGraphRunner.JobEndState.DONE);
    assertThat(cluster.column("TABLE log")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRefreshFollowsTheCorrectedQueryOfItsView(int days) throws Exception {
    String night =
        "CREATE MATERIALIZED VIEW IF NOT EXISTS m AS SELECT k + ${N} AS k FROM source;"
            + "REFRESH MATERIALIZED VIEW m; REFRESH MATERIALIZED VIEW m";
    for (int added : List.of(10, 20)) {
      for (int day = 1; day <= days; day++) {
        run(day, night, "--param=N=" + added, "--absent=undo").succeeded();
      }
    }

    assertThat(cluster.column("TABLE m")).containsExactly("21");
    correctSource();
    cluster.execute("REFRESH MATERIALIZED VIEW m");
    assertThat(cluster.column("TABLE m")).containsExactly("22");
  }

  @Test
  void aMendedTableIsPatched() throws Exception {
    cluster.execute(
        "CREATE TABLE sales AS SELECT DATE '2026-01-01' + i / 1000 AS day, 1 AS price FROM generate_series(1, 150000) g (i)");
    for (int day : List.of(1, 1, 2)) {
      run(
              day,
              "CREATE OR REPLACE TABLE totals AS SELECT day, sum(price) AS k FROM sales GROUP BY day")
          .succeeded();
      cluster.execute("INSERT INTO sales VALUES ('2026-07-01', 1)");
    }

    assertThat(cluster.column("SELECT target FROM system.jobs WHERE reused_rows > 0")).hasSize(2);
    assertThat(cluster.column("SELECT sum(k) FROM totals")).containsExactly("150002");
  }

  private void correctSource() throws SQLException {
    cluster.execute("UPDATE source SET k = k + 1");
  }

  private ExternalProcessRun run(int day, String night, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("night.sql"), night);
    return cluster.stowage(
        Stream.concat(
                Stream.of("run", "--night=day" + day, "--param=DAY=" + day, file.toString()),
                Stream.of(options))
            .toArray());
  }
}
