package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobMemoryEstimator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.bind.RowChangeQuery;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Plans DELETE, UPDATE and MERGE. The optimizer plans the query for the changes and the write of
 * the new rows, and {@link DeletionVectorStages} marks the old rows as deleted. No existing file is
 * rewritten.
 */
final class RowChangePlanner {
  private final PlanningSnapshot snapshot;
  private final SqlStatement.ChangeRows statement;
  private final RowChangeQuery query;
  private final PlanWithReplanSettings plan;

  /** {@code bound} is the statement's query for the changes. */
  RowChangePlanner(
      PlanningSnapshot snapshot,
      OptimizerSettings settings,
      SqlStatement.ChangeRows statement,
      LogicalQuery bound) {
    snapshot.requireClusterVersion(
        SoftwareRelease.ROW_CHANGES_VERSION, statement.syntax().verb().name());
    this.snapshot = snapshot;
    this.statement = statement;
    this.query = RowChangeQuery.of(bound, snapshot.tables().get(statement.table()));
    this.plan = snapshot.plan(query.query(), settings);
  }

  static PlannedStatement truncate(PlanningSnapshot snapshot, SqlStatement.Truncate truncate) {
    snapshot.requireClusterVersion(SoftwareRelease.ROW_CHANGES_VERSION, "TRUNCATE");
    var _ = snapshot.tables().get(truncate.table());
    return PlannedStatement.withKnownResult(
        truncate.writes(), AttemptResult.of(new TableChange.Truncate()));
  }

  CheckedPlan checked() {
    return plan.checked();
  }

  /** The line of EXPLAIN for what the plan does not show. */
  String describeDeletions() {
    return statement.syntax().deletesRows()
        ? "Each row_id goes to a holder of its file, which adds it to the file's deletion vector.\n"
        : "";
  }

  PlannedStatement planStatement(Function<AttemptContext, StatementRows> answer) {
    snapshot.requireTwoMachines(statement.table());
    return new PlannedStatement(
        new JobReadWriteSet(assumptions(), statement.writes()),
        new JobMemoryEstimator(snapshot.cluster().workers()).of(checked().plan()),
        context -> run(context, answer));
  }

  /** The target is pinned even if the plan has no need to read it. */
  private List<TableVersionAssumption> assumptions() {
    Table table = snapshot.tables().get(statement.table());
    List<TableVersionAssumption> assumptions = new ArrayList<>(checked().assumptions());
    if (assumptions.stream().noneMatch(read -> read.table().equals(table.name()))) {
      assumptions.add(
          new TableVersionAssumption(table.name(), table.layoutVersion(), OptionalLong.empty()));
    }
    return assumptions;
  }

  private AttemptResult run(AttemptContext context, Function<AttemptContext, StatementRows> answer)
      throws InterruptedException {
    TableManifest target = context.input(statement.table());
    DeletionVectorStages deleting = new DeletionVectorStages(query, target, statement.syntax());
    ExecutedPlan executed = context.run(plan, deleting);
    context.metrics().ran(deleting.metrics());
    Table table = target.table();
    TableChange.TableContents written =
        executed.output() instanceof ExecutedPlanOutput.Files(TableChange.TableContents files)
                && !files.files().isEmpty()
            ? files
            : TableChange.TableContents.empty(table.fields(), table.layout());
    TableChange.ChangeRows change =
        new TableChange.ChangeRows(
            TableChangeBuilder.append(
                table, written, table.statistics().rows() - deleting.deletedRows()),
            deleting.deletions(),
            deleting.dropped(),
            written.files().isEmpty() ? table.uniqueKeys() : List.of(),
            statement.syntax().privileges());
    boolean changesNothing = change.files().isEmpty() && change.dropped().isEmpty();
    return new AttemptResult(
        changesNothing ? Optional.empty() : Optional.of(change), answer.apply(context));
  }
}
