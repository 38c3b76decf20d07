package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement of the fuzzer's, on tables that give its shared subplan trillions of rows. */
class NeedlessWorkTest {
  private static final List<String> TABLES =
      List.of(
          "CREATE TABLE t1 PARTITIONED BY HASH (a, b) PARTITIONS 6 SORTED BY (a, b, k) AS SELECT 0 AS k, 0 AS a, 3 AS b FROM generate_series(1, 6)",
          "CREATE TABLE t2 (k INTEGER NOT NULL, a INTEGER, x BIGINT, c numeric) PARTITIONED BY HASH (x, a) SORTED BY (c NULLS FIRST)",
          "INSERT INTO t2 VALUES (3, 0, 1, NULL), (3, 1, 4, 0.5), (0, 1, 3, 2), (0, 0, 3, 2.25), (0, NULL, 0, 3), (0, NULL, 0, 3)",
          "CREATE TABLE t3 (k INTEGER NOT NULL, a INTEGER, b SMALLINT) PARTITIONED BY HASH (b) SUBPARTITIONED BY (least(k, 5)) SORTED BY (k DESC, b)",
          "INSERT INTO t3 VALUES (4, 2, NULL), (3, NULL, NULL), (1, 2, NULL), (1, 3, NULL), (0, 3, NULL)",
          "CREATE TABLE t4 (k INTEGER NOT NULL, a INTEGER, b INTEGER, y INTEGER) PARTITIONED BY HASH (a, y) PARTITIONS 2 SORTED BY (a DESC NULLS LAST, y DESC, b NULLS FIRST)",
          "INSERT INTO t4 VALUES (4, 1, 4, 3), (4, 1, 4, 3), (0, 3, 1, 2)");

  private static final String MERGE =
      "WITH w AS (WITH t1(a, x, b) AS (WITH w AS (WITH w(s, c, c1, d) AS (SELECT u.* FROM t1 m JOIN t2 u ON m.b = u.k ORDER BY m.k DESC NULLS LAST) SELECT t4.b FROM w m JOIN (w t1 JOIN t4 ON t1.s = a) ON (t1.d = 0.50), w), t1 AS MATERIALIZED (SELECT p.b FROM w JOIN t4 t1 ON ((t1.b IS NULL OR t1.b > 4) OR (t1.y IS NULL OR t1.y <> 2)), generate_series(1, 3) p(b)) SELECT t1.b, least(2.250, t1.b) AS y, x FROM w JOIN t1 ON w.b = t1.b, t1 n(x) CROSS JOIN t1 t11) SELECT u.x, u.b FROM t1 JOIN t1 u ON t1.b = u.b) MERGE INTO t3 target USING t2 JOIN (generate_series(1, 3) u(c) JOIN w n ON u.c = n.b AND (n.b >= c) AND (NOT ((c >= 4) IS NOT FALSE))) USING (c, x) ON target.b = t2.c AND (x IS NULL OR x >= 0.5) WHEN MATCHED AND ((target.b, t2.a) < (t2.a, target.k)) THEN UPDATE SET k = CASE WHEN (target.b IS NOT DISTINCT FROM u.c) THEN u.c WHEN (3 IS NOT DISTINCT FROM 0) THEN t2.k END";

  /** The transformed plan gives way to the plain one, which must also see the NULLs. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aMergeWhoseTargetHasOnlyNullKeysDoesNotComputeItsSource(int workers) {
    try (var cluster = new InProcessCluster(workers)) {
      TABLES.forEach(
          sql -> assertThat(cluster.run(sql).answer()).isInstanceOf(QueryAnswer.Rows.class));

      assertThat(cluster.run(MERGE).answer()).isEqualTo(new QueryAnswer.Rows(List.of("MERGE 0")));
    }
  }
}
