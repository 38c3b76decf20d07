package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.coordinator.adaptive.FinishedStageListener;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.DeletionTaskPlanner;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.TaskPlanner;
import io.stowage.coordinator.taskplanning.TaskPlanningResult;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.sql.bind.RowChangeQuery;
import io.stowage.sql.syntax.RowChangeSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Deletes the rows that a DELETE, UPDATE or MERGE has found. As soon as the changes are computed,
 * one stage picks out their row ids, and a second brings those to the holders of their files, which
 * write the deletion vectors. Every planner does this alike, so the exchange is its own naive twin.
 */
final class DeletionVectorStages implements FinishedStageListener {
  /** These stages have ids of their own, apart from the plan's. */
  private static final int ROW_IDS_STAGE = 1 << 22;

  private static final int WRITE_STAGE = ROW_IDS_STAGE + 1;
  private static final Column ROW_ID = new Column(1, "row_id", DataType.BIGINT);

  private final RowChangeQuery query;
  private final TableManifest target;
  private final RowChangeSyntax.Verb verb;
  private final boolean writesRows;
  private final boolean deletesRows;
  private final List<TableChange.ChangeRows.Deletion> deletions = new ArrayList<>();
  private final List<FileId> dropped = new ArrayList<>();
  private TaskCounters counters = TaskCounters.ZERO;
  private OptionalLong changes = OptionalLong.empty();
  private long deletedRows;

  /**
   * The plan reads {@code target}. The table's further files, {@code unread}, lose all their rows.
   */
  DeletionVectorStages(
      RowChangeQuery query, TableManifest target, List<DataFile> unread, RowChangeSyntax syntax) {
    this(query, target, unread, syntax.verb(), syntax.writesRows(), syntax.deletesRows());
  }

  private DeletionVectorStages(
      RowChangeQuery query,
      TableManifest target,
      List<DataFile> unread,
      RowChangeSyntax.Verb verb,
      boolean writesRows,
      boolean deletesRows) {
    unread.forEach(file -> dropped.add(file.id()));
    this.deletedRows = unread.stream().mapToLong(DataFile::rows).sum();
    this.query = query;
    this.target = target;
    this.verb = verb;
    this.writesRows = writesRows;
    this.deletesRows = deletesRows;
  }

  /** For a query that gives nothing but the ids of the rows to delete. */
  static DeletionVectorStages ofDelete(RowChangeQuery query, TableManifest target) {
    return new DeletionVectorStages(
        query, target, List.of(), RowChangeSyntax.Verb.DELETE, false, true);
  }

  List<TableChange.ChangeRows.Deletion> deletions() {
    return List.copyOf(deletions);
  }

  /** The files that have lost all their rows. */
  List<FileId> dropped() {
    return List.copyOf(dropped);
  }

  long deletedRows() {
    return deletedRows;
  }

  /** What these stages cost. Its output rows are those that the statement's command tag counts. */
  JobMetrics metrics() {
    long found =
        changes.orElseThrow(() -> new IllegalStateException("no stage computed the changes"));
    return JobMetrics.ofNaiveExchange(counters, writesRows ? found : deletedRows);
  }

  @Override
  public void finished(
      StageExecution stage,
      TaskDispatcher dispatcher,
      AttemptDataTracker data,
      AdaptiveThresholds thresholds)
      throws InterruptedException {
    if (!computesChanges(stage)) {
      return;
    }
    changes = OptionalLong.of(stage.output().rows());
    if (stage.output().rows() == 0 || !deletesRows) {
      return;
    }
    StageExecution rowIds = writesRows ? selectRowIds(stage, dispatcher, data, thresholds) : stage;
    if (rowIds.output().rows() > 0) {
      List<TaskAssignment> tasks =
          DeletionTaskPlanner.plan(
              target,
              scannedFiles(data),
              rowIds.id(),
              data,
              dispatcher.taskPlacement().footprint());
      long before = deletedRows;
      var exchange =
          new Exchange(
              new ExchangeKind.Repartition(tasks.getFirst().cuts().orElseThrow(), List.of(ROW_ID)));
      write(PhysicalPlan.scattered(exchange, scanOf(rowIds)), tasks, dispatcher, thresholds);
      requireEachRowOnce(rowIds.output().rows(), deletedRows - before);
    }
  }

  @Override
  public boolean reads(int outputId) {
    return query.changes().equals(OptionalInt.of(outputId));
  }

