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
import org.junit.jupiter.params.provider.ValueSource;

/** Which job of a command is which step of its night, and when one may undo another. */
final class NightIdentityTest {
  private static final String UNDO = "--absent=undo";
  private static final String KEEP = "--absent=keep";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;
  private String url = cluster.url();

  @BeforeEach
  void createTables() throws SQLException {
    cluster.execute(
        "CREATE TABLE t (k int); CREATE TABLE u (k int); CREATE TABLE source AS SELECT 1 AS k");
  }

  @Test
  void aSecondDayUnderOneNameChangesNothingUntilTheUserSaysWhatItIs() throws Exception {
    Path load = file("load.sql", "CREATE TABLE d${DAY} (k int); INSERT INTO t VALUES (${DAY})");
    run(load, "--param=DAY=1").succeeded();

    for (int tries = 0; tries < 2; tries++) {
      assertStale(run(load, "--param=DAY=2"), "has written t .* another value of DAY");
    }
    assertRows("t", 1);
    assertThat(cluster.column("SELECT name FROM system.tables")).doesNotContain("d2");
    assertThat(run(load, "--param=DAY=1").succeeded()).contains("has done 2 of the jobs");

    run(load, "--param=DAY=2", KEEP).succeeded();
    assertRows("t", 1, 2);
    assertThat(run(load, "--param=DAY=3", UNDO).succeeded()).contains("stays in d1, d2");
    assertRows("t", 3);
  }

  @Test
  void norDoesAJobWithoutTheParameterRunAgainForAnotherDay() throws Exception {
    Path load = file("load.sql", "INSERT INTO t TABLE source; SELECT ${DAY}");
    run(load, "--param=DAY=1").succeeded();
    run(load, "--param=DAY=2").succeeded();
    cluster.execute("UPDATE source SET k = 2");

    assertStale(run(load, "--param=DAY=2"), "another value of DAY");
    assertRows("t", 1);
    run(load, "--param=DAY=1").succeeded();
    assertRows("t", 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"west.sql", "west/east.sql"})
  void aSecondFileIsNotTheFirstMoved(String name) throws Exception {
    String start = "CREATE SCHEMA IF NOT EXISTS s; CREATE TABLE IF NOT EXISTS t (k int); ";
    Path east = file("east.sql", start + "INSERT INTO t VALUES (1)");
    Path west = file(name, start + "INSERT INTO t VALUES (2)");
    run(east).succeeded();

    assertStale(run(west), "leaves out .*east.sql");
    assertRows("t", 1);
    run(east, west).succeeded();
    assertRows("t", 1, 2);
  }

  @Test
  void norIsOneWithTheSameWordsAndAnotherDelivery() throws Exception {
    run(file("east.sql", "INSERT INTO t TABLE source")).succeeded();
    cluster.execute("UPDATE source SET k = 2");
    Path west = file("west.sql", "INSERT INTO t TABLE source");

    assertStale(run(west), "east.sql, which this command leaves out");
    assertRows("t", 1);
    run(west, UNDO).succeeded();
    assertRows("t", 2);
  }

  @Test
  void aFileThatSharesNothingRunsBesideTheFirst() throws Exception {
    run(file("east.sql", "INSERT INTO t VALUES (1)")).succeeded();

    assertThat(run(file("west.sql", "INSERT INTO u VALUES (2)")).succeeded())
        .containsPattern("east.sql. What they wrote stays in t");
  }

  @Test
  void oneThatReadsTheFirstMustSaySo() throws Exception {
    run(file("load.sql", "INSERT INTO t VALUES (1)")).succeeded();
    Path report = file("report.sql", "INSERT INTO u TABLE t");

    assertStale(run(report), "leaves out .*load.sql.* --absent keep");
    assertRows("u");
    run(report, KEEP).succeeded();
    assertRows("u", 1);
  }

  @Test
  void oneOfTwoFilesIsCorrectedByItself() throws Exception {
    run(file("a.sql", "INSERT INTO t VALUES (1)"), file("b.sql", "INSERT INTO u TABLE t"))
        .succeeded();

    run(file("b.sql", "INSERT INTO u SELECT k + 1 FROM t")).succeeded();
    assertRows("t", 1);
    assertRows("u", 2);
  }

  @Test
  void aLinkThatIsPointedElsewhereStillNamesTheSameFile() throws Exception {
    for (int release = 1; release <= 2; release++) {
      file("v%d/load.sql".formatted(release), "INSERT INTO t VALUES (%d)".formatted(release));
      Files.deleteIfExists(folder.resolve("current"));
      Files.createSymbolicLink(folder.resolve("current"), Path.of("v" + release));
      run(folder.resolve("current/load.sql")).succeeded();
      assertRows("t", release);
    }
  }

