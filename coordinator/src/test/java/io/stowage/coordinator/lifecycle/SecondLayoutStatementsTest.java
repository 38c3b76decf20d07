package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.TablePart;
import java.util.List;
import org.junit.jupiter.api.Test;

class SecondLayoutStatementsTest extends InMemoryClusterTestBase {
  private static final String ADD =
      "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v) SORTED BY (v)";
  private static final String REFRESH = "ALTER TABLE t REFRESH LAYOUT by_v";
  private static final String INSERT =
      "INSERT INTO t SELECT i, i % 10 FROM generate_series(1001, 1100) g(i)";

  @Test
  void aLayoutIsBuiltAtTwoReplicasAndListed() {
    makeT("PARTITIONED BY HASH (k)");
    assertThat(
            client.run(
                "ALTER TABLE t ADD LAYOUT by_v (k) PARTITIONED BY HASH (v) SORTED BY (k DESC)"))
        .isEqualTo("ALTER TABLE");
    assertThat(client.lastJob("shuffled_bytes > 0, shuffled_bytes <= naive_bytes"))
        .isEqualTo("t|t");
    assertThat(
            client.run(
                "SELECT table_name, name, layout, columns, automatic, bytes > 0, rows_behind, row_count FROM system.layouts"))
        .isEqualTo(
            "t|by_v|PARTITIONED BY HASH (v) PARTITIONS 4 SORTED BY (k DESC)|k, v|f|t|0|1000");
    assertThat(cluster.manifest("t").part(new TablePart.InLayout("by_v")).files())
        .allSatisfy(file -> assertThat(file.holders()).hasSize(2));
    client.run("ALTER TABLE t DROP LAYOUT by_v; ALTER TABLE t DROP LAYOUT IF EXISTS by_v");
    assertThat(state()).isEmpty();
  }

  @Test
  void aRefreshReadsOnlyTheNewerRows() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(ADD + "; " + INSERT);
    assertThat(state()).isEqualTo("1000|100");
    client.run(REFRESH);
    assertThat(client.lastJob("scanned_rows, output_rows")).isEqualTo("100|100");
    assertThat(state()).isEqualTo("1100|0");
  }

  @Test
  void rowsInsertedDuringABuildOrARefreshAreLeftBehind() {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(INSERT));
    client.run(ADD);
    assertThat(state()).isEqualTo("1000|100");
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(INSERT + "; " + INSERT));
    client.run(REFRESH);
    assertThat(state()).isEqualTo("1100|200");
    assertThat(client.run("SELECT sum(retries) FROM system.jobs")).isEqualTo("0");
  }

  @Test
  void aBuildThatLosesToAReplaceOrADropStartsAgain() {
    makeT("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("CREATE OR REPLACE TABLE t AS SELECT v, k FROM t WHERE k <= 500"));
    client.run(ADD);
    assertThat(state()).isEqualTo("500|0");
    client.run(INSERT);
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run("DROP TABLE t"));
    assertThat(client.error(REFRESH)).startsWith("42P01");
  }

  @Test
  void aRewriteKeepsAFreshLayoutAndEmptiesOneThatLags() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(
        ADD + "; ALTER TABLE t SPLIT PARTITION 0; ALTER TABLE t SET PARTITIONED BY RANGE (k)");
    assertThat(state()).isEqualTo("1000|0");
    client.run(INSERT + "; ALTER TABLE t SET PARTITIONED BY HASH (k)");
    assertThat(state()).isEqualTo("0|1100");
    client.run(REFRESH);
    assertThat(state()).isEqualTo("1100|0");
  }

  @Test
  void aRangeLayoutOfAnEmptyTableGetsItsBoundsFromTheFirstRefresh() {
    client.run(
        "CREATE TABLE t (k BIGINT, v BIGINT); ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY RANGE (v)");
    client.run(String.join("; ", INSERT, REFRESH, INSERT, REFRESH));
    assertThat(state()).isEqualTo("200|0");
    assertThat(client.run("SELECT layout FROM system.layouts")).contains("BOUNDS");
  }

  @Test
  void aKeyThatBecomesHotIsOmittedByTheNextRefresh() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(
        ADD + "; INSERT INTO t SELECT i, NULL FROM generate_series(1, 3000) g(i); " + REFRESH);
    assertThat(client.run("SELECT row_count, rows_behind, omitted_keys FROM system.layouts"))
        .isEqualTo("1000|0|1");
  }

  /**
   * A table's statistics do not show a key with so few rows, but it would fill six slices of 300.
   */
  @Test
  void aKeyWithTwoPercentOfTheRowsIsOmittedFromALayoutOfManySlices() {
    client.run(
        "CREATE TABLE t AS SELECT i AS k, CASE WHEN i % 50 = 0 THEN -1 ELSE i END AS v, 0 AS w FROM generate_series(1, 100000) g(i)");
    for (String keys : List.of("v", "v, w")) {
      client.run(
          "ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY RANGE (%s) PARTITIONS 300".formatted(keys));
      assertThat(client.run("SELECT row_count, omitted_keys FROM system.layouts"))
          .isEqualTo("98000|1");
      client.run("ALTER TABLE t DROP LAYOUT by_v");
    }
  }

  @Test
  void onlyTheOwnerChangesLayoutsAndOnlyTheTablesUsersSeeThem() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(ADD);
    cluster.first().connect("bob").run("CREATE USER eve");
    SessionTestClient eve = cluster.first().connect("eve");
    assertThat(eve.run("SELECT name FROM system.layouts")).isEmpty();
    client.run("GRANT SELECT ON t TO eve");
    assertThat(eve.run("SELECT name FROM system.layouts")).isEqualTo("by_v");
    for (String statement : List.of(ADD, REFRESH, "ALTER TABLE t DROP LAYOUT by_v")) {
      assertThat(eve.error(statement)).startsWith("42501");
    }
  }

  @Test
  void mistakesAreExplained() {
    makeT("PARTITIONED BY HASH (k)");
    assertThat(client.error(REFRESH)).isEqualTo("42704 table \"t\" has no layout \"by_v\"");
    assertThat(client.error(ADD + "; " + ADD)).startsWith("42710");
    assertThat(client.error("ALTER TABLE t ADD LAYOUT r REPLICATED")).startsWith("0A000");
    assertThat(client.error("ALTER TABLE t ADD LAYOUT r (x) SORTED BY (k)")).startsWith("42703");
    assertThat(client.error("ALTER TABLE t ADD LAYOUT r (k)")).startsWith("42601");
  }

  /** The rows that the layout holds, and the rows that it lags behind. */
  private String state() {
    return client.run("SELECT row_count, rows_behind FROM system.layouts");
  }
}
