package io.stowage.coordinator.statement;

import io.stowage.catalog.table.CompactionFileSelector;
import io.stowage.catalog.table.CompactionFileSelector.FileMerge;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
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
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * One stage with a task for each merge of files. The task runs on a worker that holds all its
 * files, so there is nothing for the optimizer to decide. It merges them in the table's order, or
 * concatenates them if the table has none. As in any write, the scan checks each file's layout
 * stamp and the writer checks each row's routing and order.
 */
record FileMergeStage(TableManifest input, List<FileMerge> merges) {
  /** The scan's number among the nodes of the stage, where the write is node 0. */
  private static final int SCAN_NODE = 1;

  List<FileId> replaced() {
    return merges.stream().flatMap(merge -> merge.files().stream()).map(DataFile::id).toList();
  }

  /** Returns the new files. Their layout is the table's, perhaps with more partitions. */
  List<DataFile> run(AttemptContext context, Layout layout) throws InterruptedException {
    List<TaskReport> reports =
        context.runStage(stageOf(input.table(), layout), tasksOf(input.table(), merges), input);
    List<DataFile> written = new ArrayList<>();
    for (int task = 0; task < merges.size(); task++) {
      int partition = merges.get(task).files().getFirst().partition();
      reports.get(task).files().forEach(file -> written.add(file.inPartition(partition)));
    }
    return written;
  }

  private static PhysicalPlan stageOf(Table table, Layout layout) {
    List<Field> fields = table.fields();
    List<Integer> positions = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        positions.stream()
            .map(i -> new Column(i + 1, fields.get(i).name(), fields.get(i).type()))
            .toList();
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
