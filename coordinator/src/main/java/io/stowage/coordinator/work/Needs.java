package io.stowage.coordinator.work;

import io.stowage.catalog.access.Need;
import io.stowage.coordinator.system.SystemTables;
import io.stowage.sql.statement.Statement;
import java.util.List;
import java.util.stream.Stream;

/** The privileges that a statement requires. EXPLAIN requires the same as running the statement. */
final class Needs {
  private Needs() {}

  /** The result names every stored table that the statement reads or writes. */
  static List<Need> of(Statement statement) {
    if (statement instanceof Statement.Explain explain) {
      return of(explain.statement());
    }
    return Stream.concat(
            statement.writes().map(table -> new Need(table, toWrite(statement))).stream(),
            statement.reads().stream()
                .filter(table -> SystemTables.find(table).isEmpty())
                .map(table -> new Need(table, Need.Right.SELECT)))
        .toList();
  }

  private static Need.Right toWrite(Statement statement) {
    if (statement instanceof Statement.Insert || statement instanceof Statement.CopyIn) {
      return Need.Right.INSERT;
    }
    boolean onlyCreates =
        Targets.ifExists(statement)
            .filter(choice -> choice != Statement.IfExists.REPLACE)
            .isPresent();
    return onlyCreates ? Need.Right.NONE : Need.Right.OWNERSHIP;
  }
}
