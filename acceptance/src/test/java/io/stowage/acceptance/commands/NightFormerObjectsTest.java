package io.stowage.acceptance.commands;

import static io.stowage.acceptance.commands.CommandTestbed.assertStale;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Mends of nights that drop, rename or replace what their earlier jobs have used. */
final class NightFormerObjectsTest {
  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createTables() throws Exception {
    cluster.execute(
        "CREATE SCHEMA s; CREATE TABLE s.source AS SELECT 1 AS k; CREATE TABLE t AS SELECT 9 AS k");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          VIEW | CREATE TABLE r AS SELECT k + %d AS k FROM v; DROP VIEW v
          VIEW | CREATE TABLE r AS SELECT k + %d AS k FROM v; ALTER VIEW v RENAME TO w
          VIEW | ALTER VIEW v RENAME TO w; CREATE TABLE r AS SELECT k + %d AS k FROM w; DROP VIEW w
          MATERIALIZED VIEW | REFRESH MATERIALIZED VIEW v; CREATE TABLE r AS SELECT k + %d AS k FROM v; DROP MATERIALIZED VIEW v
          """)
  void theFilesOfAFormerViewAreStillInputs(String kind, String night) throws Exception {
    Path file = Files.writeString(folder.toRealPath().resolve("in.csv"), "k\n1\n");
    cluster.execute("CREATE LOCATION here '%s'".formatted(file.getParent()));
    cluster.execute("CREATE %s v AS SELECT k FROM read_csv('%s')".formatted(kind, file));
    run(night.formatted(0)).succeeded();
    assertThat(run(night.formatted(0)).succeeded()).doesNotContain("rerun");

    for (int added : List.of(0, 100)) {
      run(night.formatted(added)).succeeded();
      Files.writeString(file, "k\n%d\n".formatted(20 + added));
      run(night.formatted(added)).succeeded();
      assertThat(cluster.column("TABLE r")).containsExactly(String.valueOf(20 + 2 * added));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP VIEW v; INSERT INTO t VALUES (7)",
        "CREATE OR REPLACE VIEW v AS TABLE s.source; INSERT INTO t VALUES (7)",
        "ALTER TABLE t RENAME TO u; INSERT INTO u VALUES (7)"
      })
  void andItsTablesAreReadInTheirTurn(String end) throws Exception {
    cluster.execute("CREATE VIEW v AS TABLE t");
    String night = "INSERT INTO t TABLE s.source; CREATE TABLE r AS SELECT k + %d AS k FROM v; ";
    run(night.formatted(10) + end).succeeded();

    run(night.formatted(20) + end).succeeded();
    assertThat(cluster.column("TABLE r")).containsExactly("21", "29");

    correct("s.source");
    run(night.formatted(20) + end).succeeded();
    assertThat(cluster.column("TABLE r")).containsExactly("22", "29");
  }

  @Test
  void aRefreshOfADroppedViewWaitsForItsInput() throws Exception {
    cluster.execute("CREATE MATERIALIZED VIEW m AS TABLE t");
    String night =
        "INSERT INTO t TABLE s.source; REFRESH MATERIALIZED VIEW m; CREATE TABLE r AS TABLE m; DROP MATERIALIZED VIEW m";
    run(night).succeeded();
    correct("s.source");

    run(night).succeeded();
    assertThat(cluster.column("TABLE r")).containsExactly("2", "9");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE r AS TABLE s.source; ALTER SCHEMA s RENAME TO old | old.source
          CREATE TABLE r AS TABLE v; ALTER TABLE s.source RENAME TO old | s.old
          CREATE TABLE r AS TABLE v; DROP VIEW v; ALTER TABLE s.source RENAME TO old | s.old
          REFRESH MATERIALIZED VIEW m; ALTER TABLE s.source RENAME TO old | s.old
          """)
  void aRenamedSourceIsWatched(String night, String newName) throws Exception {
    cluster.execute(
        "CREATE VIEW v AS TABLE s.source; CREATE MATERIALIZED VIEW m AS TABLE s.source");
    run(night).succeeded();
    run(night).succeeded();
    correct(newName);

    assertStale(run(night), "has edited " + newName);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndropBringsNoUncorrectedRowsBack(boolean isAddedLater) throws Exception {
    String night = "INSERT INTO t TABLE s.source; DROP TABLE t";
    run(isAddedLater ? night : night + "; UNDROP TABLE t").succeeded();
    correct("s.source");
    if (isAddedLater) {
      run(night).succeeded();
    }

    assertStale(run(night + "; UNDROP TABLE t"), "has expired");
  }

  @Test
  void aCascadeTakesAnAddedTableAlong() throws Exception {
    String night = "%s; DROP SCHEMA s CASCADE; CREATE SCHEMA s";
    run(night.formatted("SELECT 1")).succeeded();

    run(night.formatted("CREATE TABLE s.added AS TABLE t")).succeeded();
    assertThat(cluster.column("SELECT name FROM system.tables")).containsExactly("t");
  }

  @Test
  void andSparesAViewThatNoLongerReadsItsTable() throws Exception {
    String night = "CREATE VIEW v AS TABLE %s; DROP TABLE t CASCADE";
    run(night.formatted("t")).succeeded();

    run(night.formatted("s.source")).succeeded();
    assertThat(cluster.column("TABLE v")).containsExactly("1");
  }

  private void correct(String table) throws Exception {
    cluster.execute("UPDATE %s SET k = 2".formatted(table));
  }

  private ExternalProcessRun run(String night) throws IOException {
    return cluster.stowage(
        "run", "--night=monday", Files.writeString(folder.resolve("night.sql"), night));
  }
}
