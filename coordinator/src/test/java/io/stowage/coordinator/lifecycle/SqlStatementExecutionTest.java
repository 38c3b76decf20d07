package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.TablePartitioning;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SqlStatementExecutionTest extends InMemoryClusterTestBase {
  @Test
  void tablesAreCreatedFilledReplacedAndDropped() {
    assertThat(
            client.run("CREATE TABLE t (k BIGINT, v TEXT) PARTITIONED BY HASH (k) SORTED BY (k)"))
        .isEqualTo("CREATE TABLE");
    assertThat(client.run("INSERT INTO t VALUES (2, 'b'), (1, NULL)")).isEqualTo("INSERT 0 2");
    assertThat(client.run("SELECT * FROM t ORDER BY k")).isEqualTo("1|NULL\n2|b");
    assertThat(client.error("CREATE TABLE t (k BIGINT)")).startsWith("42P07");
    assertThat(client.run("CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS x; SELECT count(*) FROM t"))
        .isEqualTo("2");
    assertThat(client.run("CREATE OR REPLACE TABLE t AS SELECT k + 1 AS j FROM t WHERE k = 2"))
        .isEqualTo("SELECT 1");
    assertThat(client.run("TABLE t")).isEqualTo("3");
    assertThat(client.run("DROP TABLE t; DROP TABLE IF EXISTS t")).isEqualTo("DROP TABLE");
    assertThat(client.error("DROP TABLE t")).startsWith("42P01");
  }

  @Test
  void rowsThatHappenToBeSortedGoIntoAnUnsortedTable() {
    makeT("PARTITIONED BY HASH (k) SORTED BY (k)");
    client.run(
        "CREATE TABLE u (k BIGINT, v BIGINT) PARTITIONED BY HASH (k); INSERT INTO u SELECT * FROM t");
    assertThat(client.run("SELECT count(*) FROM u")).isEqualTo("1000");
    assertThat(cluster.manifest("u").table().layout().order()).isEmpty();
  }

  @Test
  void aJobsRowIsCompleteWhenItsStatementReturns() {
    makeT("PARTITIONED BY HASH (k)");
    assertThat(client.lastJob("state, target, output_rows, user_name, planner, engine, error"))
        .isEqualTo("done|t|1000|ann|aware|native|NULL");
    assertThat(
            client
                .run("SET planner = naive; SET job_key = 'q'; SELECT v FROM t GROUP BY v")
                .lines())
        .hasSize(10);
    assertThat(
            client.lastJob(
                "job_key, state, target, planner, scanned_rows, output_rows, result_bytes, exchanges, retries, shuffled_bytes = naive_bytes, shuffled_bytes > 0, inputs"))
        .isEqualTo(
            "q|done|NULL|naive|1000|10|50|1|0|t|t|t@"
                + cluster.manifest("t").table().dataVersion());
  }

  @Test
  void failuresToParseBindAndRunAreJobs() {
    for (String sql :
        List.of(
            "SELEKT 1",
            "SELECT * FROM nowhere",
            "CREATE TABLE t AS SELECT 1 / (i - 3) AS x FROM generate_series(1, 5) g(i)")) {
      String error = client.error(sql);
      assertThat(client.lastJob("sql_text, state, error_code || ' ' || error"))
          .isEqualTo(sql + "|failed|" + error);
    }
    assertThat(client.run("SELECT count(*) FROM system.tables")).isEqualTo("0");
  }

  @Test
  void onlyRowsChooseTheBoundsOfARangeTable() {
    client.run(
        "CREATE TABLE t PARTITIONED BY RANGE (k) PARTITIONS 4 AS SELECT i AS k FROM generate_series(1, 9) g(i) WHERE i * i = 2");
    assertThat(client.run("INSERT INTO t SELECT i FROM generate_series(1, 9) g(i) WHERE i * i = 2"))
        .isEqualTo("INSERT 0 0");
    client.run("INSERT INTO t SELECT i FROM generate_series(1, 1000) g(i)");
    assertThat(
            client.run(
                "SELECT count(*) FROM system.partitions WHERE row_count BETWEEN 200 AND 300"))
        .isEqualTo("4");
  }

  @Test
  void rangeTablesWhoseBoundsNestLieTogether() {
    makeT("PARTITIONED BY RANGE (k) BOUNDS (250, 500, 750)");
    client.run(
        "CREATE TABLE u PARTITIONED BY RANGE (k) BOUNDS (100, 250, 500, 600, 750) AS SELECT * FROM t");
    assertThat(
            client.run("SET broadcast = off; CREATE TABLE j AS SELECT t.k FROM t JOIN u USING (k)"))
        .isEqualTo("SELECT 1000");
    assertThat(client.lastJob("shuffled_bytes")).isEqualTo("0");
    client.run(
        "CREATE TABLE crowded PARTITIONED BY RANGE (k) BOUNDS (1, 2, 3, 4, 5, 6, 7, 8, 9, 250, 500, 750) AS SELECT * FROM t");
    assertThat(
            ((TablePartitioning.Partitioned)
                    cluster.manifest("crowded").table().layout().partitioning())
                .slices()
                .partitions())
        .isEqualTo(13);
  }

  @Test
  void aReplicatedTableIsEverywhereWhenItIsPublished() {
    makeT("REPLICATED");
    assertThat(cluster.manifest("t").files())
        .isNotEmpty()
        .allMatch(file -> file.holders().size() == 4);
  }

  @Test
  void thirdCopiesAreReportedAfterwards() {
    makeT("PARTITIONED BY HASH (k)");
    InMemoryTestCluster.eventually(
        () -> client.run("SELECT min_copies FROM system.tables WHERE name = 't'").equals("3"));
  }

  @Test
  void explainRunsNothingAndExplainAnalyzeMeasures() {
    assertThat(client.run("EXPLAIN " + MAKE_T.formatted(""))).contains("about 1,000 rows");
    assertThat(client.error("TABLE t")).startsWith("42P01");
    assertThat(client.run("EXPLAIN ANALYZE " + MAKE_T.formatted("")))
        .contains("1,000 rows", "Shuffled 0 bytes");
    assertThat(client.run("EXPLAIN ANALYZE SELECT * FROM t WHERE v = 1")).contains("100 rows");
  }

  @Test
  void parametersAreDescribedAndBound() {
    makeT("");
    String sql = "SELECT k FROM t WHERE k = $1";
    StatementDescription description =
        client.session().describe(client.session().parse(sql).getFirst(), List.of());
    assertThat(description.parameters())
        .containsExactly(description.result().orElseThrow().getFirst().type());
    assertThat(client.run(sql, new ParameterValue.Untyped(Optional.of("7")))).isEqualTo("7");
  }

  @Test
  void settingsAreCheckedAndKept() {
    assertThat(client.run("SET planner = 'BLIND'; SET extra_float_digits = 3; SHOW planner"))
        .isEqualTo("blind");
    assertThat(client.run("RESET ALL; SHOW planner")).isEqualTo("aware");
    assertThat(client.error("SET planner = clever")).startsWith("22023");
    assertThat(client.error("SET plannner = aware")).startsWith("42704");
    assertThat(client.error("SET engine = spark")).startsWith("22023");
  }

  @Test
  void rollbackIsAnErrorOnlyAfterAWrite() {
    assertThat(client.run("BEGIN; SELECT 1; ROLLBACK")).isEqualTo("ROLLBACK");
    assertThat(cluster.first().connect("bob").error("BEGIN; CREATE USER eve; ROLLBACK"))
        .contains("cannot undo");
    client.run(
        "BEGIN; SET job_key = 'k'; CREATE TABLE t (k BIGINT); ROLLBACK; CREATE TABLE t (k BIGINT)");
    assertThat(client.session().inTransaction()).isFalse();
    assertThat(client.run("BEGIN; DROP TABLE t; COMMIT; ROLLBACK")).isEqualTo("ROLLBACK");
  }

  @Test
  void aTrivialWriteTakesOneReadAndTwoLogEntries() {
    List<String> calls = Collections.synchronizedList(new ArrayList<>());
    makeT("");
    client.run("TABLE t");
    cluster.first().interceptor =
        (request, call) -> {
          calls.add(request.getClass().getSimpleName());
          return call.get();
        };
    client.run("CREATE TABLE u AS SELECT * FROM t");
    assertThat(List.copyOf(calls))
        .filteredOn(call -> !call.equals("AddReplicas"))
        .containsExactly("ReadTables", "Submit", "Commit");
  }
}
