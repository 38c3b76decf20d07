package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A condition with a narrowing cast goes below a join only if that cast is safe. */
class FilterPlacementTest extends InMemoryClusterTestBase {
  private static final String QUERY = "SELECT count(*) FROM scans JOIN t USING (k) WHERE ";

  @BeforeEach
  void makeTables() {
    makeT("");
    client.run("CREATE TABLE scans (k int, d date, at timestamp, span interval)");
    client.run(
        "INSERT INTO scans VALUES (1, '2024-06-01', '2024-06-01', '1 day'), (0, '50000-01-01', NULL, NULL)");
  }

  @Test
  void aConditionOnAnExtractedFieldIsTestedByTheScan() {
    for (String field :
        List.of(
            "extract(year FROM d)",
            "extract(year FROM d)::int",
            "extract(month FROM d)::smallint",
            "extract(julian FROM d)",
            "extract(millisecond FROM at)",
            "extract(year FROM span)",
            "extract(day FROM span)",
            "extract(hour FROM span)",
            "extract(minute FROM span)")) {
      assertThat(client.run("EXPLAIN " + QUERY + field + " = 2024"))
          .as(field)
          .containsPattern("Scan scans.*= 2024");
    }
  }

  @Test
  void onlyTheSubpartitionOfTheExtractedYearIsRead() {
    client.run(
        "CREATE OR REPLACE TABLE scans PARTITIONED BY HASH (k) SUBPARTITIONED BY (extract(year FROM d)) AS SELECT k, make_date(2015 + v, 6, 1) AS d FROM t");

    assertThat(client.run(QUERY + "extract(year FROM d) = 2024")).isEqualTo("100");
    assertThat(Long.parseLong(client.lastJob("scanned_rows"))).isLessThanOrEqualTo(1100);
  }

  @Test
  void aCastThatMayFailSeesOnlyTheJoinedRows() {
    assertThat(client.run(QUERY + "extract(year FROM d)::smallint = 2024")).isEqualTo("1");
  }
}
