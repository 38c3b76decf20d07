package io.stowage.coordinator.work;

import io.stowage.catalog.access.Need;
import io.stowage.coordinator.system.SystemTables;
import io.stowage.sql.statement.Statement;
import java.util.List;
import java.util.stream.Stream;

/** The rights that a statement takes. To explain one takes the same as to run it. */
final class Needs {
  private Needs() {}

  /** Every stored table that it names is among them. */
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
