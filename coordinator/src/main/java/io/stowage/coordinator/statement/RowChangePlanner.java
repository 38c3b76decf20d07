package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.RowChangeQuery;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Plans DELETE, UPDATE and MERGE. The optimizer plans the query for the changes and the write of
 * the new rows, and {@link DeletionVectorStages} marks the old rows as deleted. No existing file is
 * rewritten.
 */
final class RowChangePlanner {
  private final PlanningSnapshot snapshot;
  private final SqlStatement.ChangeRows statement;
  private final List<ParameterValue> parameters;
  private final RowChangeQuery query;
  private final PlanWithReplanSettings plan;

  /** {@code bound} is the statement's query for the changes. */
  RowChangePlanner(
      PlanningSnapshot snapshot,
      OptimizerSettings settings,
      SqlStatement.ChangeRows statement,
      List<ParameterValue> parameters,
      LogicalQuery bound) {

    this.snapshot = snapshot;
    this.statement = statement;
    this.parameters = parameters;
    this.query = RowChangeQuery.of(bound, snapshot.tables().get(statement.table()));
    this.plan = snapshot.plan(query.query(), settings);
  }

  static PlannedStatement truncate(PlanningSnapshot snapshot, SqlStatement.Truncate truncate) {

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
        new JobReadWriteSet(
            snapshot.pinning(statement.table(), checked().assumptions()), statement.writes()),
        JobDemand.of(checked().plan(), snapshot.cluster().workers()),
        files(),
        Optional.of(new WriterClaim(snapshot.tables().get(statement.table()), files())),
        context -> run(context, answer));
  }

  private PinnedInputs.Selector files() {
    return snapshot.filesScannedBy(query.query());
  }

  private AttemptResult run(AttemptContext context, Function<AttemptContext, StatementRows> answer)
      throws InterruptedException {
    TableManifest target = context.input(statement.table());
    Map<Boolean, List<DataFile>> byCertainty =
        target.files().stream().collect(Collectors.partitioningBy(losesEveryRow(target)));
    List<DataFile> unread = Objects.requireNonNull(byCertainty.get(true));
    TableManifest scanned =
        unread.isEmpty()
            ? target
            : new TableManifest(target.table(), Objects.requireNonNull(byCertainty.get(false)));
    DeletionVectorStages deleting =
        new DeletionVectorStages(query, scanned, unread, statement.syntax());
    ExecutedPlan executed = context.runReplacingInput(plan, scanned, deleting);
    context.metrics().ran(deleting.metrics());
    Table table = target.table();
    TableChange.TableContents written =
        executed.output() instanceof ExecutedPlanOutput.Files(TableChange.TableContents files)
                && !files.files().isEmpty()
            ? files
            : TableChange.TableContents.empty(table.fields(), table.layout());
    long keptRows = table.statistics().rows() - deleting.deletedRows();
    TableChange.ChangeRows change =
        new TableChange.ChangeRows(
            TableChangeBuilder.append(table, written, keptRows),
            deleting.deletions(),
            deleting.dropped(),
            uniqueKeys(table, keptRows, written),
            statement.syntax().privileges());
    context.noteDependency(new TargetDependencies(snapshot, table).ofSelected(files(), context));
    boolean changesNothing = change.files().isEmpty() && change.dropped().isEmpty();
    return new AttemptResult(
        changesNothing ? Optional.empty() : Optional.of(change), answer.apply(context));
  }

  /** Tests whether a file can be dropped without being read, as when a DELETE names its day. */
  private Predicate<DataFile> losesEveryRow(TableManifest target) {
    return query
        .onlyScanOfDelete()
        .map(scan -> SubpartitionPruning.allPass(scan, target))
        .orElse(_ -> false);
  }

  private List<List<Integer>> uniqueKeys(
      Table table, long keptRows, TableChange.TableContents written) {
    if (written.files().isEmpty()) {
      return table.uniqueKeys();
    }
    if (keptRows == 0 && !written.uniqueKeys().isEmpty()) {
      return written.uniqueKeys();
    }
    return table.uniqueKeys().stream()
        .filter(
            key ->
                snapshot
                    .binder()
                    .keyEffects(statement, parameters)
                    .preserves(key, written.uniqueKeys(), written.statistics()))
        .toList();
  }
}