  /**
   * In place of {@link #finished}, for a query that has moved no row: the workers that have found
   * the ids write the vectors. Returns false, and does nothing, if a file's ids are on two workers.
   */
  boolean writeInPlace(
      StageExecution rowIds, TaskDispatcher dispatcher, AdaptiveThresholds thresholds)
      throws InterruptedException {
    changes = OptionalLong.of(rowIds.output().rows());
    Optional<List<TaskAssignment>> tasks =
        DeletionTaskPlanner.planInPlace(
            target, rowIds.id(), rowIds.assignments(), rowIds.taskOutputs());
    if (tasks.isPresent() && rowIds.output().rows() > 0) {
      write(scanOf(rowIds), tasks.get(), dispatcher, thresholds);
    }
    return tasks.isPresent();
  }

  boolean computesChanges(StageExecution stage) {
    return query.changes().isPresent()
        ? reads(stage.id())
        : stage.plan().operator() instanceof ResultSink;
  }

  /** Leaves out the inserted rows, which have no id, where the changes are. */
  private StageExecution selectRowIds(
      StageExecution all,
      TaskDispatcher dispatcher,
      AttemptDataTracker data,
      AdaptiveThresholds thresholds)
      throws InterruptedException {
    dispatcher.recomputeLostOutputs(List.of(all.id()));
    PhysicalPlan plan =
        PhysicalPlan.scattered(
            new Filter(FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, ROW_ID)),
            PhysicalPlan.scattered(
                new MaterializedScan(all.id(), List.of(ROW_ID), List.of(query.rowIdPosition()))));
    var planned =
        (TaskPlanningResult.Planned)
            TaskPlanner.plan(plan, data, dispatcher.taskPlacement(), Long.MAX_VALUE);
    StageExecution stage =
        new StageExecution(ROW_IDS_STAGE, plan, Optional.empty(), planned.assignments());
    run(stage, dispatcher, thresholds);
    return stage;
  }

  /** The files from which tasks have read row ids. The others cannot lose a row. */
  private static Set<FileId> scannedFiles(AttemptDataTracker data) {
    return data.stages().stream()
        .flatMap(stage -> stage.assignments().stream())
        .flatMap(DeletionTaskPlanner::filesWithRowIds)
        .map(DataFile::id)
        .collect(Collectors.toSet());
  }

  private static PhysicalPlan scanOf(StageExecution rowIds) {
    return PhysicalPlan.scattered(MaterializedScan.whole(rowIds.id(), List.of(ROW_ID)));
  }

  private void write(
      PhysicalPlan rowIds,
      List<TaskAssignment> tasks,
      TaskDispatcher dispatcher,
      AdaptiveThresholds thresholds)
      throws InterruptedException {
    PhysicalPlan plan =
        PhysicalPlan.scattered(new DeletionVectorWrite(target.table().name()), rowIds);
    var stage = new StageExecution(WRITE_STAGE, plan, Optional.empty(), tasks);
    run(stage, dispatcher, thresholds);
    collect(stage);
  }

  private void run(StageExecution stage, TaskDispatcher dispatcher, AdaptiveThresholds thresholds)
      throws InterruptedException {
    dispatcher.run(List.of(stage), thresholds.relayLimits());
    counters =
        stage.reports().stream().map(TaskReport::counters).reduce(counters, TaskCounters::plus);
  }

  private void collect(StageExecution write) {
    List<TaskReport> reports = write.reports();
    for (int task = 0; task < reports.size(); task++) {
      var input =
          (AssignedInput.Files)
              Objects.requireNonNull(
                  write.assignments().get(task).inputs().get(DeletionTaskPlanner.WRITE_NODE));
      for (DataFile vector : reports.get(task).files()) {
        DataFile file = input.files().get(vector.id().sequence());
        deletedRows += vector.rows() - file.deletedRows();
        if (vector.rows() == file.storedRows()) {
          dropped.add(file.id());
        } else {
          deletions.add(new TableChange.ChangeRows.Deletion(file.id(), vector));
        }
      }
    }
  }

  /** A row that was named twice was added to its vector once. Only DELETE may do that. */
  private void requireEachRowOnce(long named, long deleted) {
    if (named != deleted && verb != RowChangeSyntax.Verb.DELETE) {
      throw new StowageException(
          SqlState.CARDINALITY_VIOLATION,
          "%s command cannot affect row a second time; make sure that at most one source row matches each row of \"%s\""
              .formatted(verb, target.table().name()));
    }
  }
}
