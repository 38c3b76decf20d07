package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.NamedSubpartition;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Plans ALTER TABLE ... DROP SUBPARTITION and REPLACE SUBPARTITION. One commit drops the files that
 * have the value, unread, and adds the new ones. No other file is touched.
 */
record ReplaceSubpartitionPlanner(
    PlanningSnapshot snapshot, SqlStatement.ReplaceSubpartition statement) {
  /** {@code newRows} is the query that writes them, if there are any. */
  PlannedStatement plan(Optional<LogicalQuery> newRows, OptimizerSettings settings) {
    Optional<PlanWithReplanSettings> insert = newRows.map(query -> snapshot.plan(query, settings));
    Table table = snapshot.tables().get(statement.table());
    Subpartitioning subpartitioning =
        table
            .layout()
            .subpartitioning()
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "table \"%s\" has no subpartitions; use DELETE".formatted(table.name())));
    NamedSubpartition named =
        NamedSubpartition.of(
            statement.value(), subpartitioning, table.fields(), snapshot.cluster());
    insert.ifPresent(_ -> snapshot.requireTwoMachines(table.name()));
    List<TableVersionAssumption> assumptions =
        snapshot.pinning(
            table.name(), insert.map(plan -> plan.checked().assumptions()).orElse(List.of()));
    var dependencies = new TargetDependencies(snapshot, table);
    boolean readsOthers =
        statement
            .newRows()
            .filter(rows -> !dependencies.readsOnlyOwnSubpartitions(rows))
            .isPresent();
    PinnedInputs.Selector files =
        filesOf(
            named,
            newRows.map(snapshot::filesScannedBy).orElse(ScannedFileSelector.NO_SCANS),
            readsOthers);
    return new PlannedStatement(
        new JobReadWriteSet(
            assumptions,
            statement.writes(),
            JobPurpose.ORDINARY,
            Map.of(),
            Optional.of(PlanPrinter.bare().expr(named.value()))),
        insert
            .map(plan -> JobDemand.of(plan.checked().plan(), snapshot.cluster().workers()))
            .orElse(JobDemand.NONE),
        files,
        Optional.of(new WriterClaim(table, files)),
        context -> {
          context.noteDependency(
              !readsOthers
                      && (subpartitioning.type().isInteger()
                          || subpartitioning.type().isDateOrTime())
                  ? Optional.of(SubpartitionDependency.only(List.of(named.value().value())))
                  : dependencies.ofSelected(files, context));
          return run(named, insert, context);
        });
  }

  /** Of the target, the files that are dropped and any others that the query needs. */
  private PinnedInputs.Selector filesOf(
      NamedSubpartition named, ScannedFileSelector scanned, boolean readsOthers) {
    return (table, subpartitions) -> {
      FileSelection read = scanned.select(table, subpartitions);
      if (!table.name().equals(statement.table())) {
        return read;
      }
      FileSelection dropped =
          subpartitions
              .filter(
                  all -> !table.layout().subpartitioning().orElseThrow().mayBeStale(all.stream()))
              .map(
                  all ->
                      Stream.concat(
                          all.stream().filter(named::names), Stream.of(named.value().value())))
              .map(values -> FileSelection.of(values.toList()))
              .orElse(FileSelection.ALL);
      return readsOthers && scanned.scansOf(table).findAny().isPresent()
          ? dropped.or(read)
          : dropped;
    };
  }

  private AttemptResult run(
      NamedSubpartition named, Optional<PlanWithReplanSettings> insert, AttemptContext context)
      throws InterruptedException {
    TableManifest target = context.input(statement.table());
    Table table = target.table();
    if (target.subpartitionsMayBeStale()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the subpartitions of table \"%s\" were declared by an earlier release, and a function of theirs has been corrected since; use DELETE, or declare them again with ALTER TABLE ... SET SUBPARTITIONED BY"
              .formatted(table.name()));
    }
    TableChange.TableContents written =
        insert.isPresent()
                && context.run(insert.get()).output()
                    instanceof ExecutedPlanOutput.Files(TableChange.TableContents files)
                && !files.files().isEmpty()
            ? files
            : TableChange.TableContents.empty(table.fields(), table.layout());
    if (!written.files().stream().allMatch(named::has)) {
      throw new StowageException(
          SqlState.CHECK_VIOLATION,
          "some of the new rows do not belong to subpartition %s of table \"%s\"; filter the query"
              .formatted(PlanPrinter.bare().expr(named.value()), table.name()));
    }
    List<DataFile> dropped = target.files().stream().filter(named::has).toList();
    if (dropped.isEmpty() && written.files().isEmpty()) {
      return AttemptResult.NOTHING;
    }
    long keptRows = table.statistics().rows() - dropped.stream().mapToLong(DataFile::rows).sum();
    return AttemptResult.of(
        new TableChange.ChangeRows(
            TableChangeBuilder.append(table, written, keptRows),
            List.of(),
            dropped.stream().map(DataFile::id).toList(),
            written.files().isEmpty() ? table.uniqueKeys() : List.of(),
            List.of(Privilege.DELETE, Privilege.INSERT)));
  }
}
