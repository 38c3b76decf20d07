package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.workload.RecurrenceStatistics;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A second layout appears unasked, is read, survives a restart, and goes when it is no longer read.
 */
final class AutomaticLayoutsClusterTest {
  private static final String BY_CODE =
      "SELECT sum(v) FROM (SELECT v, row_number() OVER (PARTITION BY code ORDER BY k) AS n FROM t) r WHERE n = 2";
  private static final String LAYOUTS = "SELECT name, automatic, reads FROM system.layouts";

  @Test
  void theSystemBuildsAndDropsALayoutByItself() throws Exception {
    try (var cluster = new MultiProcessTestCluster("--catalogs", "1", "--layout-budget", "0")) {
      cluster.execute(
          "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT i AS k, i * 7919 % 100000 AS code, i % 100 AS v,"
              + " md5(i::text) AS note FROM generate_series(1, 200000) g(i)");
      List<String> answer = cluster.rows(BY_CODE);
      cluster.execute((BY_CODE + ";").repeat(7));
      assertThat(cluster.stowage("advise").succeeded())
          .contains("ALTER TABLE \"t\" ADD LAYOUT by_code");
      assertThat(cluster.rows(LAYOUTS)).isEmpty();

      cluster.stowage("down").succeeded();
      cluster.stowage("up", "--layout-budget", "30").succeeded();
      await(cluster, LAYOUTS, List.of("auto_code|t|0"));
      assertThat(cluster.rows(BY_CODE)).isEqualTo(answer);
      assertThat(cluster.rows(LAYOUTS)).containsExactly("auto_code|t|1");
      assertThat(
              cluster.rows(
                  "SELECT user_name, shuffled_bytes > 1000000, replica_bytes > 0 FROM system.jobs ORDER BY id DESC LIMIT 2"))
          .containsExactly("admin|f|f", "system|t|t");

      cluster.execute(
          "CREATE TABLE small AS SELECT 1 AS k;"
              + "INSERT INTO small SELECT k FROM small WHERE k = 0;"
                  .repeat((int) RecurrenceStatistics.SHORTEST_IDLE_JOBS + 1));
      await(cluster, LAYOUTS, List.of());
    }
  }

  private static void await(MultiProcessTestCluster cluster, String query, List<String> expected)
      throws SQLException, InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (!cluster.rows(query).equals(expected) && Instant.now().isBefore(deadline)) {
      Thread.sleep(100);
    }
    assertThat(cluster.rows(query)).isEqualTo(expected);
  }
}
