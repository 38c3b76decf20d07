package io.stowage.bench.spark;

import com.fasterxml.jackson.databind.JsonNode;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.systems.Cost;
import io.stowage.bench.systems.Costs;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Table;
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
public final class SparkOnLoopback implements SystemUnderTest {
  private final int buckets;
  private final DuckDb porter;
  private final Path warehouse;
  private final StandaloneCluster cluster;
  private final DriverLink driver;

  public SparkOnLoopback(SparkSetup setup, Path folder) throws SQLException, IOException {
    buckets = setup.buckets();
    porter = new DuckDb(folder, setup.workers() * setup.cores());
    warehouse = porter.folder().resolve("warehouse");
    cluster = new StandaloneCluster(setup, porter.folder());
    try {
      // Spark's timestamps are instants, which it is told to read in UTC.
      porter.execute("SET GLOBAL TimeZone = 'UTC'");
      driver = new DriverLink(cluster.start(warehouse));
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
  public void load(Table table) throws SQLException, IOException {
    String name = table.name();
    Path file = porter.folder().resolve(name + ".parquet");
    porter.load(table);
    porter.execute("COPY %s TO %s (FORMAT parquet)".formatted(name, DuckDb.literal(file)));
    porter.execute("DROP TABLE " + name);
    String rows = "SELECT * FROM parquet.`" + file + "`";
    driver.execute(name, SparkTables.create(name, table.layout(), rows, buckets));
    driver.execute(name, "ANALYZE TABLE " + name + " COMPUTE STATISTICS FOR ALL COLUMNS");
    Files.delete(file);
  }

  @Override
  public void run(Job job) throws SQLException {
    driver.execute(job.name(), SparkTables.create(job.name(), job.layout(), job.query(), buckets));
  }

  @Override
  public Map<String, Costs> costs() throws SQLException {
    return driver
        .takeCosts()
        .propertyStream()
        .collect(Collectors.toMap(Map.Entry::getKey, job -> costs(job.getValue())));
  }

  /** Files are named by the partition they hold, and DuckDB reads them in order of name. */
  @Override
  public void export(String table, Path csv) throws SQLException {
    Path files = warehouse.resolve(table).resolve("*.parquet");
    porter.execute(
        "COPY (FROM read_parquet(%s)) TO %s (FORMAT csv, HEADER false)"
            .formatted(DuckDb.literal(files), DuckDb.literal(csv)));
  }

  @Override
  public void drop(String table) throws SQLException {
    driver.execute(table, "DROP TABLE IF EXISTS " + table);
  }

  @Override
  public void close() throws SQLException {
    try (porter) {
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

  private static Costs costs(JsonNode job) {
    Map<Cost, Double> amounts = new EnumMap<>(Cost.class);
    for (Cost cost : Cost.values()) {
      if (job.has(cost.column())) {
        amounts.put(cost, job.path(cost.column()).asDouble());
      }
    }
    return new Costs(amounts);
  }
}
