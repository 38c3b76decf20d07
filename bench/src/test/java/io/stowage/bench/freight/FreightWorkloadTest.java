package io.stowage.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.InMemoryRowComparison;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class FreightWorkloadTest {
  private static final FreightWorkload FREIGHT = new FreightWorkload(0.02, 1);

  private DuckDbDatabase database;

  @BeforeAll
  void load(@TempDir Path folder) throws SQLException {
    database = new DuckDbDatabase(folder, 2);
    for (WorkloadTable table : FREIGHT.tables()) {
      database.load(table);
    }
  }

  @AfterAll
  void close() throws SQLException {
    database.close();
  }

  @Test
  void theMixOfJobsIsAsDocumented() {
    List<WorkloadJob> jobs = FREIGHT.jobs("j", 200, 5);
    assertThat(jobs.stream().collect(groupingBy(WorkloadJob::group, counting())))
        .isEqualTo(Map.of("reuses all", 85L, "reuses some", 65L, "reuses none", 50L));
    assertThat(jobs).filteredOn(job -> !job.inputs().isEmpty()).hasSize(100);
    assertThat(jobs.stream().map(WorkloadJob::template).distinct()).hasSize(40);
  }

  /** Versions of Stowage are compared on this workload, so it must stay as it is. */
  @Test
  void theWorkloadIsFrozen() {
    FreightWorkload freight = new FreightWorkload(1, 1);
    String text = freight.tables() + " " + freight.jobs("j", 80, 1);
    assertThat(Hashing.sha256().hashString(text, UTF_8).toString()).startsWith("88cf4838d3e529d3");
  }

  @Test
  void scaleOneHasAboutTwentyMillionRows() throws SQLException {
    double rows = 0;
    for (WorkloadTable table : FREIGHT.tables()) {
      if (!table.layout().startsWith("REPLICATED")) {
        rows += number("SELECT count(*) FROM " + table.name());
      }
    }
    assertThat(rows / FREIGHT.scale()).isBetween(19e6, 22e6);
  }

  @Test
  void slicesMakeTheSameRowsAsTheWhole() throws SQLException {
    for (WorkloadTable table : new FreightWorkload(0.002, 1).tables()) {
      WorkloadTable.Computed whole = (WorkloadTable.Computed) table;
      List<String> slices = whole.slices(1999);
      assertThat(
              InMemoryRowComparison.asMultisets(
                  database.query(whole.query()),
                  database.query("(" + String.join(") UNION ALL (", slices) + ")")))
          .as(table.name())
          .isEmpty();
      assertThat(whole.slices(5)).as(table.name()).hasSizeGreaterThan(1);
    }
  }

  @Test
  void tablesThatNeverReadEachOtherAgree() throws SQLException {
    assertThat(
            number(
                "SELECT count(*) FROM legs ANTI JOIN trips USING (vehicle_id, trip_id) WHERE trip_id IS NOT NULL"))
        .isZero();
    assertThat(
            number(
                "SELECT count(*) FROM invoices ANTI JOIN shipments USING (shipment_id, customer_id)"))
        .isZero();
    assertThat(
            number(
                "SELECT count(*) FROM payments ANTI JOIN invoices USING (invoice_id, customer_id) WHERE invoice_id IS NOT NULL"))
        .isZero();
    assertThat(
            number(
                "SELECT count(*) FROM legs JOIN shipments USING (shipment_id) WHERE leg_no = 1 AND from_depot_id <> origin_id"))
        .isZero();
  }

  @Test
  void zipfFrequenciesFallAsTheRankRises() throws SQLException {
    database.execute(
        "CREATE TABLE drawn AS SELECT %s AS key, count(*) AS n FROM range(1000000) AS t(i) GROUP BY ALL"
            .formatted(new RandomSqlExpressions(3).zipf("key", "i", 50_000)));
    String atRank = "SELECT n FROM drawn ORDER BY n DESC LIMIT 1 OFFSET ";
    assertThat(number(atRank + 12) / number(atRank + 192)).isCloseTo(16, within(2.0));
  }

  @Test
  void drawsAreIndependentUpToTheLargestKey() throws SQLException {
    RandomSqlExpressions draws = new RandomSqlExpressions(3);
    String chiSquared =
        "SELECT sum((n - 400) * (n - 400)) / 400e0 FROM (SELECT count(*) AS n FROM range(%s, %s) AS t(i) GROUP BY %s, %s, %s)"
            .formatted(
                RandomSqlExpressions.KEY_LIMIT - 400_000,
                RandomSqlExpressions.KEY_LIMIT,
                draws.uniform("a", "i", 10),
                draws.uniform("b", "i", 10),
                draws.uniform("a", "i - 1", 10));
    assertThat(number(chiSquared)).as("with 999 degrees of freedom").isBetween(850.0, 1150.0);
  }

  @Test
  void nothingOverflowsAtTwoTrillionRows() throws SQLException {
    for (WorkloadTable table : new FreightWorkload(90_000, 1).tables()) {
      String lastRows =
          ((WorkloadTable.Computed) table)
              .query()
              .replaceAll("generate_series\\(0, (\\d{5,})\\)", "generate_series($1 - 4000, $1)");
      assertThat(database.query(lastRows).values()).as(table.name()).hasSizeLessThan(5000);
    }
  }

  /** A tie that could change an answer shows when the same rows are stored in another order. */
  @Test
  void everyJobHasOneAnswerAndItIsNotEmpty(@TempDir Path folder) throws SQLException {
    try (DuckDbDatabase shuffled = new DuckDbDatabase(folder, 1)) {
      for (WorkloadTable table : FREIGHT.tables()) {
        shuffled.execute(
            "CREATE TABLE %s AS FROM (%s) AS t ORDER BY hash(t)"
                .formatted(table.name(), ((WorkloadTable.Computed) table).query()));
      }
      var everyday = new FreightWorkload(FREIGHT.scale(), FREIGHT.dataSeed(), false, true);
      for (WorkloadJob job :
          Iterables.concat(
              FREIGHT.jobs("j", 40, 2),
              everyday.jobs("e", FreightJobTemplate.everyday().size(), 2))) {
        database.execute("CREATE TABLE " + job.name() + " AS " + job.query());
        shuffled.execute("CREATE TABLE " + job.name() + " AS " + job.query());
        var expected = database.query("FROM " + job.name());
        var actual = shuffled.query("FROM " + job.name());
        assertThat(expected.values()).as(job.name()).isNotEmpty();
        assertThat(
                job.ordered()
                    ? InMemoryRowComparison.inOrder(expected, actual)
                    : InMemoryRowComparison.asMultisets(expected, actual))
            .as(job.name())
            .isEmpty();
      }
    }
  }

  private double number(String query) throws SQLException {
    return Double.parseDouble(String.valueOf(database.query(query).values().getFirst().getFirst()));
  }
}
