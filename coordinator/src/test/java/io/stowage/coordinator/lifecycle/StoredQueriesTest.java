package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A stored query means the same whenever it runs. */
class StoredQueriesTest extends InMemoryClusterTestBase {
  @Test
  void aDistinctOnIsRefreshedIntoItsDeclaredLayout() {
    client.run(
        """
        CREATE TABLE scans AS SELECT i % 50 AS parcel, i AS step, i % 7 AS depot FROM generate_series(1, 500) i;
        CREATE MATERIALIZED VIEW latest PARTITIONED BY HASH (parcel) AS
          SELECT DISTINCT ON (parcel) parcel, depot FROM scans ORDER BY parcel, step DESC;
        INSERT INTO scans VALUES (1, 1000, 1000);
        REFRESH MATERIALIZED VIEW latest""");
    assertThat(client.run("SELECT depot FROM latest WHERE parcel = 1")).isEqualTo("1000");
  }
}
