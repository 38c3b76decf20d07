package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The byte bound is that of the query as written, whatever a transformation might add to it. */
class AddedOperatorsTest extends InMemoryClusterTestBase {
  private static final String EARLY_AGGREGATE =
      "SELECT customer, sum(kg), min(kg), max(kg), count(*) FROM weighings JOIN parcels USING (pallet) WHERE note NOT LIKE '%trial%' GROUP BY customer";

  private long bytes(String column, String planner, String transformations, String query) {
    client.run(
        "SET planner = %s; SET transformations = %s; %s"
            .formatted(planner, transformations, query));
    return Long.parseLong(client.lastJob(column));
  }

  @Test
  void onlyAJobThatAsksForItMayMoveMoreThanTheNaivePlanOfItsQuery() {
    client.run(
        "CREATE TABLE weighings PARTITIONED BY HASH (id) AS SELECT i AS id, i % 4000 AS pallet, i % 97 AS kg, CASE WHEN i < 4000 THEN 'final' ELSE 'trial ' || i END AS note FROM generate_series(0, 399999) g(i)");
    client.run(
        "CREATE TABLE parcels PARTITIONED BY HASH (barcode) AS SELECT 7 * i AS barcode, i % 4000 AS pallet, i AS customer FROM generate_series(0, 39999) g(i)");
    for (String query :
        List.of(
            EARLY_AGGREGATE,
            "SELECT max(n + id) FROM (SELECT id, row_number() OVER (ORDER BY id) AS n FROM weighings) w",
            "SELECT count(*) FROM weighings w JOIN parcels p ON w.id = p.customer OR w.id + 1 = p.barcode",
            "SELECT kg, pallet % 7, count(*) FROM weighings GROUP BY kg, ROLLUP (pallet % 7)")) {
      long naive = bytes("shuffled_bytes", "naive", "off", query);
      assertThat(bytes("naive_bytes", "aware", "on", query))
          .as(query)
          .isBetween(Long.parseLong(client.lastJob("shuffled_bytes")), naive);
    }
    assertThat(bytes("shuffled_bytes", "aware", "unbounded", EARLY_AGGREGATE))
        .isGreaterThan(bytes("shuffled_bytes", "naive", "off", EARLY_AGGREGATE));
  }
}
