package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The smallest form of a statement of the fuzzer's, whose transformed plan gives way. */
class PlainPlanTakeoverTest {
  private static final List<String> TABLES =
      List.of(
          "CREATE TABLE t1 (k INTEGER, a INTEGER, x BIGINT, u UUID) PARTITIONED BY HASH (k) SORTED BY (k)",
          "INSERT INTO t1 VALUES (NULL, 0, NULL, md5('b')::uuid), (NULL, 0, NULL, md5('b')::uuid), (NULL, 0, 0, md5('a')::uuid), (0, NULL, 1, NULL), (4, 4, NULL, md5('c')::uuid), (4, 0, 2, md5('a')::uuid)",
          "CREATE TABLE t2 (k INTEGER NOT NULL, a INTEGER, b INTEGER, j JSONB) REPLICATED SORTED BY (b DESC NULLS LAST, a)",
          "INSERT INTO t2 VALUES (0, 1, 2, '{\"a\":[1]}'::jsonb)",
          "INSERT INTO t2 VALUES (1, 1, 3, NULL), (2, 3, NULL, NULL), (3, 4, 3, '9'::jsonb), (4, 4, 1, '[1]'::jsonb)",
          "CREATE TABLE t3 PARTITIONED BY HASH (a) SUBPARTITIONED BY (y % 3) SORTED BY (a, y) AS SELECT DISTINCT ON (k) CAST(k AS INTEGER) AS k, CAST(a AS INTEGER) AS a, CAST(b AS INTEGER) AS b, CAST(y AS INTEGER) AS y FROM (VALUES (0, 1, NULL, 1), (1, 1, NULL, 0), (2, 1, 0, NULL), (3, 4, NULL, 0), (4, 3, 3, 1), (5, 3, 3, NULL), (6, NULL, 3, 3)) v(k, a, b, y)",
          "CREATE TABLE t4 PARTITIONED BY HASH (a) SORTED BY (a) AS SELECT DISTINCT ON (k) CAST(k AS INTEGER) AS k, CAST(a AS INTEGER) AS a, CAST(x AS INTEGER) AS x, CAST(d AS BOOLEAN) AS d FROM (VALUES (0, 4, NULL, true), (1, NULL, 0, NULL), (2, 4, NULL, NULL), (3, 4, 3, false), (4, 0, 0, false)) v(k, a, x, d)");

  private static final String QUERY =
      "SELECT m.* FROM t3 m JOIN (t1 m1(b, b1, k, y) NATURAL JOIN t4 n JOIN t2 m2 ON (m1.k NOT IN (SELECT DISTINCT ON (m.b) CASE m.k WHEN k THEN a ELSE a END AS y FROM t2 m WHERE m.j IS DISTINCT FROM m2.j AND ((SELECT min(CASE WHEN t1.x IS NOT NULL THEN '2' END) FILTER (WHERE CASE WHEN n.k IS NOT NULL THEN (TIME '06:30' <= TIME '00:00') END) AS d FROM t1 LEFT JOIN t3 n ON x = b AND ((SELECT CAST(count(*) AS integer) AS b FROM t3 q JOIN (t2 LEFT JOIN t4 u ON t2.k = u.k AND (((SELECT count(*) AS s FROM t1 m JOIN t4 r ON m.k = r.k AND (m.k = r.a) LEFT JOIN t2 ON m.k = t2.k LEFT JOIN t3 u ON m.a = u.b WHERE t2.j = m2.j AND ((coalesce(u.k, 3) > t2.a) OR (m.u >= m.u))), t2.a, u.a) NOT IN (SELECT DISTINCT ON (m2.j, m.a) (m1.b - n.k) AS k, m.a, b FROM t3 m WHERE (CAST(NULL AS char(3)) IS NULL) ORDER BY m2.j, m.a, x NULLS FIRST, k, 2 DESC, 3 DESC NULLS LAST)) AND (EXISTS (SELECT coalesce(CAST(NULL AS uuid), m1.y) AS d FROM generate_series(1, 0) m(k) WHERE (k IS NULL) ORDER BY 1))) ON q.a = t2.a WHERE t2.j = m2.j AND d) IS NOT NULL) AND ((SELECT t11.k FROM t1 LEFT JOIN t3 t11 ON t1.k = b WHERE t11.k = m.k AND (coalesce(y, 3) IS DISTINCT FROM 3) ORDER BY k NULLS FIRST LIMIT 1 OFFSET 1) IN (SELECT coalesce(t1.a, 1.0) AS x FROM t2 t1 WHERE t1.a >= m2.a)) WHERE n.y <> m1.b) <> 'B') ORDER BY m.b, y DESC))) ON m.b = m2.a AND ((n.x > 2::float8) OR (m.k > 0)) AND (b1 = m.b)";

  @Test
  void aJoinThatIsSortedByADroppedColumnIsNotRunByItself() {
    try (var cluster = new InProcessCluster(4)) {
      TABLES.forEach(
          sql -> assertThat(cluster.run(sql).answer()).isInstanceOf(QueryAnswer.Rows.class));

      InProcessCluster.StatementResult result = cluster.run(QUERY);

      assertThat(result.fallback()).isEmpty();
      assertThat(result.answer()).isEqualTo(new QueryAnswer.Rows(List.of()));
    }
  }
}
