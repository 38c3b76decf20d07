package io.stowage.bench.systems;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * DuckDB in this process, which shows what the jobs cost with no network and at most one unsynced
 * copy of each output. Its tables are sorted as their layouts say, so that scans can skip row
 * groups.
 */
public final class DuckDbSystemUnderTest implements SystemUnderTest {
  /**
   * The fastest settings that were found; journal/peers.md has the measurements. Spilling is turned
   * off because, with several jobs at a time, it now and then makes a hash table ten times as
   * large.
   */
  private static final Map<String, String> TUNED =
      Map.of(
          "parquet_metadata_cache",
          "true",
          // On, DuckDB keeps its rows' order. It is off because three nights then ran 171, 149 and
          // 174 thousand jobs an hour against 115, 149 and 166. Turn it on with --duckdb-set to
          // time DuckDB's default. See journal/peers.md.
          "preserve_insertion_order",
          "false",
          "allocator_background_threads",
          "true",
          "allocator_flush_threshold",
          "4GB",
          "allocator_bulk_deallocation_flush_threshold",
          "16GB",
          "temp_directory",
          "");

  /** Where it keeps inputs and outputs. */
  public enum Storage {
    PARQUET,

    /** In memory, so it neither decodes nor writes anything. */
    OWN_TABLES
  }

  private final Storage storage;
  private final DuckDbDatabase database;

  /** The {@code settings} are DuckDB's own, and replace those chosen here. */
  public DuckDbSystemUnderTest(
      Storage storage, Path folder, int threads, Map<String, String> settings) throws SQLException {
    this.storage = storage;
    database = new DuckDbDatabase(folder, threads);
    Map<String, String> all = new HashMap<>(TUNED);
    all.putAll(settings);
    for (Map.Entry<String, String> setting : all.entrySet()) {
      database.execute("SET GLOBAL %s = '%s'".formatted(setting.getKey(), setting.getValue()));
    }
  }

  @Override
  public void load(WorkloadTable table) throws SQLException {
    database.load(table);
    String loaded = table.name() + "_as_loaded";
    database.execute("ALTER TABLE %s RENAME TO %s".formatted(table.name(), loaded));
    create(table.name(), "FROM " + loaded + table.sortKeys().map(" ORDER BY "::concat).orElse(""));
    database.execute("DROP TABLE " + loaded);
  }

  @Override
  public void run(WorkloadJob job) throws SQLException {
    create(job.name(), job.query());
  }

  @Override
  public Map<String, ReportedJobCosts> costs() {
    return Map.of();
  }

  /** DuckDB has been told not to preserve the order of a scan, so this asks for it. */
  @Override
  public void export(String table, Path csv) throws SQLException {
    String rows =
        switch (storage) {
          case OWN_TABLES -> "FROM %s ORDER BY rowid".formatted(table);
          case PARQUET ->
              "SELECT * EXCLUDE (file_row_number) FROM read_parquet(%s, file_row_number = true) ORDER BY file_row_number"
                  .formatted(DuckDbDatabase.literal(file(table)));
        };
    database.execute(
        "COPY (%s) TO %s (FORMAT csv, HEADER false)".formatted(rows, DuckDbDatabase.literal(csv)));
  }

  @Override
  public void drop(String table) throws SQLException, IOException {
    database.execute(
        "DROP %s IF EXISTS %s".formatted(storage == Storage.PARQUET ? "VIEW" : "TABLE", table));
    Files.deleteIfExists(file(table));
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  private void create(String table, String query) throws SQLException {
    if (storage == Storage.OWN_TABLES) {
      database.execute("CREATE OR REPLACE TABLE %s AS %s".formatted(table, query));
      return;
    }
    database.execute(
        "COPY (%s) TO %s (FORMAT parquet, COMPRESSION lz4)"
            .formatted(query, DuckDbDatabase.literal(file(table))));
    database.execute(
        "CREATE OR REPLACE VIEW %s AS FROM read_parquet(%s)"
            .formatted(table, DuckDbDatabase.literal(file(table))));
  }

  private Path file(String table) {
    return database.folder().resolve(table + ".parquet");
  }
}
