package io.stowage.bench.multinight;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;

/**
 * A workload's tables in DuckDB, as they were any number of days before they were complete. They
 * are loaded when first needed.
 */
final class ReferenceTablesByDay implements AutoCloseable {
  private static final String COMPLETE = "_complete";

  private final Workload workload;
  private final DuckDbDatabase database;
  private boolean loaded;

  ReferenceTablesByDay(Workload workload, Path scratch) throws SQLException {
    this.workload = workload;
    database = new DuckDbDatabase(scratch, Runtime.getRuntime().availableProcessors());
  }

  /** The database, in which the tables lack their newest {@code days} until the next call. */
  DuckDbDatabase lacking(int days) throws SQLException, IOException, InterruptedException {
    load();
    for (Map.Entry<String, String> age : workload.rowAges().entrySet()) {
      database.execute(
          "CREATE OR REPLACE VIEW %1$s AS FROM %1$s%2$s %3$s"
              .formatted(
                  age.getKey(),
                  COMPLETE,
                  days == 0 ? "" : "WHERE %s >= %d".formatted(age.getValue(), days)));
    }
    return database;
  }

  /** Writes a growing table's rows of one age to a CSV file, which the next call may overwrite. */
  Path exportDay(String table, int age) throws SQLException, IOException, InterruptedException {
    load();
    Path csv = database.folder().resolve("day.csv");
    database.execute(
        "COPY (FROM %s%s WHERE %s = %d) TO %s (FORMAT csv, HEADER false)"
            .formatted(
                table, COMPLETE, workload.rowAges().get(table), age, DuckDbDatabase.literal(csv)));
    return csv;
  }

  private void load() throws SQLException, IOException, InterruptedException {
    if (!loaded) {
      ParallelTableLoader.loadAll(workload.tables(), database::load);
      for (String table : workload.rowAges().keySet()) {
        database.execute("ALTER TABLE %1$s RENAME TO %1$s%2$s".formatted(table, COMPLETE));
      }
      loaded = true;
    }
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }
}