  @Test
  void aDeploymentIsRolledBack() throws Exception {
    Path first = file("v1/load.sql", "INSERT INTO t VALUES (1); INSERT INTO u VALUES (10)");
    Path second = file("v2/load.sql", "INSERT INTO t VALUES (1); INSERT INTO u VALUES (20)");
    run(first).succeeded();

    for (Path release : List.of(second, first, second)) {
      List<String> before = cluster.column("TABLE u");
      assertStale(run(release), "has written u");
      assertThat(cluster.column("TABLE u")).isEqualTo(before);
      run(release, UNDO).succeeded();
      run(release).succeeded();
      assertRows("t", 1);
      assertRows("u", release.equals(first) ? 10 : 20);
    }
  }

  @Test
  void aStatementMovesOutOfAFileThatIsLeftEmpty() throws Exception {
    String one = "INSERT INTO t VALUES (1);";
    run(file("a.sql", one), file("b.sql", "INSERT INTO t VALUES (2); INSERT INTO u VALUES (3)"))
        .succeeded();

    run(
            file("a.sql", one + "INSERT INTO t VALUES (2); INSERT INTO u VALUES (4)"),
            file("b.sql", "-- Moved to a.sql."))
        .succeeded();
    assertRows("t", 1, 2);
    assertRows("u", 4);
  }

