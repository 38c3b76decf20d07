package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecursiveQueryTest extends InMemoryClusterTestBase {
  private static final String WALK =
      """
      WITH RECURSIVE walk AS (
        SELECT trip, stop FROM legs WHERE stop = 0
        %s SELECT l.trip, l.stop FROM walk w JOIN legs l ON l.trip = w.trip AND l.stop = w.stop + 1)
      SELECT trip, count(*) AS stops FROM walk GROUP BY trip
      """;

  @BeforeEach
  void createLegs() {
    client.run(
        "CREATE TABLE legs PARTITIONED BY HASH (trip) AS SELECT i / 5 AS trip, i % 5 AS stop FROM generate_series(0, 49999) i");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNION ALL", "UNION"})
  void roundsThatKeepTheirKeyMoveNothing(String union) {
    client.run("CREATE TABLE walked AS " + WALK.formatted(union));

    assertThat(client.run("SELECT count(*), min(stops), max(stops) FROM walked"))
        .isEqualTo("10000|5|5");
    assertThat(
            client.run(
                "SELECT shuffled_bytes, naive_bytes > 0 FROM system.jobs WHERE sql_text LIKE 'CREATE TABLE walked%'"))
        .isEqualTo("0|t");
  }

  @Test
  void explainShowsBothTerms() {
    assertThat(client.run("EXPLAIN ANALYZE " + WALK.formatted("UNION")))
        .contains("Recursive [", "so far", "first $");
  }

  @Test
  void aRecursionWithoutEndIsStopped() {
    assertThat(
            client.error(
                "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n FROM t) SELECT count(*) FROM t"))
        .startsWith("54000")
        .contains("10,000 rounds");
  }
}
