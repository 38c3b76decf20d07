package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.night.JobGraphRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job counts as done only while all that it has read is watched, and is as it was. */
final class NightWatchesTest {
  private static final String AUDIT =
      "CREATE OR REPLACE TABLE r AS SELECT row_count AS k FROM system.tables WHERE name = 'shares'";
  private static final String SHARES =
      "CREATE OR REPLACE TABLE shares AS SELECT 100 / k AS k FROM source;";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createSources() throws Exception {
    cluster.execute("CREATE TABLE source AS SELECT 1 AS k");
    cluster.execute(
        inFolder(
            "CREATE LOCATION lake '@' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:@/lake.db')"));
    Files.createDirectory(folder.resolve("in"));
    deliver("in/a.csv", 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      quoteCharacter = '"',
      textBlock =
          """
      '@/in/*.csv'       ! @/in/out/r.parquet
      '@/in/*.csv'       ! @/in/r.parquet
      '@/in'             ! @/in_r.parquet
      '@/in/' || '*.csv' ! @/r.parquet
      """)
  void anExportNearAnInputHidesNoChange(String input, String target) throws Exception {
    String night =
        "CREATE TABLE r AS SELECT k FROM read_csv(%s); COPY r TO '%s'".formatted(input, target);
    run(night).succeeded();
    deliver("in/a.csv", 6);
    run(night).succeeded();
    assertThat(keysOf("r")).containsExactly("6");
    deliver("in/b.csv", 7);
    run(night).succeeded();

    assertThat(keysOf("r")).containsExactly("6", "7");
    assertThat(run(night).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in", "link"})
  void norDoesOneThatIsAmongItsFiles(String path) throws Exception {
    Files.createSymbolicLink(folder.resolve("link"), folder.resolve("in"));
    String night =
        "CREATE TABLE r AS SELECT k FROM read_csv('@/%s/*.csv'); COPY r TO '@/in/r.csv' (HEADER)"
            .formatted(path);
    run(night).succeeded();
    assertThat(run(night).succeeded()).doesNotContain("rerun");
    deliver("in/a.csv", 6);

    run(night).succeeded();
    assertThat(keysOf("r")).containsExactly("6");
  }

  @Test
  void aUrlIsComputedUnderTheSettingsOfItsTransaction() throws Exception {
    String night =
        """
        BEGIN; SET LOCAL TIME ZONE 'Asia/Tokyo';
        CREATE TABLE r AS SELECT k FROM read_csv('@/' || (TIMESTAMPTZ '2027-01-01 20:00Z')::date || '.csv'); COMMIT""";
    for (int k : List.of(1, 2)) {
      deliver("2027-01-02.csv", k);
      run(night).succeeded();
    }
    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void aCorrectedFileMayHaveItsFormerSizeAndTime() throws Exception {
    for (int k : List.of(1, 2)) {
      Files.setLastModifiedTime(deliver("in/a.csv", k), FileTime.fromMillis(1_000_000_000_000L));
      run("CREATE TABLE r AS SELECT k FROM read_csv('@/in/a.csv')").succeeded();
    }
    assertThat(keysOf("r")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO lake.n.target SELECT k FROM lake.n.source WHERE k NOT IN (TABLE lake.n.target)",
        "CREATE TABLE r AS TABLE lake.n.source EXCEPT TABLE lake.n.target; INSERT INTO lake.n.target TABLE r"
      })
  void anIcebergSourceIsWatchedBesideTheTarget(String night) throws Exception {
    cluster.execute("CREATE TABLE lake.n.source AS SELECT 1 AS k");
    cluster.execute("CREATE TABLE lake.n.target AS SELECT 0 AS k");
    run(night).succeeded();
    assertThat(run(night).succeeded()).doesNotContain("rerun");
    cluster.execute("INSERT INTO lake.n.source VALUES (2)");

    assertStale(run(night), "its files have changed");
    assertThat(keysOf("lake.n.target")).containsExactly("0", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE r AS TABLE source; ALTER TABLE source RENAME TO done | done
      BEGIN; CREATE TABLE r AS TABLE source; ALTER TABLE source RENAME TO done; COMMIT | done
      ALTER TABLE source RENAME TO busy; CREATE TABLE r AS TABLE busy; ALTER TABLE busy RENAME TO source | source
      """)
  void aSourceIsFollowedToTheNameThatTheNightGivesIt(String night, String name) throws Exception {
    run(night).succeeded();
    assertThat(run(night).succeeded()).doesNotContain("rerun");
    cluster.execute("UPDATE %s SET k = 2".formatted(name));

    assertStale(run(night), "has edited " + name);
    run(night, "--ignore-changes").succeeded();
    assertThat(keysOf(name)).containsExactly("2");
    assertThat(keysOf("r")).containsExactly("1");
  }

  @Test
  void aMendFindsItUnderBothNames() throws Exception {
    cluster.execute("CREATE TABLE rates AS SELECT 1 AS k");
    String night =
        """
        CREATE TABLE r AS SELECT s.k * t.k AS k FROM source s, rates t; ALTER TABLE source RENAME TO done;
        INSERT INTO r SELECT 10 * s.k * t.k FROM done s, rates t;""";
    run(night).succeeded();
    cluster.execute("UPDATE rates SET k = 2");

    run(night + "INSERT INTO done SELECT max(k) FROM r; DELETE FROM r WHERE k = 0").succeeded();
    assertThat(keysOf("r")).containsExactly("2", "20");
    assertThat(keysOf("done")).containsExactly("1", "20");
  }

  @Test
  void butItsArchiveMayBeDropped() throws Exception {
    String night = "CREATE TABLE r AS TABLE source; ALTER TABLE source RENAME TO done";
    run(night).succeeded();
    cluster.execute("DROP TABLE done");

    assertThat(run(night).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReaderOfSystemTablesFollowsTheJobsBeforeIt(int first) throws Exception {
    cluster.execute("UPDATE source SET k = " + first);
    Path audit = Files.writeString(folder.resolve("audit.sql"), AUDIT);
    Object[] command = {
      "run", "--night=monday", Files.writeString(folder.resolve("load.sql"), SHARES), audit
    };
    assertThat(cluster.stowage(command).exit()).isEqualTo(1 - first);
    cluster.execute("UPDATE source SET k = 1; INSERT INTO source VALUES (2)");
    cluster.stowage(command).succeeded();

    assertThat(keysOf("r")).containsExactly("2");
    assertThat(cluster.stowage(command).succeeded()).doesNotContain("rerun");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        AUDIT + "; CREATE TABLE later AS SELECT 1",
        "INSERT INTO log SELECT row_count FROM system.tables WHERE name = 'shares'"
      })
  void andIsMendedWithThem(String audit) throws Exception {
    cluster.execute("CREATE TABLE log (k bigint)");
    run(SHARES + audit).succeeded();
    cluster.execute("INSERT INTO source VALUES (2)");

    run(SHARES + audit).succeeded();
    assertThat(keysOf(audit.contains("log") ? "log" : "r")).containsExactly("2");
  }

  @Test
  void aCorrectedCommentOrRetentionCanBeTakenBack() throws Exception {
    for (String days : List.of("30", "0", "30")) {
      run("ALTER TABLE source SET RETENTION '%1$s days'; COMMENT ON TABLE source IS '%1$s'"
              .formatted(days))
          .succeeded();
    }
    cluster.execute("UPDATE source SET k = 2");

    assertThat(cluster.column("SELECT obj_description('source'::regclass)")).containsExactly("30");
    assertThat(cluster.column("SELECT version FROM system.table_history WHERE name = 'source'"))
        .hasSize(2);
  }

  /** If the job ends before the second run is planned, that run mends the night itself. */
  @Test
  void aJobThatAnEarlierRunHasLeftRunningMayHaveMissedACorrection() throws Exception {
    String night =
        """
        CREATE TABLE slow AS SELECT k, (SELECT max(md5(g::text)) FROM generate_series(1, 10000000) g) FROM source;
        CREATE TABLE r AS SELECT k FROM slow""";
    try (var thread = Executors.newSingleThreadExecutor()) {
      var first = thread.submit(() -> CommandTestbed.runNight(cluster.url(), night, _ -> {}));
      String begun = "SELECT id FROM system.jobs WHERE target = 'slow' AND running_ms > 0";
      while (!first.isDone() && cluster.column(begun).isEmpty()) {
        Thread.sleep(10);
      }
      cluster.execute("UPDATE source SET k = 2");

      assertThat(CommandTestbed.runNight(cluster.url(), night, _ -> {}))
          .allMatch(JobGraphRunner.JobEndState::isDone);
    }

    assertThat(keysOf("r")).containsExactly("2");
  }

  @Test
  void aViewThatIsMadeAnewWithoutRowsIsRefreshedAgain() throws Exception {
    String create = "CREATE MATERIALIZED VIEW m AS TABLE source WITH NO DATA";
    cluster.execute(create);
    run("REFRESH MATERIALIZED VIEW m").succeeded();
    cluster.execute("DROP MATERIALIZED VIEW m;" + create);
    run("REFRESH MATERIALIZED VIEW m").succeeded();

    assertThat(keysOf("m")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"r", "night.sql"})
  void onlyARerunByItsLineRemovesAnothersRows(String name) throws Exception {
    String night = "CREATE TABLE r AS TABLE source";
    run(night).succeeded();
    cluster.execute("UPDATE r SET k = 99");

    assertThat(run(night, "--rerun=" + name).failed()).contains("somebody else has edited r");
    assertThat(keysOf("r")).containsExactly("99");
    run(night, "--rerun=night.sql:1").succeeded();
    assertThat(keysOf("r")).containsExactly("1");
  }

  @Test
  void theNightOfADroppedSuperuserIsNotThatOfHerNamesake() throws Exception {
    for (int user = 0; user < 2; user++) {
      cluster.execute("CREATE USER ann SUPERUSER PASSWORD 'secret'");
      assertThat(
              CommandTestbed.runNight(
                  cluster.url().replace("admin", "ann"),
                  "INSERT INTO public.source VALUES (2)",
                  _ -> {}))
          .containsExactly(JobGraphRunner.JobEndState.DONE);
      cluster.execute("DROP USER ann");
    }

    assertThat(keysOf("source")).containsExactly("1", "2", "2");
  }

  private ExternalProcessRun run(String night, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("night.sql"), inFolder(night));
    return cluster.stowage(
        Stream.concat(Stream.of("run", "--night=monday", file.toString()), Stream.of(options))
            .toArray());
  }

  private Path deliver(String file, int k) throws IOException {
    return Files.writeString(folder.resolve(file), "k\n%d\n".formatted(k));
  }

  private String inFolder(String text) throws IOException {
    return text.replace("@", folder.toRealPath().toString());
  }

  private List<String> keysOf(String table) throws SQLException {
    return cluster.column("SELECT k FROM " + table);
  }

  private static void assertStale(ExternalProcessRun run, String reason) {
    assertThat(run.out() + run.err()).containsPattern("] stale .*" + reason);
    assertThat(run.exit()).isEqualTo(1);
  }
}
