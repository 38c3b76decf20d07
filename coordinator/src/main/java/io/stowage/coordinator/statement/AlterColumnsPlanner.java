package io.stowage.coordinator.statement;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.Table;
import io.stowage.sql.bind.ColumnActionBinder;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;

/**
 * Plans ALTER TABLE ... ADD, DROP, RENAME and ALTER COLUMN, which change only the catalog. Running
 * jobs go on reading the version that they pinned, and those that write the table start again.
 */
record AlterColumnsPlanner(PlanningSnapshot snapshot, SqlStatement.AlterColumns statement) {
  PlannedStatement planStatement() {

    return change()
        .map(
            change ->
                PlannedStatement.withKnownResult(statement.writes(), AttemptResult.of(change)))
        .orElseGet(() -> PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING));
  }

  private Optional<TableChange> change() {
    if (statement.ifExists() && snapshot.tables().find(statement.table()).isEmpty()) {
      return Optional.empty();
    }
    Table table = snapshot.tables().get(statement.table());
    boolean cascade =
        statement.actions().stream()
            .allMatch(
                action -> !(action instanceof ColumnAction.DropColumn drop) || drop.cascade());
    return ColumnActionBinder.bind(table, statement.actions())
        .map(fields -> new TableChange.AlterFields(table.layoutVersion(), fields, cascade));
  }
}
