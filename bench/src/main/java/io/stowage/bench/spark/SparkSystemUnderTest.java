package io.stowage.bench.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A standalone Spark cluster on this machine, over bucketed, sorted and analysed Parquet tables. It
 * keeps one unsynced copy of each output. An embedded DuckDB converts the input tables and the
 * exported answers, which is not timed.
 */
public final class SparkSystemUnderTest implements SystemUnderTest {
  private final int buckets;
  private final DuckDbDatabase converter;
  private final Path warehouse;
  private final SparkStandaloneCluster cluster;
  private final SparkDriverClient driver;

  public SparkSystemUnderTest(SparkClusterSettings setup, Path folder)
      throws SQLException, IOException {
    buckets = setup.buckets();
    converter = new DuckDbDatabase(folder, setup.workers() * setup.cores());
    warehouse = converter.folder().resolve("warehouse");
    cluster = new SparkStandaloneCluster(setup, converter.folder());
    try {
      // Spark's timestamps are instants, which it is told to read in UTC.
      converter.execute("SET GLOBAL TimeZone = 'UTC'");
      driver = new SparkDriverClient(cluster.start(warehouse));
      awaitDriver();
    } catch (SQLException | IOException e) {
      close();
      throw e;
    }
  }

  public List<ProcessHandle> processes() {
    return cluster.processes();
  }

  @Override
  public void load(WorkloadTable table) throws SQLException, IOException {
    String name = table.name();
    Path file = converter.folder().resolve(name + ".parquet");
    converter.load(table);
    converter.execute(
        "COPY %s TO %s (FORMAT parquet)".formatted(name, DuckDbDatabase.literal(file)));
    converter.execute("DROP TABLE " + name);
    String rows = "SELECT * FROM parquet.`" + file + "`";
    driver.execute(name, SparkTableDdl.create(name, table.layout(), rows, buckets));
    driver.execute(name, "ANALYZE TABLE " + name + " COMPUTE STATISTICS FOR ALL COLUMNS");
    Files.delete(file);
  }

  @Override
  public void run(WorkloadJob job) throws SQLException {
    driver.execute(
        job.name(), SparkTableDdl.create(job.name(), job.layout(), job.query(), buckets));
  }

  @Override
  public Map<String, ReportedJobCosts> costs() throws SQLException {
    return driver
        .takeCosts()
        .propertyStream()
        .collect(Collectors.toMap(Map.Entry::getKey, job -> costs(job.getValue())));
  }

  /** Files are named by the partition they hold, and DuckDB reads them in order of name. */
  @Override
  public void export(String table, Path csv) throws SQLException {
    Path files = warehouse.resolve(table).resolve("*.parquet");
    converter.execute(
        "COPY (FROM read_parquet(%s)) TO %s (FORMAT csv, HEADER false)"
            .formatted(DuckDbDatabase.literal(files), DuckDbDatabase.literal(csv)));
  }

  @Override
  public void drop(String table) throws SQLException {
    driver.execute(table, "DROP TABLE IF EXISTS " + table);
  }

  @Override
  public void close() throws SQLException {
    try (converter) {
      cluster.close();
    }
  }

  private void awaitDriver() throws IOException {
    try {
      driver.takeCosts();
    } catch (SQLException e) {
      throw new IOException("Spark's driver did not start. " + cluster.errors("driver"), e);
    }
  }

  private static ReportedJobCosts costs(JsonNode job) {
    Map<JobCostMetric, Double> amounts = new EnumMap<>(JobCostMetric.class);
    for (JobCostMetric cost : JobCostMetric.values()) {
      if (job.has(cost.column())) {
        amounts.put(cost, job.path(cost.column()).asDouble());
      }
    }
    return new ReportedJobCosts(amounts);
  }
}
