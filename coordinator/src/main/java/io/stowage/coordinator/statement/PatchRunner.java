package io.stowage.coordinator.statement;

import com.google.common.collect.Maps;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.table.CompactionPolicy;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.adaptive.ExtraOperators;
import io.stowage.coordinator.adaptive.FinishedStageListener;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.patch.ChangedRows;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.patch.Patch;
import io.stowage.coordinator.patch.RecurringQuery;
import io.stowage.coordinator.request.IncrementalMode;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.LogicalQuery;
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
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs a patch. It first counts the outdated rows, which shows what the patch will cost. It then
 * marks those rows, and writes the new ones. Only that write may exchange rows, as {@link
 * ExtraOperators} allows. Until it does, {@link FullRunNeeded} has the job planned again.
 */
final class PatchRunner {
  private static final int MOST_DAYS = 1000;
  private static final String DATA_EXCEPTION = "22";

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
    this.snapshot = stored.with(changed.values().stream().flatMap(ChangedRows::both).toList());
    this.settings = settings;
    this.query = query;
    this.output = output;
    this.changed = changed;
    this.patch = patch;
    this.mode = mode;
    this.findDays = patch.filter(Patch::isByDay).map(own -> planInPlace(own.changedKeys()));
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
    Patch own = patch.orElseThrow();
    return new Plans(
        RowChangeQuery.of(queries.outdatedRows(), output),
        planInPlace(queries.outdatedRows()).withoutSplits(),
        snapshot
            .planAsWritten(queries.newRows(), wanted)
            .inPatch(ExtraOperators.on(own.ownColumns(), !own.declaresLayout())));
  }

  /** Plans a query that a full run does not have, and that may therefore move nothing. */
  private PlanWithReplanSettings planInPlace(LogicalQuery extra) {
    PlanWithReplanSettings plan =
        snapshot.planAsWritten(extra, settings.withSecondLayouts(false).withBroadcast(false));
    if (plan.checked().plan().nodes().anyMatch(node -> node.operator() instanceof Exchange)) {
      throw FullRunNeeded.overByteBound();
    }
    return plan.inPatch(ExtraOperators.all());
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

  /**
   * A patch computes its key also for rows that the query drops, so only a full run may fail on a
   * value.
   */
  private TableChange run(AttemptContext context) throws InterruptedException {
    try {
      return replaceRows(context);
    } catch (StowageException e) {
      FullRunNeeded.unless(
          !e.state().code().startsWith(DATA_EXCEPTION), "its patch failed on a value");
      throw e;
    }
  }

  private TableChange replaceRows(AttemptContext context) throws InterruptedException {
    // A compaction may have replaced the files that the planner saw.
    List<TableManifest> changes =
        changed.entrySet().stream()
            .flatMap(
                each ->
                    ChangedRows.between(
                            each.getKey(),
                            context.input(pastName(each.getKey(), each.getValue())),
                            context.input(each.getKey()),
                            each.getValue().inOneLineage())
                        .both())
            .toList();
    FullRunNeeded.unless(
        changes.stream()
            .map(TableManifest::table)
            .allMatch(
                pinned ->
                    pinned.statistics().rows() == tables().get(pinned.name()).statistics().rows()),
        "an input has just been compacted");

    FullRunNeeded.unless(
        new KeptFilesCheck(context).canAllBeRead(context.input(output.name()).files()),
        "a file of its output cannot be read");
    if (findDays.isPresent()) {
      planDays(context.fetchDistinctRows(findDays.get(), changes, MOST_DAYS + 1), context);
    }
    if (plans.isEmpty()) {
      context.metrics().ran(JobMetrics.NONE);
      return change(context, List.of(), List.of(), output.statistics().rows(), Optional.empty());
    }
    TableManifest target = context.input(output.name());
    var deleting = DeletionVectorStages.ofDelete(plans.get().rowIds(), target);
    FinishedStageListener unlessDear =
        (stage, dispatcher, _, thresholds) -> {
          if (deleting.computesChanges(stage)) {
            FullRunNeeded.unless(
                mode == IncrementalMode.ALWAYS
                    || 2 * stage.output().rows() < output.statistics().rows(),
                "too many of its rows are outdated");
            if (!deleting.writeInPlace(stage, dispatcher, thresholds)) {
              throw FullRunNeeded.overByteBound();
            }
          }
        };
    var _ = context.run(plans.get().deletion(), changes, FIRST_DELETION_TASK, unlessDear);
    context.metrics().ran(deleting.metrics());
    FullRunNeeded.unless(
        mode == IncrementalMode.ALWAYS
            || 2 * rewrittenRows(target, deleting) < output.statistics().rows(),
        "too many of its rows would be due for compaction");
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

  /** The rows that are written again, by the patch or by a compaction that it causes. */
  private static long rewrittenRows(TableManifest target, DeletionVectorStages deleting) {
    Map<FileId, DataFile> files = Maps.uniqueIndex(target.files(), DataFile::id);
    return deleting.deletedRows()
        + deleting.deletions().stream()
            .map(
                each ->
                    Objects.requireNonNull(files.get(each.file()))
                        .withDeletionVector(Optional.of(each.vector())))
            .filter(file -> CompactionPolicy.MINOR.purges(file.deletedRows(), file.storedRows()))
            .mapToLong(DataFile::rows)
            .sum();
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
