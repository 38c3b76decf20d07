package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.History;
import io.stowage.bench.reference.DuckDb;
import java.nio.file.Path;
import java.sql.SQLException;

/** Judges a record. */
public final class Checker {
  private static final int REFERENCE_THREADS = 2;

  private Checker() {}

  /** The reference keeps its files under {@code scratch}. */
  public static Verdict check(History history, Path scratch) throws SQLException {
    Verdict verdict = new Verdict();
    try (DuckDb reference = new DuckDb(scratch, REFERENCE_THREADS)) {
      new Answers(history, verdict, reference).check();
    }
    new Visibility(history, verdict).check();
    new Outcomes(history, verdict).check();
    new Accounts(history, verdict).check();
    return verdict;
  }
}
