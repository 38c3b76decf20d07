package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.reference.DuckDbDatabase;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Checks a recorded history against every guarantee. */
public final class HistoryChecker {

  private HistoryChecker() {}

  /** The reference keeps its files under {@code scratch}. */
  public static HistoryCheckResult check(FaultTestHistory history, Path scratch)
      throws SQLException {
    HistoryCheckResult result = new HistoryCheckResult();
    // The tables are small, so running many single-threaded queries is faster than parallelizing
    // each.
    try (DuckDbDatabase reference = new DuckDbDatabase(scratch, 1);
        ExecutorService threads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      new RecordedAnswerChecker(history, result, reference, threads).check();
    }
    new ReadVisibilityChecker(history, result).check();
    new JobOutcomeChecker(history, result).check();
    new ResourceAndTestValidityChecker(history, result).check();
    return result;
  }
}
