package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutputReaderKeysTest extends InMemoryClusterTestBase {
  private static final String WRITER =
      "CREATE TABLE %s AS SELECT customer, day, sum(v) AS total FROM events GROUP BY customer, day";
  private static final String READER =
      "CREATE TABLE %s AS SELECT customer, day, rank() OVER (PARTITION BY customer ORDER BY total) AS place FROM %s";

  @Test
  void theNextNightsOutputIsPartitionedForItsReaderAndMovesNoMore() {
    client.run(
        "CREATE TABLE events AS SELECT i % 50021 AS customer, i % 7 AS day, i AS v FROM generate_series(1, 300000) g(i)");
    long written = shuffledBy(WRITER.formatted("monday"));
    assertThat(shuffledBy(READER.formatted("monday_ranks", "monday"))).isPositive();
    client.run("DROP TABLE monday");
    var _ = cluster.first().jobs.workload().catchUp();

    assertThat(shuffledBy(WRITER.formatted("tuesday"))).isEqualTo(written);
    assertThat(shuffledBy(READER.formatted("tuesday_ranks", "tuesday"))).isZero();
    assertThat(client.run("SELECT * FROM monday_ranks EXCEPT ALL SELECT * FROM tuesday_ranks"))
        .isEmpty();
    assertThat(client.run("SELECT count(*) FROM tuesday_ranks")).isEqualTo("300000");
  }

  private long shuffledBy(String sql) {
    client.run(sql);
    return Long.parseLong(client.lastJob("shuffled_bytes"));
  }
}
