package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.reference.Difference;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.reference.TableComparison;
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
final class Answers {
  /**
   * This many comparisons run concurrently. Reference tables are dropped only between such groups.
   */
  private static final int COMPARISONS_AT_ONCE = 200;

  private record Comparison(String file, CompletableFuture<Optional<Difference>> difference) {}

  private final History history;
  private final Verdict verdict;
  private final DuckDb reference;
  private final Executor threads;
  private final Map<String, Effect.Create> made = new HashMap<>();
  private final List<Comparison> underWay = new ArrayList<>();
  private final List<String> dropped = new ArrayList<>();

  Answers(History history, Verdict verdict, DuckDb reference, Executor threads) {
    this.history = history;
    this.verdict = verdict;
    this.reference = reference;
    this.threads = threads;
  }

  void check() throws SQLException {
    for (Event event : history.all(Event.class)) {
      if (event instanceof Event.Write write && write.reply().ok()) {
        replay(write);
      } else if (event instanceof Event.Export export && export.reply().ok()) {
        compare(export);
      }
      if (underWay.size() == COMPARISONS_AT_ONCE) {
        settle();
      }
    }
    settle();
  }

  private void replay(Event.Write write) throws SQLException {
    if (write.effect() instanceof Effect.Create create
        && made.putIfAbsent(write.table(), create) == null) {
      reference.execute("CREATE TABLE " + write.table() + " AS " + create.query());
    } else if (write.effect() instanceof Effect.Drop && made.remove(write.table()) != null) {
      dropped.add(write.table());
    }
  }

  /**
   * Starts a comparison. A table that should not exist at all is left for {@link Visibility} to
   * report.
   */
  private void compare(Event.Export export) {
    Effect.Create create = made.get(export.table());
    if (create != null) {
      underWay.add(
          new Comparison(
              export.file(),
              CompletableFuture.supplyAsync(() -> difference(export, create), threads)));
    }
  }

  private Optional<Difference> difference(Event.Export export, Effect.Create create) {
    try {
      return TableComparison.compare(
          reference, export.table(), history.folder().resolve(export.file()), create.ordered());
    } catch (SQLException e) {
      return Optional.of(new Difference("could not be checked: " + e.getMessage()));
    }
  }

  private void settle() throws SQLException {
    for (Comparison comparison : underWay) {
      Optional<Difference> difference = comparison.difference().join();
      verdict.require(
          Rule.RIGHT_ANSWERS,
          difference.isEmpty(),
          "%s: %s",
          comparison.file(),
          difference.map(Difference::description).orElse(""));
    }
    for (String table : dropped) {
      reference.execute("DROP TABLE " + table);
    }
    underWay.clear();
    dropped.clear();
  }
}
