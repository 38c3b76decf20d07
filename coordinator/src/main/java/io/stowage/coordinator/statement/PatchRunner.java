package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.table.CompactionPolicy;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.adaptive.FinishedStageListener;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.patch.ChangedRows;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.patch.Patch;
import io.stowage.coordinator.patch.RecurringQuery;
import io.stowage.coordinator.request.IncrementalMode;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.Value;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.RowChangeQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs a patch. It first counts the outdated rows, which shows what the patch will cost. Until then
 * it may throw {@link FullRunNeeded}, and the job is planned again. It then marks those rows, and
 * writes the new ones.
 */
final class PatchRunner {
  private static final int MOST_DAYS = 1000;

  /** The write numbers its tasks from 0. */
  private static final int FIRST_DELETION_TASK = 1 << 23;

  private record Plans(
      RowChangeQuery rowIds, PlanWithReplanSettings deletion, PlanWithReplanSettings write) {}

  private final PlanningSnapshot snapshot;
  private final OptimizerSettings settings;
  private final RecurringQuery query;
  private final Table output;
  private final Map<String, ChangedRows> changed;
  private final Optional<Patch> patch;
  private final IncrementalMode mode;

  /** A patch by day has only this plan until it knows the days. */
  private final Optional<PlanWithReplanSettings> findDays;

  private Optional<Plans> plans;

  /** Without a {@code patch}, all rows are kept. */
  PatchRunner(
      PlanningSnapshot stored,
      OptimizerSettings settings,
      RecurringQuery query,
      Table output,
      Map<String, ChangedRows> changed,
      Optional<Patch> patch,
      IncrementalMode mode) {
    PlanningSnapshot all = stored;
    for (ChangedRows rows : changed.values()) {
      all = all.with(rows.removed().table()).with(rows.added().table());
    }
    this.snapshot = all;
    this.settings = settings;
    this.query = query;
    this.output = output;
    this.changed = changed;
    this.patch = patch;
    this.mode = mode;
    this.findDays =
        patch
            .filter(Patch::isByDay)
            .map(
                own ->
                    snapshot.plan(
                        own.changedKeys(MOST_DAYS + 1), settings.withSecondLayouts(false)));
    this.plans =
        patch.filter(own -> !own.isByDay()).map(own -> optimize(own.byPartitionKey(), settings));
  }

  String describe() {
    return patch
        .map(
            own ->
                "The table is patched: only the %s of %s whose inputs have changed are computed.%n"
                    .formatted(
                        own.isByDay() ? "days" : "values",
                        SqlIdentifiers.quote(output.fields().get(own.keyField()).name())))
        .orElse("The table keeps all its rows, because no input has changed.\n");
  }

  /** The plan for EXPLAIN to show, if there is anything to compute. */
  Optional<CheckedPlan> shownPlan() {
    return plans.map(Plans::write).or(() -> findDays).map(PlanWithReplanSettings::checked);
  }

  TableLookup tables() {
    return snapshot.tables();
  }

  PlannedStatement planStatement(Function<AttemptContext, StatementRows> answer) {
    snapshot.requireTwoMachines(output.name());
    return new PlannedStatement(
        new JobReadWriteSet(assumptions(), Optional.of(output.name())),
        shownPlan()
            .map(shown -> JobDemand.of(shown.plan(), snapshot.cluster().workers()))
            .orElse(JobDemand.NONE),
        context -> new AttemptResult(Optional.of(run(context)), answer.apply(context)));
  }

  private Plans optimize(Patch.Queries queries, OptimizerSettings wanted) {
    return new Plans(
        RowChangeQuery.of(queries.outdatedRows(), output),
        snapshot.plan(queries.outdatedRows(), wanted.withSecondLayouts(false)),
        snapshot.plan(queries.newRows(), wanted));
  }

  /** Every table must be just as it was planned, and the last run's versions must still be kept. */
  private List<TableVersionAssumption> assumptions() {
    List<Table> exact = new ArrayList<>(List.of(output));
    query.tables().forEach(name -> exact.add(tables().get(name)));
    changed.forEach((name, rows) -> exact.add(rows.removed().table().named(pastName(name, rows))));
    return Stream.concat(
            exact.stream()
                .map(
                    table ->
                        new TableVersionAssumption(
                            table.name(),
                            table.layoutVersion(),
                            OptionalLong.of(table.dataVersion()))),
            shownPlan().stream()
                .flatMap(plan -> plan.assumptions().stream())
                .filter(read -> !read.secondLayouts().isEmpty()))
        .toList();
  }

  private static String pastName(String table, ChangedRows rows) {
    return new PastTableName(table, true, rows.removed().table().dataVersion()).toString();
  }

