package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.job.TableChange.ConvertFields.RetypedLayout;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.table.Table;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.ColumnActionBinder;
import io.stowage.sql.bind.ColumnRewrite;
import io.stowage.sql.bind.TableDefinition;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/**
 * Plans ALTER TABLE ... ADD, DROP, RENAME and ALTER COLUMN. They change only the catalog, after
 * reading the rows for any new constraint, unless the values of a column have to be converted.
 * Running jobs go on reading the version that they pinned, and those that write the table start
 * again.
 */
record AlterColumnsPlanner(
    Catalog catalog,
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    SqlStatement.AlterColumns statement) {
  PlannedStatement planStatement() {
    if (statement.ifExists() && snapshot.tables().find(statement.table()).isEmpty()) {
      return nothing();
    }
    Table table = snapshot.tables().get(statement.table());
    return ColumnActionBinder.bind(snapshot.binder(), table, statement.actions())
        .map(definition -> plan(table, definition))
        .orElseGet(AlterColumnsPlanner::nothing);
  }

  private static PlannedStatement nothing() {
    return PlannedStatement.withKnownResult(Optional.empty(), AttemptResult.NOTHING);
  }

  private PlannedStatement plan(Table table, TableDefinition definition) {
    boolean cascade =
        statement.actions().stream()
            .allMatch(
                action -> !(action instanceof ColumnAction.DropColumn drop) || drop.cascade());
    var alteration =
        new TableChange.AlterFields(
            table.layoutVersion(),
            definition.fields(),
            cascade,
            definition.constraints(),
            table.plainIndexes());
    var rewrite = new ColumnRewrite(snapshot.binder(), table, statement.actions(), definition);
    return rewrite.isNeeded()
        ? converting(rewrite, alteration)
        : rewrite
            .validation()
            .map(query -> validating(query, alteration))
            .orElseGet(
                () ->
                    PlannedStatement.withKnownResult(
                        statement.writes(), AttemptResult.of(alteration)));
  }

  private PlannedStatement validating(LogicalQuery query, TableChange.AlterFields alteration) {
    snapshot.requireWorker();
    PlanWithReplanSettings plan = snapshot.plan(query, settings);
    return new PlannedStatement(
        new JobReadWriteSet(
            snapshot.pinning(statement.table(), plan.checked().assumptions()), statement.writes()),
        JobDemand.of(plan.checked().plan(), snapshot.cluster().workers()),
        context -> {
          var _ = context.run(plan);
          return AttemptResult.of(alteration);
        });
  }

  private PlannedStatement converting(ColumnRewrite rewrite, TableChange.AlterFields alteration) {
    LogicalQuery query = rewrite.query();
    List<RetypedLayout> layouts =
        snapshot.tableWithAllLayouts(statement.table(), catalog).secondLayouts().stream()
            .filter(it -> TableChange.ConvertFields.outdates(rewrite.converted(), it))
            .map(it -> new RetypedLayout(it.name(), it.fields(), it.layout(), rewrite.retyped(it)))
            .toList();
    snapshot.requireTwoMachines(statement.table());
    PlanWithReplanSettings plan =
        snapshot.planRewrite(
            snapshot.tables().get(statement.table()), query, settings.withSecondLayouts(false));
    return new PlannedStatement(
        new JobReadWriteSet(
            plan.checked().assumptions(), statement.writes(), snapshot.purpose(false)),
        JobDemand.of(plan.checked().plan(), snapshot.cluster().workers()),
        context -> {
          var written = (ExecutedPlanOutput.Files) context.run(plan).output();
          return AttemptResult.of(
              new TableChange.ConvertFields(
                  alteration,
                  context.input(statement.table()).table().dataVersion(),
                  TableChangeBuilder.openIfEmpty(
                      written.contents(), (LogicalWrite) query.root().operator()),
                  rewrite.converted(),
                  layouts));
        });
  }
}
