package io.stowage.bench.runner;

import io.stowage.bench.systems.ConcurrentSteps;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** Makes several tables at a time, because few of them can keep all the cores busy alone. */
public final class ParallelTableLoader {
  private static final int TABLES_AT_ONCE = 6;

  private ParallelTableLoader() {}

  public static void loadAll(List<WorkloadTable> tables, ConcurrentSteps.Step<WorkloadTable> loader)
      throws IOException, InterruptedException {
    ConcurrentSteps.forEach(
        tables,
        TABLES_AT_ONCE,
        table -> {
          try {
            loader.run(table);
          } catch (SQLException e) {
            throw new IOException("could not load " + table.name() + ": " + e.getMessage(), e);
          }
        });
  }
}