  @Test
  void aCorrectionThatHasFailedAndComesBackStillCorrects() throws Exception {
    String correction = "INSERT INTO t SELECT 10 / (k - 1) FROM source";
    for (String text :
        List.of("INSERT INTO t VALUES (1)", correction, "INSERT INTO t VALUES (1)")) {
      run(file("load.sql", text));
    }
    cluster.execute("UPDATE source SET k = 2");

    run(file("load.sql", correction)).succeeded();
    assertRows("t", 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE TABLE loaded", "CREATE TABLE other"})
  void aRenamedFileDoesNotReadItsFormerExport(String create) throws Exception {
    file("lake/in/delivery.csv", "k\n1\n");
    Path lake = folder.resolve("lake").toRealPath();
    cluster.execute("CREATE LOCATION lake '%s'".formatted(lake));
    String night =
        "%2$s AS SELECT %3$s FROM read_csv('%1$s/in/*.csv'); COPY source TO '%1$s/%4$s/export.csv' (HEADER)";
    run(file("a.sql", night.formatted(lake, "CREATE TABLE loaded", "*", "in"))).succeeded();
    Path renamed = file("b.sql", night.formatted(lake, create, "k", "out"));

    assertStale(run(renamed), "leaves out .*a.sql");
    run(renamed, UNDO).succeeded();
    assertRows(create.replaceAll(".* ", ""), 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "DELETE FROM u WHERE k = 1;"})
  void whatARemovedStatementWroteIsNotPassedOver(String correction) throws Exception {
    cluster.execute("INSERT INTO t VALUES (1), (2)");
    String report = "CREATE OR REPLACE TABLE report AS SELECT count(*) FROM t";
    run(file("load.sql", "DELETE FROM t WHERE k = 1;" + report)).succeeded();
    Path load = file("load.sql", correction + report);

    assertStale(run(load), "no longer in the files, but what it wrote is still in t");
    assertThat(run(load, KEEP).succeeded()).contains("What they wrote stays in t");
    assertRows("t", 2);

    run(load, UNDO).succeeded();
    assertThat(run(load).succeeded()).doesNotContain("stays", "rerun");
    assertRows("t", 1, 2);
    assertRows("report", 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t TABLE source; %s",
        "%s; INSERT INTO t TABLE source",
        "INSERT INTO t TABLE source; %s; CREATE TABLE r AS TABLE t"
      })
  void andIsTakenBackBesideOthersRows(String night) throws Exception {
    run(file("load.sql", night.formatted("INSERT INTO t VALUES (7)"))).succeeded();
    cluster.execute("INSERT INTO t VALUES (99)");
    Path load = file("load.sql", night.formatted(""));

    assertStale(run(load), "to take it back, add --absent undo");
    run(load, UNDO).succeeded();
    assertRows("t", 1, 99);
    cluster.execute("UPDATE source SET k = 2");
    run(load).succeeded();
    assertRows("t", 2, 99);
  }

  @Test
  void workThatWasKeptIsNotUndoneByAnotherFile() throws Exception {
    run(file("a.sql", "INSERT INTO t VALUES (1); SELECT 1")).succeeded();
    run(file("a.sql", "SELECT 1")).succeeded();

    assertThat(run(file("b.sql", "INSERT INTO t VALUES (2)"), KEEP).exit()).isEqualTo(1);
    assertRows("t", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE team.t", "ALTER TABLE team.t RENAME TO old"})
  void aTableBehindOneThatIsGoneIsLeftAlone(String removal) throws Exception {
    cluster.execute("CREATE SCHEMA team; CREATE TABLE team.t (k int); INSERT INTO t VALUES (99)");
    Path load =
        file("load.sql", "SET search_path = team, public; TRUNCATE t; INSERT INTO t TABLE source");
    run(load).succeeded();
    cluster.execute(removal + "; UPDATE source SET k = 2");

    assertThat(run(load).exit()).isEqualTo(1);
    assertRows("t", 99);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t", "DELETE FROM t WHERE k > 0"})
  void aNewerTableAheadOnThePathIsLeftAlone(String delete) throws Exception {
    cluster.execute("CREATE SCHEMA team");
    String night = "SET search_path = team, public; %s; INSERT INTO t SELECT 1";
    run(file("load.sql", night.formatted("DELETE FROM t"))).succeeded();
    cluster.execute("CREATE TABLE team.t AS SELECT 99 AS k");

    assertStale(run(file("load.sql", night.formatted(delete))), "would now write team.t");
    assertRows("team.t", 99);
    assertRows("t", 1);
  }

  @Test
  void andOneBehindItDoesNotMatter() throws Exception {
    cluster.execute("CREATE SCHEMA team");
    Path load =
        file("load.sql", "SET search_path = public, team; DELETE FROM t; INSERT INTO t SELECT 1");
    run(load).succeeded();
    cluster.execute("CREATE TABLE team.t AS SELECT 99 AS k");

    run(load).succeeded();
    assertRows("team.t", 99);
    assertRows("t", 1);
  }

  @Test
  void aCorrectedRoleMakesAnotherStep() throws Exception {
    for (String statement :
        List.of(
            "CREATE ROLE north",
            "CREATE ROLE south",
            "CREATE VIEW own AS SELECT CASE current_user WHEN 'north' THEN 1 ELSE 2 END AS k",
            "GRANT ALL ON own, t TO north, south")) {
      cluster.execute(statement);
    }
    run(file("load.sql", "SET ROLE north; INSERT INTO t TABLE own")).succeeded();

    run(file("load.sql", "SET ROLE south; INSERT INTO t TABLE own")).succeeded();
    assertRows("t", 2);
  }

  @Test
  void aLoginThatDoesNotInheritItsRoleMendsUnderIt() throws Exception {
    for (String statement :
        List.of(
            "CREATE ROLE etl",
            "CREATE USER bob PASSWORD 'secret' NOINHERIT IN ROLE etl",
            "INSERT INTO u VALUES (100)",
            "ALTER TABLE t OWNER TO etl",
            "ALTER TABLE u OWNER TO etl")) {
      cluster.execute(statement);
    }
    url = url.replace("admin:", "bob:");

    for (int amount : List.of(1, 1, 20)) {
      run(file(
              "load.sql",
              "SET ROLE etl; INSERT INTO t VALUES (%1$d); UPDATE u SET k = k + %1$d"
                  .formatted(amount)))
          .succeeded();
      assertRows("t", amount);
      assertRows("u", 100 + amount);
    }
  }

  @Test
  void aJobThatItsKeyHasAnsweredIsNeverRunAgain() throws Exception {
    Path load = file("load.sql", "SET job_key = 'load'; INSERT INTO t TABLE source");
    cluster.stowage("run", "--night=first-try", load).succeeded();
    run(load).succeeded();
    cluster.execute("UPDATE source SET k = 2");

    assertStale(run(load), "under the job_key \"load\"");
    assertThat(run(load, "--rerun=t", "--ignore-changes").failed()).contains("job_key");
    assertRows("t", 1);
  }

  @Test
  void aJobWithAKeyRunsAgainAfterItHasFailed() throws Exception {
    Path load =
        file("load.sql", "SET job_key = 'a'; INSERT INTO t SELECT 10 / (k - 1) FROM source");
    assertThat(run(load).exit()).isEqualTo(1);
    cluster.execute("UPDATE source SET k = 3");

    run(load).succeeded();
    run(load).succeeded();
    assertRows("t", 5);
  }

  @Test
  void aNightOfAReleaseWithoutRecordsIsKnownByItsNameAlone() throws Exception {
    cluster.execute(
        "SET job_key = 'monday/%s-0'; INSERT INTO t VALUES (1)".formatted("c".repeat(32)));

    assertThat(run(file("moved.sql", "INSERT INTO t VALUES (2)")).failed())
        .contains("an earlier release has run the night monday");
    assertRows("t", 1);
  }

  private void assertRows(String table, Integer... rows) throws SQLException {
    assertThat(cluster.column("TABLE " + table))
        .containsExactlyInAnyOrderElementsOf(Stream.of(rows).map(String::valueOf).toList());
  }

  private Path file(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  private ExternalProcessRun run(Object... arguments) {
    return cluster.stowageAt(
        url, Stream.concat(Stream.of("run", "--night=monday"), Stream.of(arguments)).toArray());
  }
}
