package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.workload.RecurrenceStatistics;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * From jobs' measured exchanges to second layouts and advice. The test decides when maintenance
 * runs.
 */
class AutomaticLayoutsTest extends InMemoryClusterTestBase {
  private static final String ROWS =
      "SELECT i AS k, i * 7919 %% 100000 AS code, i %% 100 AS v, md5(i::text) AS note FROM generate_series(%d, %d) g(i)";

  /** Repartitions 2.6 MB, and building its layout costs 9.4 MB. */
  private static final String BY_CODE =
      "SELECT sum(v) FROM (SELECT v, row_number() OVER (PARTITION BY code ORDER BY k) AS n FROM t) r WHERE n = 2";

  private static final String BY_K =
      "SELECT max(n) FROM (SELECT row_number() OVER (PARTITION BY k ORDER BY v) AS n FROM t) r";

  private static final String LAYOUTS =
      "SELECT name, columns, automatic, rows_behind, reads FROM system.layouts";

  @BeforeEach
  void load() {
    client.run(
        "CREATE TABLE t PARTITIONED BY HASH (k) SORTED BY (k) AS " + ROWS.formatted(1, 200_000));
  }

  @Test
  void aLayoutIsBuiltReadRefreshedAndDropped() {
    String answer = client.run(BY_CODE);
    long moved = lastShuffledBytes();
    elsewhere().run((BY_CODE + ";").repeat(2));
    maintainLayouts();
    assertThat(client.run(LAYOUTS)).isEmpty();

    client.run(BY_CODE);
    maintainLayouts();
    assertThat(client.run(BY_CODE)).isEqualTo(answer);
    assertThat(lastShuffledBytes()).isLessThan(1000);
    assertThat(elsewhere().run(LAYOUTS)).isEqualTo("auto_code|k, code, v|t|0|1");
    assertThat(Long.parseLong(client.run("SELECT saved_bytes FROM system.layouts")))
        .isBetween(moved * 9 / 10, moved * 11 / 10);

    client.run("INSERT INTO t " + ROWS.formatted(200_001, 260_000));
    client.run(BY_CODE);
    maintainLayouts();
    assertThat(client.run(LAYOUTS)).endsWith("|60000|2");
    client.run((BY_CODE + ";").repeat(7));
    maintainLayouts();
    assertThat(client.run(LAYOUTS)).endsWith("|0|9");

    int many = (int) RecurrenceStatistics.SHORTEST_IDLE_JOBS + 1;
    client.run("CREATE TABLE small AS SELECT 1 AS k;" + "SELECT 1;".repeat(many));
    maintainLayouts();
    assertThat(client.run(LAYOUTS)).as("trivial jobs are no change of workload").isNotEmpty();

    client.run("INSERT INTO small SELECT k FROM small WHERE k = 0;".repeat(many));
    maintainLayouts();
    assertThat(client.run(LAYOUTS)).isEmpty();
  }

  @Test
  void anOrderByGetsARangeLayout() {
    String export =
        "CREATE OR REPLACE TABLE export AS SELECT v, code, k, k + 1 AS next FROM t ORDER BY v, code DESC, k;";
    client.run(export.repeat(4));
    String answer = client.run("TABLE export");
    maintainLayouts();

    client.run(export);
    assertThat(client.lastJob("shuffled_bytes, sorted_rows")).isEqualTo("0|0");
    assertThat(client.run("TABLE export")).isEqualTo(answer);
  }

  @Test
  void jobsThatWouldNotReadALayoutAreNoEvidenceForOne() {
    for (String setting : List.of("planner = naive", "planner = blind", "second_layouts = off")) {
      cluster.connect().run("SET " + setting + ";" + (BY_CODE + ";").repeat(4));
    }
    maintainLayouts();

    assertThat(client.run(LAYOUTS)).isEmpty();
  }

  @Test
  void theAdvisorPredictsTheSavingOfAStatementThatCanBeRun() {
    client.run(BY_K + ";" + (BY_CODE + ";").repeat(12));
    long moved = lastShuffledBytes();

    String advice = "SELECT statement FROM system.advice ORDER BY rank";
    assertThat(client.run(advice))
        .isEqualTo(
            "ALTER TABLE \"t\" ADD LAYOUT by_code (\"k\", \"code\", \"v\") PARTITIONED BY HASH (\"code\") SORTED BY (\"code\", \"k\")");
    assertThat(Long.parseLong(client.run("SELECT saved_bytes FROM system.advice")))
        .isBetween(12 * moved * 9 / 10, 12 * moved);
    cluster.first().connect("bob").run("CREATE USER eve");
    assertThat(cluster.first().connect("eve").run(advice)).as("eve may not read t").isEmpty();

    client.run(client.run(advice));
    assertThat(client.run(advice)).isEmpty();
  }

  @Test
  void theAdvisorChangesATablesOwnLayoutOnlyIfThatHurtsNoJob() {
    client.run(
        "DROP TABLE t; CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k, code, v FROM ("
            + ROWS.formatted(1, 200_000)
            + ") r");
    client.run((BY_CODE + ";").repeat(8));
    String advice = "SELECT statement FROM system.advice";
    assertThat(client.run(advice))
        .startsWith("ALTER TABLE \"t\" SET PARTITIONED BY HASH (\"code\")");

    client.run(
        "CREATE TABLE gone PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 200000) g(i)");
    client.run("SELECT sum(v) FROM t JOIN gone USING (k); DROP TABLE gone");
    assertThat(client.run(advice))
        .as("the join cannot be planned again")
        .contains("ADD LAYOUT")
        .doesNotContain("SET");
  }

  @Test
  void theAdvisorLetsATableKeepItsOrder() {
    client.run(
        "CREATE TABLE ranking AS SELECT i AS id, md5(i::text) AS code FROM generate_series(1, 200000) i ORDER BY id DESC");
    client.run(
        "SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY code ORDER BY id) AS n FROM ranking) r WHERE n > 1;"
            .repeat(12));

    assertThat(client.run("SELECT statement FROM system.advice"))
        .contains("ADD LAYOUT")
        .doesNotContain("SET");
    client.run(client.run("SELECT statement FROM system.advice"));
    assertThat(client.run("SELECT id FROM ranking LIMIT 3")).isEqualTo("200000\n199999\n199998");
  }

  @Test
  void theAdvisorFollowsTheSearchPathAndViews() {
    client.run(
        "CREATE SCHEMA sales; ALTER TABLE t RENAME TO stored; SET search_path = sales; CREATE VIEW t AS TABLE public.stored");
    client.run((BY_CODE + ";").repeat(12));

    assertThat(client.run("SELECT statement FROM system.advice")).contains("\"stored\"");
  }

  @Test
  void theAdvisorLeavesAloneATableThatIsReplacedBeforeEachRead() {
    client.run(
        ("CREATE OR REPLACE TABLE t PARTITIONED BY HASH (k) AS SELECT k, code, v FROM t;"
                + BY_CODE
                + ";")
            .repeat(5));

    assertThat(client.run("SELECT statement FROM system.advice")).isEmpty();
  }

  private long lastShuffledBytes() {
    return Long.parseLong(client.lastJob("shuffled_bytes"));
  }
}
