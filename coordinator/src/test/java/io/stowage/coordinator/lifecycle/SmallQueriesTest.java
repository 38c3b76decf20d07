package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on small tables that were once slow or wrong. */
class SmallQueriesTest extends InMemoryClusterTestBase {
  @Test
  void aMergeKeepsANegativeZeroInARealKey() {
    client.run("CREATE TABLE r (k real, v int); INSERT INTO r VALUES ('-0', 1)");
    client.run(
        "MERGE INTO r USING (VALUES (0::real, 2)) s(k, v) ON r.k = s.k WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)");

    assertThat(client.run("SELECT k::text, v FROM r")).isEqualTo("-0|2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (SELECT 1 %s)",
        "NOT EXISTS (SELECT 1 %s AND l.v > c.v)",
        "(SELECT count(*) %s) = 1"
      })
  void tablesThatAreLinkedThroughTheOuterRowAreJoinedByKey(String condition) {
    makeT("");
    String query =
        "SELECT count(*) FROM t s WHERE "
            + condition.formatted("FROM t l, t c WHERE l.k = s.k AND c.k = s.k");

    assertThat(client.run("EXPLAIN " + query).lines().filter(line -> line.contains("Join")))
        .hasSize(2)
        .allMatch(join -> join.matches(".*\\[[^]]* = .*"));
    assertThat(client.run(query)).isEqualTo("1000");
  }

  @Test
  void aStageWhoseRowsCouldOnlyMeetAnEmptyInputIsNotRun() {
    client.run("CREATE TABLE t (k int); INSERT INTO t VALUES (1), (2), (3), (4), (5), (6), (7)");
    String query =
        """
        WITH w AS (SELECT a.k * 49 + b.k * 7 + c.k AS k FROM t a, t b, t c)
        SELECT count(*) FROM (SELECT n FROM generate_series(1, 1) n WHERE n > 1) e
        JOIN (SELECT DISTINCT a.k * b.k + c.k * d.k + f.k AS n FROM w a, w b, w c, w d, w f) x USING (n)
        """;

    assertThat(client.run("SET statement_timeout = '60s'; " + query)).isEqualTo("0");
  }
}
