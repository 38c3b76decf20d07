package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.access.Privilege;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The privileges that a statement requires. EXPLAIN requires the same as running the statement. */
public final class RequiredPrivileges {
  private RequiredPrivileges() {}

  /** The result names every stored table that the statement reads or writes. */
  public static List<RequiredPrivilege> of(SqlStatement statement) {
    if (statement instanceof SqlStatement.Explain explain) {
      return of(explain.statement());
    }
    if (statement instanceof SqlStatement.CreateTableAs create && create.isRefresh()) {
      return List.of(new RequiredPrivilege(create.table(), RequiredPrivilege.Right.REFRESH));
    }
    if (statement instanceof SqlStatement.ChangeIndex) {
      // Its table is not known before it is planned.
      return List.of();
    }
    if (statement instanceof SqlStatement.ChangeRows change) {
      return ofChange(change);
    }
    if (statement instanceof SqlStatement.ChangeSchema) {
      // The catalog checks these as it executes them.
      return List.of();
    }
    Optional<RequiredPrivilege> toCreate =
        TableChangeBuilder.ifExists(statement)
            .flatMap(_ -> statement.writes())
            .flatMap(ObjectNames::requiredSchema)
            .map(schema -> new RequiredPrivilege(schema, RequiredPrivilege.Right.CREATE));
    return Stream.concat(toCreate.stream(), onTables(statement)).toList();
  }

  /** Whether a statement alters, empties or drops a table that must exist. */
  static boolean needsWholeTable(SqlStatement statement) {
    return !(statement instanceof SqlStatement.ChangeRows
            || statement instanceof SqlStatement.Explain)
        && TableChangeBuilder.ifExists(statement).isEmpty()
        && (statement instanceof SqlStatement.Truncate
            || toWrite(statement) == RequiredPrivilege.Right.OWNERSHIP);
  }

  private static Stream<RequiredPrivilege> onTables(SqlStatement statement) {
    return Stream.concat(
        statement.writes().map(table -> new RequiredPrivilege(table, toWrite(statement))).stream(),
        toRead(statement));
  }

  private static List<RequiredPrivilege> ofChange(SqlStatement.ChangeRows change) {
    return Stream.concat(
            change.syntax().privileges().stream()
                .map(privilege -> RequiredPrivilege.of(change.table(), privilege)),
            toRead(change)
                .filter(read -> change.selectsFromTarget() || !read.table().equals(change.table())))
        .toList();
  }

  private static Stream<RequiredPrivilege> toRead(SqlStatement statement) {
    return statement.reads().stream()
        .filter(
            table -> table.equals(Privilege.AUDIT) || SystemTableScanInliner.find(table).isEmpty())
        .map(table -> new RequiredPrivilege(table, RequiredPrivilege.Right.SELECT));
  }

  private static RequiredPrivilege.Right toWrite(SqlStatement statement) {
    if (statement instanceof SqlStatement.Truncate) {
      return RequiredPrivilege.Right.TRUNCATE;
    }
    if (statement instanceof SqlStatement.Insert
        || statement instanceof SqlStatement.CopyIn
        || statement instanceof SqlStatement.CopyFromFiles) {
      return RequiredPrivilege.Right.INSERT;
    }
    boolean onlyCreates =
        statement instanceof SqlStatement.CreateView
            || TableChangeBuilder.ifExists(statement)
                .filter(choice -> choice != SqlStatement.IfExists.REPLACE)
                .isPresent();
    return onlyCreates ? RequiredPrivilege.Right.NONE : RequiredPrivilege.Right.OWNERSHIP;
  }
}
