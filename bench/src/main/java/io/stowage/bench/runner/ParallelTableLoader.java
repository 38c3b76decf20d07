package io.stowage.bench.runner;

import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes several tables at a time, because few of them can keep all the cores busy alone. */
public final class ParallelTableLoader {
  private static final int TABLES_AT_ONCE = 6;

  public interface Loader {
    void load(WorkloadTable table) throws SQLException, IOException;
  }

  private ParallelTableLoader() {}

  public static void loadAll(List<WorkloadTable> tables, Loader loader)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(TABLES_AT_ONCE)) {
      List<Future<WorkloadTable>> loads =
          tables.stream().map(table -> threads.submit(() -> load(table, loader))).toList();
      try {
        for (Future<WorkloadTable> load : loads) {
          load.get();
        }
      } finally {
        threads.shutdownNow();
      }
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  private static WorkloadTable load(WorkloadTable table, Loader loader) throws IOException {
    try {
      loader.load(table);
      return table;
    } catch (SQLException e) {
      throw new IOException("could not load " + table.name() + ": " + e.getMessage(), e);
    }
  }
}
