package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.History;
import io.stowage.bench.reference.DuckDb;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Checks a recorded history against every guarantee. */
public final class Checker {

  private Checker() {}

  /** The reference keeps its files under {@code scratch}. */
  public static Verdict check(History history, Path scratch) throws SQLException {
    Verdict verdict = new Verdict();
    // The tables are small, so running many single-threaded queries is faster than parallelizing
    // each.
    try (DuckDb reference = new DuckDb(scratch, 1);
        ExecutorService threads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      new Answers(history, verdict, reference, threads).check();
    }
    new Visibility(history, verdict).check();
    new Outcomes(history, verdict).check();
    new Accounts(history, verdict).check();
    return verdict;
  }
}
