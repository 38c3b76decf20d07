package io.stowage.acceptance.rowchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.catalog.job.JobMetrics;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowChangeStatementsTest {
  private static final InProcessCluster CLUSTER = new InProcessCluster(4);

  @AfterAll
  static void stop() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITIONED BY HASH (id) SORTED BY (id)",
        "PARTITIONED BY HASH (n) PARTITIONS 7 SORTED BY (note DESC)",
        "PARTITIONED BY RANGE (id) PARTITIONS 3 SORTED BY (id)",
        "UNPARTITIONED PARTITIONS 3",
        "UNPARTITIONED PARTITIONS 1 SORTED BY (n)",
        "REPLICATED"
      })
  void everyLayoutTakesEveryStatement(String layout) {
    run(
        "CREATE OR REPLACE TABLE t (id INTEGER NOT NULL, n BIGINT, note TEXT DEFAULT 'new') "
            + layout);
    run("INSERT INTO t SELECT i, i * 10, 'old' FROM generate_series(1, 8) g(i)");
    run(
        "CREATE OR REPLACE TABLE s AS SELECT * FROM (VALUES (2, 0), (3, 5), (3, 5), (20, 1)) v(id, n)");

    assertThat(run("DELETE FROM t WHERE id = 8")).containsExactly("DELETE 1");
    assertThat(run("DELETE FROM t WHERE id = 8")).containsExactly("DELETE 0");
    assertThat(run("UPDATE t SET id = id + 100, n = -n WHERE id > 5")).containsExactly("UPDATE 2");
    assertThat(run("UPDATE t x SET (n, note) = (x.n + s.n, DEFAULT) FROM s WHERE s.id = x.id"))
        .containsExactly("UPDATE 2");
    assertThat(
            run(
                """
            WITH d AS (SELECT DISTINCT * FROM s) MERGE INTO t USING d ON t.id = d.id
            WHEN MATCHED AND d.n = 0 THEN DELETE
            WHEN MATCHED THEN UPDATE SET n = t.n + d.n
            WHEN NOT MATCHED THEN INSERT (id, n) VALUES (id, n)
            """))
        .containsExactly("MERGE 3");
    assertThat(run("DELETE FROM t USING s WHERE t.id = s.id + 1")).containsExactly("DELETE 2");
    List<String> left =
        List.of("1|10|'old'", "5|50|'old'", "20|1|'new'", "106|-60|'old'", "107|-70|'old'");
    assertThat(run("SELECT * FROM t ORDER BY id")).isEqualTo(left);
    assertThat(run("SELECT count(*) FROM t")).containsExactly("5");
    assertThat(run("SELECT row_count FROM system.tables WHERE name = 't'")).containsExactly("5");

    run("ALTER TABLE t COMPACT");
    assertThat(run("SELECT * FROM t ORDER BY id")).isEqualTo(left);
    assertThat(run("TRUNCATE t")).containsExactly("TRUNCATE TABLE");
    assertThat(run("SELECT * FROM t")).isEmpty();
  }

  @Test
  void anUpdateFromRepeatedKeysTakesAllValuesFromOneMatchAndMakesNoOtherPairs() {
    run(
        "CREATE OR REPLACE TABLE t AS SELECT i AS id, nullif(i % 5, 0) AS region, 0 AS a, 0 AS b FROM generate_series(1, 5000) g(i)");
    run(
        "CREATE OR REPLACE TABLE s AS SELECT nullif(i % 3, 0) AS region, i AS a, -i AS b FROM generate_series(1, 3000) g(i)");

    assertThat(run("UPDATE t SET a = s.a, b = s.b FROM s WHERE s.region = t.region"))
        .containsExactly("UPDATE 2000");
    assertThat(run("SELECT count(*) FROM t WHERE a % 3 = region AND b = -a"))
        .containsExactly("2000");
    assertThat(run("EXPLAIN ANALYZE UPDATE t SET a = s.a FROM s WHERE s.region = t.region"))
        .filteredOn(line -> line.contains("Join ["))
        .singleElement()
        .asString()
        .contains(" 2,000 rows");
  }

  @Test
  void aStatementThatFailsChangesNothing() {
    run("CREATE OR REPLACE TABLE t (id INTEGER NOT NULL, n INTEGER) PARTITIONED BY HASH (id)");
    run("INSERT INTO t VALUES (1, 1), (2, 0)");
    String twice =
        "MERGE INTO t USING (VALUES (1), (1), (3)) s(id) ON t.id = s.id WHEN MATCHED THEN ";

    assertThat(errorOf(twice + "DELETE")).isEqualTo("21000");
    assertThat(errorOf(twice + "UPDATE SET n = 7 WHEN NOT MATCHED THEN INSERT VALUES (s.id)"))
        .isEqualTo("21000");
    assertThat(run(twice + "DO NOTHING")).containsExactly("MERGE 0");
    assertThat(errorOf(twice + "DELETE WHEN MATCHED THEN DO NOTHING")).isEqualTo("42601");
    assertThat(errorOf(twice + "DELETE WHEN NOT MATCHED THEN INSERT VALUES (t.id)"))
        .isEqualTo("42P01");
    assertThat(errorOf("UPDATE t SET id = NULL WHERE n = 0")).isEqualTo("23502");
    assertThat(errorOf("UPDATE t SET n = 1 / n")).isEqualTo("22012");
    assertThat(errorOf("UPDATE t SET n = 1, n = 2")).isEqualTo("42601");
    assertThat(errorOf("UPDATE t SET m = 1")).isEqualTo("42703");
    assertThat(errorOf("UPDATE t SET n = sum(n)")).isEqualTo("42803");
    assertThat(errorOf("DELETE FROM t RETURNING *")).isEqualTo("0A000");
    assertThat(run("SELECT * FROM t ORDER BY id")).containsExactly("1|1", "2|0");
  }

  @Test
  void aDeletedRowRaisesNoError() {
    run(
        "CREATE OR REPLACE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT i AS n, CASE WHEN i = 0 THEN 'x' ELSE '1' END AS digits FROM generate_series(0, 99) g(i)");
    run("DELETE FROM t WHERE n = 0");

    assertThat(run("SELECT sum(digits::int) FROM t WHERE digits::int = 1 AND 100 / n > 0"))
        .containsExactly("99");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITIONED BY HASH (id) SORTED BY (id)",
        "PARTITIONED BY HASH (other)",
        "UNPARTITIONED PARTITIONS 1"
      })
  void aSmallMergeMovesAndWritesLittle(String layout) {
    run(
        "CREATE OR REPLACE TABLE t "
            + layout
            + " AS SELECT i AS id, i * 7919 % 100003 AS other, md5(i::text) AS note FROM generate_series(1::bigint, 600000) g(i)");
    long written = CLUSTER.lastJob().counters().replicaBytes();
    run(
        "CREATE OR REPLACE TABLE s AS SELECT i * 1100 AS id, md5(i::text) AS note FROM generate_series(1::bigint, 600) g(i)");
    String merge =
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET note = s.note WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, s.note)";

    assertThat(run(merge)).containsExactly("MERGE 600");

    JobMetrics job = CLUSTER.lastJob();
    String plan = String.join("\n", run("EXPLAIN " + merge));
    assertThat(job.counters().replicaBytes()).isPositive().isLessThan(written / 50);
    assertThat(job.counters().shuffledBytes())
        .as(plan)
        .isLessThan(600 * 400)
        .isLessThanOrEqualTo(job.naiveBytes());
    assertThat(run("SELECT count(*), count(*) FILTER (WHERE note <> md5(id::text)) FROM t"))
        .containsExactly("600055|600");
  }

  @Test
  void aDayIsDeletedWithoutBeingRead() {
    run(
        "CREATE OR REPLACE TABLE t PARTITIONED BY HASH (id) SUBPARTITIONED BY (day) AS SELECT i AS id, i % 5 AS day FROM generate_series(1, 1000) g(i)");
    assertThat(run("UPDATE t SET day = 1 WHERE id <= 5")).containsExactly("UPDATE 5");

    assertThat(run("DELETE FROM t WHERE day < 2")).containsExactly("DELETE 403");
    assertThat(CLUSTER.lastJob().counters().scannedRows()).isZero();
    assertThat(run("DELETE FROM t WHERE day = 2 OR id = 9")).containsExactly("DELETE 200");
    assertThat(run("SELECT day, count(*) FROM t GROUP BY 1 ORDER BY 1"))
        .containsExactly("3|199", "4|198");
    assertThat(run("DELETE FROM t")).containsExactly("DELETE 397");
    assertThat(CLUSTER.lastJob().counters().scannedRows()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
  DELETE FROM t WHERE n = 3; true
  UPDATE t SET n = 0; true
  UPDATE t SET id = 1 WHERE id = 2; false
  ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = s.id, n = 0 WHEN NOT MATCHED AND s.id < 30 THEN INSERT VALUES (s.id); true
  ON t.id = s.id WHEN NOT MATCHED AND s.id = 30 THEN INSERT VALUES (s.id); false
  ON t.id = s.id WHEN NOT MATCHED AND s.id IS NULL THEN INSERT VALUES (s.id); false
  ON t.id = s.id WHEN NOT MATCHED AND s.id = 20 THEN INSERT VALUES (1); false
  ON t.id = s.id AND t.n > 5 WHEN NOT MATCHED AND s.id = 2 THEN INSERT VALUES (s.id); false
  """)
  void aUniqueKeyIsKeptWhereItStillHolds(String change, boolean kept) {
    run(
        "CREATE OR REPLACE TABLE t PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT nullif(i, 9) AS id, i AS n FROM generate_series(1, 9) g(i)");

    run(
        change.startsWith("ON")
            ? "MERGE INTO t USING (VALUES (2), (20), (30), (30), (NULL)) s(id) " + change
            : change);

    assertThat(CLUSTER.table("t").uniqueKeys()).isEqualTo(kept ? List.of(List.of(0)) : List.of());
  }

  private static List<String> run(String sql) {
    InProcessCluster.StatementResult result = CLUSTER.run(sql);
    assertThat(result.answer()).as(sql).isInstanceOf(QueryAnswer.Rows.class);
    assertThat(result.fallback()).as(sql).isEmpty();
    return ((QueryAnswer.Rows) result.answer()).rows();
  }

  private static String errorOf(String sql) {
    QueryAnswer answer = CLUSTER.run(sql).answer();
    return answer instanceof QueryAnswer.Failure failure ? failure.code() : answer.toString();
  }
}
