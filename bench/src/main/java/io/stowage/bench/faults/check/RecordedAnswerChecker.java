package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.reference.AnswerDifference;
import io.stowage.bench.reference.CsvToTableComparison;
import io.stowage.bench.reference.DuckDbDatabase;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Checks every table that a client read in full. It replays the recorded queries on DuckDB, where
 * each reads DuckDB's own earlier results, and compares the rows.
 */
final class RecordedAnswerChecker {
  /**
   * This many comparisons run concurrently. Reference tables are dropped only between such groups.
   */
  private static final int COMPARISONS_AT_ONCE = 200;

  private record Comparison(
      String file, CompletableFuture<Optional<AnswerDifference>> difference) {}

  private final FaultTestHistory history;
  private final HistoryCheckResult result;
  private final DuckDbDatabase reference;
  private final Executor threads;
  private final Map<String, WriteEffect.Create> made = new HashMap<>();
  private final List<Comparison> underWay = new ArrayList<>();
  private final List<String> dropped = new ArrayList<>();

  RecordedAnswerChecker(
      FaultTestHistory history,
      HistoryCheckResult result,
      DuckDbDatabase reference,
      Executor threads) {
    this.history = history;
    this.result = result;
    this.reference = reference;
    this.threads = threads;
  }

  void check() throws SQLException {
    for (FaultHistoryEvent event : history.all(FaultHistoryEvent.class)) {
      if (event instanceof FaultHistoryEvent.Write write && write.reply().ok()) {
        replay(write);
      } else if (event instanceof FaultHistoryEvent.Export export && export.reply().ok()) {
        compare(export);
      }
      if (underWay.size() == COMPARISONS_AT_ONCE) {
        finishComparisons();
      }
    }
    finishComparisons();
  }

  private void replay(FaultHistoryEvent.Write write) throws SQLException {
    if (write.effect() instanceof WriteEffect.Create create
        && made.putIfAbsent(write.table(), create) == null) {
      reference.execute("CREATE TABLE " + write.table() + " AS " + create.query());
    } else if (write.effect() instanceof WriteEffect.Drop && made.remove(write.table()) != null) {
      dropped.add(write.table());
    }
  }

  /**
   * Starts a comparison. A table that should not exist at all is left for {@link
   * ReadVisibilityChecker} to report.
   */
  private void compare(FaultHistoryEvent.Export export) {
    WriteEffect.Create create = made.get(export.table());
    if (create != null) {
      underWay.add(
          new Comparison(
              export.file(),
              CompletableFuture.supplyAsync(() -> difference(export, create), threads)));
    }
  }

  private Optional<AnswerDifference> difference(
      FaultHistoryEvent.Export export, WriteEffect.Create create) {
    try {
      return CsvToTableComparison.compare(
          reference, export.table(), history.folder().resolve(export.file()), create.ordered());
    } catch (SQLException e) {
      return Optional.of(new AnswerDifference("could not be checked: " + e.getMessage()));
    }
  }

  private void finishComparisons() throws SQLException {
    for (Comparison comparison : underWay) {
      Optional<AnswerDifference> difference = comparison.difference().join();
      result.require(
          CheckedGuarantee.RIGHT_ANSWERS,
          difference.isEmpty(),
          "%s: %s",
          comparison.file(),
          difference.map(AnswerDifference::description).orElse(""));
    }
    for (String table : dropped) {
      reference.execute("DROP TABLE " + table);
    }
    underWay.clear();
    dropped.clear();
  }
}
