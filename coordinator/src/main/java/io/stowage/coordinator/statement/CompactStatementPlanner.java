package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.table.CompactionFileSelector;
import io.stowage.catalog.table.CompactionFileSelector.FileMerge;
import io.stowage.catalog.table.CompactionPolicy;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Plans ALTER TABLE ... COMPACT, which merges runs and small files without changing any row.
 *
 * <p>The job is one {@link FileMergeStage}, with the merges that {@link CompactionFileSelector}
 * chooses.
 */
record CompactStatementPlanner(
    Catalog catalog, PlanningSnapshot snapshot, SqlStatement.CompactTable statement) {
  PlannedStatement planStatement() {

    Table table = snapshot.tableWithAllLayouts(statement.table(), catalog);
    Optional<SecondLayout> staleJoin =
        statement.secondLayout().map(table::secondLayout).filter(it -> isStaleJoin(table, it));
    snapshot.requireTwoMachines(table.name());
    TableVersionAssumption assumption = withAllLayouts(table);
    return staleJoin.isPresent()
        ? new PlannedStatement(
            JobReadWriteSet.forMaintenance(assumption, JobPurpose.SECOND_LAYOUT),
            _ -> AttemptResult.of(emptying(table, staleJoin.get())))
        : new PlannedStatement(
            JobReadWriteSet.forMaintenance(assumption, JobPurpose.COMPACTION),
            context -> run(context, table));
  }

  /** Naming every second layout makes Begin report which files each of them covers. */
  static TableVersionAssumption withAllLayouts(Table table) {
    Map<String, Long> layouts =
        table.secondLayouts().stream()
            .collect(Collectors.toMap(SecondLayout::name, SecondLayout::version));
    return new TableVersionAssumption(
        table.name(), table.layoutVersion(), OptionalLong.empty(), layouts);
  }

  private boolean isStaleJoin(Table table, SecondLayout layout) {
    NamedStoredJoin stored = new NamedStoredJoin(table, layout);
    return layout.isJoin() && !stored.isCurrent(catalog.tables(Set.of(stored.partnerName())));
  }

  /** No job can read the rows of a stale join, so compacting it leaves none of them. */
  private static TableChange emptying(Table table, SecondLayout layout) {
    return new TableChange.BuildLayout(
        layout.name(),
        OptionalLong.of(layout.version()),
        layout.fields(),
        layout.omittedKeys(),
        layout.automatic(),
        TableChange.TableContents.empty(layout.asTable(table).fields(), layout.layout()),
        layout.join().map(StoredJoin::neverCurrent));
  }

  private AttemptResult run(AttemptContext context, Table table) throws InterruptedException {
    TableManifest pinned = context.input(statement.table());
    // The files of a second layout get no third copy.
    TableManifest whole =
        statement.secondLayout().isPresent()
            ? pinned
            : ThirdCopyAwaiter.await(pinned, catalog, context.topologyAtStart());
    TableManifest input = whole.part(TablePart.filesOf(statement.secondLayout()));
    TableGoals stated = catalog.call(new CatalogQuery.ReadGoals(statement.table()));
    TableGoals goals =
        statement.erases() ? stated.erasingThrough(whole.table().dataVersion()) : stated;
    Predicate<DataFile> due = goals.dueFiles(statement.secondLayout().map(table::secondLayout));
    CompactionPolicy policy = statement.minor() ? CompactionPolicy.MINOR : CompactionPolicy.MAJOR;
    List<FileMerge> merges =
        new CompactionFileSelector(
                policy, context.topologyAtStart(), context.recentlyUnreachable(), due)
            .select(input);
    if (merges.isEmpty()) {
      if (input.files().stream().anyMatch(due)) {
        throw new WorkersUnavailableException(
            SqlState.INSUFFICIENT_RESOURCES,
            "what was deleted from table \"%s\" cannot be erased while copies of its files are missing; try again when its workers are up"
                .formatted(table.name()));
      }
      // Stored joins and open transactions may still have what the table itself has given up.
      return goals.erasedThrough() == stated.erasedThrough()
          ? AttemptResult.NOTHING
          : AttemptResult.of(replacing(input, List.of(), List.of()));
    }
    var stage = new FileMergeStage(input, merges);
    return AttemptResult.of(
        replacing(input, stage.replaced(), stage.run(context, input.table().layout())));
  }

  private TableChange replacing(
      TableManifest input, List<FileId> replaced, List<DataFile> written) {
    return new TableChange.Compact(
        statement.secondLayout(),
        replaced,
        written,
        statement.erases(),
        input.subpartitionsMayBeStale());
  }
}
