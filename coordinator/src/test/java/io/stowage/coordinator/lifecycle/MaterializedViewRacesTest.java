package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A materialized view has its query's answer, whatever others do while that is computed. */
class MaterializedViewRacesTest extends InMemoryClusterTestBase {
  private void beforeCommit(String sql) {
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(sql));
  }

  @Test
  void anOlderRefreshDoesNotUndoANewerOne() {
    makeT("");
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    beforeCommit("UPDATE t SET v = 20; REFRESH MATERIALIZED VIEW top");
    client.run("REFRESH MATERIALIZED VIEW top");
    assertThat(client.run("TABLE top")).isEqualTo("20");
  }

  @Test
  void norDoesOneInATransaction() {
    makeT("");
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    client.run("BEGIN; REFRESH MATERIALIZED VIEW top");
    elsewhere().run("UPDATE t SET v = 20; REFRESH MATERIALIZED VIEW top");
    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(client.run("TABLE top")).isEqualTo("20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t",
        "DROP TABLE t; ALTER TABLE fresh RENAME TO t",
        "ALTER TABLE t ALTER v TYPE text",
        "ALTER TABLE t DROP v; ALTER TABLE t ADD v int DEFAULT 99",
        "ALTER TABLE t ADD note text"
      })
  void aNewViewRunsAgainIfItsInputIsSwappedOrAltered(String change) {
    makeT("");
    client.run("CREATE TABLE fresh AS SELECT * FROM t WHERE v = 1");
    beforeCommit(change);
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    assertThat(client.run("TABLE top"))
        .isEqualTo(client.run("SELECT max(v) FROM t"))
        .isEqualTo(client.run("REFRESH MATERIALIZED VIEW top; TABLE top"));
  }

  @Test
  void soItDoesIfThatInputIsAView() {
    client.run("CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW fresh AS SELECT 2 AS n");
    beforeCommit("ALTER VIEW v RENAME TO old; ALTER VIEW fresh RENAME TO v");
    client.run("CREATE MATERIALIZED VIEW top AS TABLE v");
    assertThat(client.run("TABLE top")).isEqualTo("2");
  }

  @Test
  void aTableOfPgCatalogNeedsNoSchema() {
    makeT("");
    String query = " AS SELECT tablename FROM pg_tables WHERE schemaname = 'public'";
    client.run("CREATE VIEW v" + query + "; CREATE MATERIALIZED VIEW m" + query);
    assertThat(client.run("TABLE v")).isEqualTo("t");
    client.run(
        "CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM pg_tables WHERE tablename = ''t'''");
    assertThat(client.run("SELECT f()")).isEqualTo("1");
    assertThat(client.run("REFRESH MATERIALIZED VIEW m; TABLE m")).isEqualTo("t");
  }

  @Test
  void aViewIsMadeOfAnyKindOfInputWithoutAConflict() {
    client.run(
        "BEGIN; CREATE TABLE t (v varchar(5) NOT NULL, n numeric(9, 2)); INSERT INTO t VALUES ('a', 1); CREATE VIEW plain AS TABLE t");
    client.run("CREATE MATERIALIZED VIEW one AS TABLE plain; COMMIT");
    client.run("BEGIN; ALTER TABLE t RENAME TO u; INSERT INTO u TABLE u");
    client.run(
        "CREATE MATERIALIZED VIEW two AS SELECT count(*) FROM one, u WHERE EXISTS (TABLE system.tables); COMMIT");
    assertThat(client.run("TABLE two")).isEqualTo("2");
  }

  @Test
  void anUndroppedViewWhoseInputWasMadeAnewIsAPlainTable() {
    makeT("");
    client.run("CREATE MATERIALIZED VIEW top AS SELECT max(v) FROM t");
    client.run(
        "DROP TABLE t CASCADE; UNDROP TABLE top; UNDROP TABLE t; REFRESH MATERIALIZED VIEW top");
    client.run("DROP TABLE t CASCADE; CREATE TABLE t (v int); UNDROP TABLE top");
    assertThat(client.run("SELECT count(*) FROM pg_matviews")).isEqualTo("0");
    assertThat(client.run("UPDATE top SET max = max + 1; TABLE top")).isEqualTo("10");
  }

  @Test
  void aRefreshFromAnotherTimeZoneKeepsTheDeclaredBounds() {
    client.run(
        "SET TIME ZONE 'Asia/Tokyo'; CREATE MATERIALIZED VIEW days PARTITIONED BY RANGE (at) BOUNDS ('2024-01-02') AS SELECT timestamptz '2024-01-01' AS at");
    var declared = cluster.manifest("days").table().layout();
    client.run("SET TIME ZONE 'America/Lima'; REFRESH MATERIALIZED VIEW days");
    assertThat(cluster.manifest("days").table().layout()).isEqualTo(declared);
  }

  @Test
  void andTheDaysOfItsSubpartitions() {
    client.run(
        "SET TIME ZONE 'Asia/Tokyo'; CREATE MATERIALIZED VIEW days PARTITIONED BY HASH (at) SUBPARTITIONED BY (at::date) AS SELECT timestamptz '2024-01-01' AS at");
    var declared = cluster.manifest("days").table().layout();
    client.run("SET TIME ZONE 'America/Lima'; REFRESH MATERIALIZED VIEW days");
    assertThat(cluster.manifest("days").table().layout()).isEqualTo(declared);
  }
}
