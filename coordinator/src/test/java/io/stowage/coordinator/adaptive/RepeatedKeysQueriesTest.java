package io.stowage.coordinator.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches for rare duplicates, whose exchanges send fingerprints first. */
class RepeatedKeysQueriesTest {
  private static PlanRunnerFixture fixture;

  /**
   * The first rows repeat on one worker, and so travel as states. Others repeat far apart, with
   * other bytes.
   */
  @BeforeAll
  static void load(@TempDir Path folder) throws InterruptedException {
    fixture = new PlanRunnerFixture(folder, 3, 1);
    fixture.run(
        """
        CREATE TABLE t UNPARTITIONED PARTITIONS 3 AS
        SELECT nullif(k, -7) AS whole, md5(i::text) AS payload,
               CASE WHEN i > 60000 THEN k * 1.0 ELSE k * 1.00 END AS exact,
               CASE WHEN i = 60001 THEN -0.0::float8 ELSE (k - 10001)::float8 END AS floating
        FROM (SELECT i, CASE WHEN i <= 0 THEN i / 3010 - 1 WHEN i > 60000 THEN i - 50000 ELSE i END AS k
              FROM generate_series(-120399, 60200) g(i)) keyed
        """);
  }

  @AfterAll
  static void close() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"whole", "exact", "floating"})
  void everyRepeatedKeyIsFound(String key) throws InterruptedException {
    String query = "SELECT count(*), min(payload) FROM t GROUP BY " + key + " HAVING ";

    assertThat(fixture.run(query + "count(*) > 1").rows())
        .hasSize(240)
        .containsExactlyInAnyOrderElementsOf(fixture.run(query + "abs(count(*)) > 1").rows());
  }
}
