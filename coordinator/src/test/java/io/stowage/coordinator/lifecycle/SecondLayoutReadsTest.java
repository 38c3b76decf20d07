package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SecondLayoutReadsTest extends InMemoryClusterTestBase {
  /** The window needs all rows of each barcode together, and no partial aggregate can help. */
  private static final String QUERY =
      """
      CREATE OR REPLACE TABLE numbered AS
      SELECT id, barcode, row_number() OVER (PARTITION BY barcode ORDER BY id) AS n FROM parcels
      """;

  private static final String SUMMARY =
      "SELECT count(*), sum(n * id), count(barcode) FROM numbered";

  private static final String ADD =
      "ALTER TABLE parcels ADD LAYOUT by_barcode (id) PARTITIONED BY HASH (barcode) SORTED BY (barcode, id)";

  @BeforeEach
  void makeParcels() {
    client.run(
        """
        CREATE TABLE parcels PARTITIONED BY HASH (id) AS
        SELECT 'note' AS note, i AS id, i % 700 AS barcode FROM generate_series(1, 5000) g(i)
        """);
  }

  @Test
  void aFreshLayoutMovesAndSortsNothingAndOneThatLagsOnlyItsRemainder() {
    client.run(ADD);
    assertThat(client.run("EXPLAIN " + QUERY)).contains("Scan parcels layout by_barcode");
    assertThat(runAndCompare()).isEqualTo("0|t");

    client.run(
        "INSERT INTO parcels SELECT 'new', i, i % 900 FROM generate_series(5001, 5100) g(i)");
    assertThat(client.run("EXPLAIN " + QUERY)).contains("Scan parcels remainder of by_barcode");
    assertThat(runAndCompare()).isEqualTo("100|t");
  }

  @Test
  void theRowsOfOmittedKeysAreReadFromTheTable() {
    client.run(
        """
        INSERT INTO parcels
        SELECT 'x', i, CASE WHEN i > 60000 THEN NULL ELSE i END FROM generate_series(5001, 130000) g(i)
        """);
    client.run(ADD);
    client.run("INSERT INTO parcels VALUES ('y', -1, NULL), ('y', -2, 5)");

    assertThat(client.run("EXPLAIN " + QUERY)).contains("keys omitted by by_barcode");
    assertThat(runAndCompare()).startsWith("70002|");
  }

  @Test
  void anInsertBetweenPlanningAndBeginIsSeen() {
    client.run(ADD);
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Submit.class,
            () -> other.run("INSERT INTO parcels VALUES ('z', 0, 1)"));

    client.run(QUERY);

    assertThat(client.run(SUMMARY)).startsWith("5001|");
  }

  @Test
  void theLayoutThatExplainProposesCanBeAddedAsItIsPrinted() {
    String marker = "would remove this exchange: ";
    String plan = client.run("EXPLAIN " + QUERY);
    String proposal =
        plan.substring(plan.indexOf(marker) + marker.length()).lines().findFirst().orElseThrow();
    client.run("ALTER TABLE parcels ADD LAYOUT proposed " + proposal);

    assertThat(client.run("EXPLAIN " + QUERY)).doesNotContain("Repartition", "Sort [");
  }

  /**
   * Checks the answer and the byte bound against the naive plan, and returns the rows that were
   * sorted and whether less than a tenth of the naive plan's bytes moved.
   */
  private String runAndCompare() {
    client.run("SET planner = naive; " + QUERY);
    long naiveBytes = Long.parseLong(client.lastJob("shuffled_bytes"));
    String expected = client.run(SUMMARY);
    client.run("SET planner = aware; " + QUERY);
    assertThat(client.lastJob("shuffled_bytes <= naive_bytes, naive_bytes"))
        .isEqualTo("t|" + naiveBytes);
    String work = client.lastJob("sorted_rows, 10 * shuffled_bytes < naive_bytes");
    assertThat(client.run(SUMMARY)).isEqualTo(expected);
    return work;
  }
}
