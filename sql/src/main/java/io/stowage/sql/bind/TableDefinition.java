package io.stowage.sql.bind;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableStatistics;
import java.util.List;
import java.util.Optional;

/**
 * A table's fields and constraints, as a statement leaves them.
 *
 * @param added those of the constraints that the table's rows have yet to be checked against
 */
public record TableDefinition(
    List<Field> fields, List<TableConstraint> constraints, List<TableConstraint> added) {
  /** An empty table with these fields and constraints, to bind expressions to. */
  public static Table standIn(String name, List<Field> fields, List<TableConstraint> constraints) {
    return new Table(
        name,
        fields,
        new Layout(new TablePartitioning.Unpartitioned(1), List.of()),
        0,
        0,
        List.of(),
        TableStatistics.empty(fields.size()),
        List.of(),
        constraints,
        Optional.empty(),
        true);
  }
}