  private TableChange run(AttemptContext context) throws InterruptedException {
    // A compaction may have replaced the files that the planner saw.
    List<TableManifest> changes =
        changed.entrySet().stream()
            .flatMap(
                each ->
                    ChangedRows.between(
                            each.getKey(),
                            context.input(pastName(each.getKey(), each.getValue())),
                            context.input(each.getKey()))
                        .both())
            .toList();
    FullRunNeeded.unless(
        changes.stream()
            .map(TableManifest::table)
            .allMatch(
                pinned ->
                    pinned.statistics().rows() == tables().get(pinned.name()).statistics().rows()),
        "an input has just been compacted");
    if (findDays.isPresent()) {
      planDays(context.runSideQuery(findDays.get(), changes), context);
    }
    if (plans.isEmpty()) {
      context.metrics().ran(JobMetrics.NONE);
      return change(context, List.of(), List.of(), output.statistics().rows(), Optional.empty());
    }
    TableManifest target = context.input(output.name());
    var deleting = DeletionVectorStages.ofDelete(plans.get().rowIds(), target);
    // Ids that were exchanged in vain would come on top of the full run's bytes.
    FinishedStageListener unlessDear =
        (stage, dispatcher, data, thresholds) -> {
          FullRunNeeded.unless(
              mode == IncrementalMode.ALWAYS
                  || !deleting.computesChanges(stage)
                  || isCheaper(
                      target, DeletionVectorStages.scannedFiles(data), stage.output().rows()),
              "too many of its rows are outdated");
          deleting.finished(stage, dispatcher, data, thresholds);
        };
    var _ = context.run(plans.get().deletion(), changes, FIRST_DELETION_TASK, unlessDear);
    context.metrics().ran(deleting.metrics());
    ExecutedPlan executed =
        context.run(plans.get().write(), changes, 0, FinishedStageListener.NONE);
    return change(
        context,
        deleting.deletions(),
        deleting.dropped(),
        output.statistics().rows() - deleting.deletedRows(),
        executed.output() instanceof ExecutedPlanOutput.Files(TableChange.TableContents files)
                && !files.files().isEmpty()
            ? Optional.of(files)
            : Optional.empty());
  }

  private void planDays(List<List<Value>> days, AttemptContext context) {
    FullRunNeeded.unless(days.size() <= MOST_DAYS, "too many days have changed");
    if (!days.isEmpty()) {
      plans =
          Optional.of(
              context
                  .metrics()
                  .planning(
                      () ->
                          optimize(
                              patch
                                  .orElseThrow()
                                  .byDays(days.stream().map(List::getFirst).toList()),
                              settings.withSecondLayouts(false))));
    }
  }

  /**
   * Whether under half of the rows are written again, by the patch or by a compaction that it
   * causes. The outdated rows are taken to be spread evenly over the files that were scanned for
   * them.
   */
  private static boolean isCheaper(TableManifest target, Set<FileId> scanned, long outdated) {
    List<DataFile> files =
        target.files().stream().filter(file -> scanned.contains(file.id())).toList();
    double share = (double) outdated / Math.max(1, files.stream().mapToLong(DataFile::rows).sum());
    long rewritten = outdated;
    for (DataFile file : files) {
      long lost = Math.round(share * (double) file.rows());
      if (lost > 0 && CompactionPolicy.MINOR.purges(file.deletedRows() + lost, file.storedRows())) {
        rewritten += file.rows() - lost;
      }
    }
    return 2 * rewritten < target.table().statistics().rows();
  }

  private TableChange change(
      AttemptContext context,
      List<TableChange.ChangeRows.Deletion> deletions,
      List<FileId> dropped,
      long keptRows,
      Optional<TableChange.TableContents> written) {
    context.metrics().reused(keptRows);
    return new TableChange.ChangeRows(
        TableChangeBuilder.append(
            output,
            written.orElseGet(
                () -> TableChange.TableContents.empty(output.fields(), output.layout())),
            keptRows),
        deletions,
        dropped,
        written.map(this::uniqueKeysWith).orElse(output.uniqueKeys()),
        List.of(),
        Optional.of(query.recipe(tables()::get)));
  }

  /** The kept rows and the new ones differ in the patch's key, and perhaps in nothing else. */
  private List<List<Integer>> uniqueKeysWith(TableChange.TableContents written) {
    return output.uniqueKeys().stream()
        .filter(
            key ->
                key.contains(patch.orElseThrow().keyField())
                    && written.uniqueKeys().stream().anyMatch(key::containsAll))
        .toList();
  }
}
