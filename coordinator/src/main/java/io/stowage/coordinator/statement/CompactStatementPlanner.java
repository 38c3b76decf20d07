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
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.DataSize;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans ALTER TABLE ... COMPACT, which merges runs and small files without changing any row.
 *
 * <p>The job is one stage, with a task for each merge that {@link CompactionFileSelector} chooses.
 * The task runs on a worker that holds all its files, so there is nothing for the optimizer to
 * decide. It merges them in the table's order, or concatenates them if the table has none. As in
 * any write, the scan checks each file's layout stamp and the writer checks each row's routing and
 * order.
 */
record CompactStatementPlanner(
    Catalog catalog, PlanningSnapshot snapshot, SqlStatement.CompactTable statement) {
  /** The scan's number among the nodes of the stage, where the write is node 0. */
  private static final int SCAN_NODE = 1;

  PlannedStatement planStatement() {

    Table table = snapshot.tableWithAllLayouts(statement.table(), catalog);
    Optional<SecondLayout> staleJoin =
        statement.secondLayout().map(table::secondLayout).filter(it -> isStaleJoin(table, it));
    snapshot.requireTwoMachines(table.name());
    // Naming every second layout makes Begin report which files each of them covers.
    Map<String, Long> layouts =
        table.secondLayouts().stream()
            .collect(Collectors.toMap(SecondLayout::name, SecondLayout::version));
    var assumption =
        new TableVersionAssumption(
            table.name(), table.layoutVersion(), OptionalLong.empty(), layouts);
    return staleJoin.isPresent()
        ? new PlannedStatement(
            JobReadWriteSet.forMaintenance(assumption, JobPurpose.SECOND_LAYOUT),
            _ -> AttemptResult.of(emptying(table, staleJoin.get())))
        : new PlannedStatement(
            JobReadWriteSet.forMaintenance(assumption, JobPurpose.COMPACTION),
            context -> run(context, table));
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
    TableManifest whole = context.input(statement.table());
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
    List<TaskReport> reports =
        context.runStage(stageOf(input.table()), tasksOf(input.table(), merges), input);
    List<DataFile> written = new ArrayList<>();
    for (int task = 0; task < merges.size(); task++) {
      int partition = merges.get(task).files().getFirst().partition();
      reports.get(task).files().forEach(file -> written.add(file.inPartition(partition)));
    }
    List<FileId> replaced =
        merges.stream().flatMap(merge -> merge.files().stream()).map(DataFile::id).toList();
    return AttemptResult.of(replacing(input, replaced, written));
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

  private static PhysicalPlan stageOf(Table table) {
    List<Field> fields = table.fields();
    List<Integer> positions = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        positions.stream()
            .map(i -> new Column(i + 1, fields.get(i).name(), fields.get(i).type()))
            .toList();
    Layout layout = table.layout();
    // Declared, several unrouted partitions would be shared out among the tasks anew. Undeclared,
    // each task writes one file, which is given the partition of its inputs afterwards.
    Optional<TablePartitioning> declared =
        Optional.of(layout.partitioning())
            .filter(it -> !(it instanceof TablePartitioning.Unpartitioned(int count) && count > 1));
    LogicalWrite write =
        new LogicalWrite(table.name(), fields, columns, declared, layout.order(), List.of())
            .withSubpartitioning(layout.subpartitioning());
    DeliveredProperties sorted = new DeliveredProperties(Distribution.SCATTERED, write.order());
    TableScan scan =
        new TableScan(
            new Scan(table.name(), columns, positions, Literal.TRUE), List.of(RoutingInterval.ALL));
    return new PhysicalPlan(
        new TableWrite(write, layout, List.of()),
        List.of(new PhysicalPlan(scan, List.of(), sorted, DataSize.ZERO)),
        sorted,
        DataSize.ZERO);
  }

  private static List<TaskAssignment> tasksOf(Table table, List<FileMerge> merges) {
    Optional<Scheme> cuts = CompactionFileSelector.cutsOf(table.layout().partitioning());
    return merges.stream()
        .map(
            merge ->
                new TaskAssignment(
                    cuts,
                    cuts.isPresent() ? merge.partition() : 0,
                    Map.of(
                        SCAN_NODE,
                        new AssignedInput.Files(
                            table.name(), merge.files(), TaskInput.Portion.WHOLE)),
                    List.of(merge.worker())))
        .toList();
  }
}
