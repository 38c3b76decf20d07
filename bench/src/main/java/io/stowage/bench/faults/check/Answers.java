package io.stowage.bench.faults.check;

import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.reference.Difference;
import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.reference.TableComparison;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Replays the record's queries on DuckDB, each over the reference's own earlier results, and
 * compares every table that was read whole.
 */
record Answers(History history, Verdict verdict, DuckDb reference) {
  void check() throws SQLException {
    Map<String, Effect.Create> made = new HashMap<>();
    for (Event event : history.all(Event.class)) {
      if (event instanceof Event.Write write && write.reply().ok()) {
        replay(write, made);
      } else if (event instanceof Event.Export export && export.reply().ok()) {
        // A table that should not be there at all is for Visibility to report.
        Effect.Create create = made.get(export.table());
        if (create != null) {
          compare(export, create);
        }
      }
    }
  }

  private void replay(Event.Write write, Map<String, Effect.Create> made) throws SQLException {
    if (write.effect() instanceof Effect.Create create
        && made.putIfAbsent(write.table(), create) == null) {
      reference.execute("CREATE TABLE " + write.table() + " AS " + create.query());
    } else if (write.effect() instanceof Effect.Drop && made.remove(write.table()) != null) {
      reference.execute("DROP TABLE " + write.table());
    }
  }

  private void compare(Event.Export export, Effect.Create create) throws SQLException {
    Optional<Difference> difference =
        TableComparison.compare(
            reference, export.table(), history.folder().resolve(export.file()), create.ordered());
    verdict.require(
        Rule.RIGHT_ANSWERS,
        difference.isEmpty(),
        "%s: %s",
        export.file(),
        difference.map(Difference::description).orElse(""));
  }
}
