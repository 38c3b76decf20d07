package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UndeclaredPartitionsTest extends InMemoryClusterTestBase {
  @Test
  void aTableThatIsAddedToAndCopiedKeepsFewPartitionsAndAllItsRows() {
    client.run("CREATE TABLE t (batch BIGINT, i BIGINT)");
    int first = partitions();
    for (int round = 0; round < 3; round++) {
      for (int batch = 0; batch < 12; batch++) {
        client.run("INSERT INTO t SELECT " + batch + ", i FROM generate_series(1, 200) g(i)");
      }
      client.run("UPDATE t SET i = -i WHERE batch = 1");
      client.run("CREATE OR REPLACE TABLE t AS SELECT batch, abs(i) AS i FROM t");

      assertThat(partitions()).isLessThanOrEqualTo(2 * first);
    }
    client.run("DELETE FROM t WHERE batch = 0");
    client.run("ALTER TABLE t COMPACT");

    assertThat(client.run("SELECT count(*), sum(i) FROM t")).isEqualTo("6600|663300");
  }

  private int partitions() {
    return Integer.parseInt(client.run("SELECT partitions FROM system.tables WHERE name = 't'"));
  }
}
