package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Small statements whose plans have far more paths than nodes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedSubplanChainsTest extends InMemoryClusterTestBase {
  private static final String JOINS = chain("SELECT a.k, b.v FROM # a JOIN # b USING (k)");

  /** Forty WITH queries, each of which reads the one before where the step has a #. */
  private static String chain(String step) {
    return IntStream.range(0, 40)
        .mapToObj(n -> ", w%d AS (%s)".formatted(n + 1, step.replace("#", "w" + n)))
        .collect(Collectors.joining("", "WITH w0 AS (SELECT k, v FROM t)", " "));
  }

  @BeforeEach
  void makeTable() {
    makeT("");
  }

  @Test
  void aChainOfJoinsIsExplained() {
    assertThat(client.run("EXPLAIN " + JOINS + "TABLE w40")).contains("MergeJoin");
  }

  @Test
  void theKeptPlanOfAChainOfJoinsIsDescribed() {
    assertThat(client.run(JOINS + "TABLE w40").lines()).hasSize(1000);

    assertThat(client.run("SELECT plan FROM system.plans WHERE job_id = " + client.lastJob("id")))
        .contains("Join");
  }

  @Test
  void aChainOfUnionsIsExplainedAndRecorded() {
    String query =
        chain(
                "SELECT k, v + 1 AS v FROM # WHERE v % 2 = 0 UNION ALL SELECT k, v + 3 FROM # WHERE v % 2 = 1")
            + "SELECT k, count(*) FROM w40 GROUP BY k";
    client.run("ALTER TABLE t SET PARTITIONED BY HASH (v)");
    assertThat(client.run("EXPLAIN " + query)).contains("UnionAll");
    assertThat(client.run(query).lines()).hasSize(1000);
  }

  @Test
  void aChainOfJoinsIsInsertedWithOnConflict() {
    client.run("CREATE TABLE target (k int PRIMARY KEY, v int)");
    assertThat(client.run("INSERT INTO target " + JOINS + "TABLE w40 ON CONFLICT DO NOTHING"))
        .isEqualTo("INSERT 0 1000");
  }

  @Test
  void manyRandomValuesShareOneProjection() {
    String values =
        IntStream.range(0, 1000)
            .mapToObj(n -> "random() + %d AS c%<d".formatted(n))
            .collect(Collectors.joining(", "));
    client.run("CREATE TABLE noise AS SELECT " + values + " FROM generate_series(1, 10) i");
    assertThat(client.run("SELECT count(DISTINCT c999 - c0) FROM noise")).isEqualTo("10");
  }
}
