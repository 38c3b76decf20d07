package io.stowage.execution.task;

import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.storage.read.DataFileScanFactory;
import io.stowage.storage.read.PreparedScan;
import io.stowage.storage.read.PushdownPredicate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the operators that one task reads at the leaves of its plan, restricted to the task's
 * interval.
 */
final class LeafOperatorFactory {
  private final Stage stage;
  private final Task task;
  private final DataFileScanFactory reader;
  private final TaskOutputReader inputs;
  private final ExternalScanFactory externalScans;

  LeafOperatorFactory(Stage stage, Task task, DataFileScanFactory reader, TaskOutputReader inputs) {
    this.stage = stage;
    this.task = task;
    this.reader = reader;
    this.inputs = inputs;
    this.externalScans = new ExternalScanFactory(stage, task);
  }

  /** Whether the task names any leaf at or below a node. */
  boolean namesAnyOf(NumberedPlanNode node) {
    return IntStream.range(node.number(), node.end()).anyMatch(task.sources()::containsKey);
  }

  /** The task's number among the partitions of its stage. */
  int partition() {
    return task.partition();
  }

  TaskInput.Portion portion(NumberedPlanNode node) {
    return source(node, TaskInput.Portion.class);
  }

  /** A stream for each of a scan's files. */
  List<BatchOperator> files(
      TaskContext context, NumberedPlanNode node, Scan scan, List<PushdownPredicate> predicates) {
    if (source(node, TaskInput.class) instanceof TaskInput.External external) {
      return externalScans.splits(context, node, scan, external, predicates);
    }
    return storedFiles(
        context, node, withinSplit(context, scan, source(node, TaskInput.Files.class)), predicates);
  }

  /** The scan of only the task's range of the sort key, if it has one. */
  private Scan withinSplit(TaskContext context, Scan scan, TaskInput.Files source) {
    if (source.keysOf().isEmpty()) {
      return scan;
    }
    int guide = source.keysOf().getAsInt();
    Scan guiding =
        ((TableScan) stage.plan().nodes().skip(guide).findFirst().orElseThrow().operator()).scan();
    DataFile file =
        Collections.max(
            ((TaskInput.Files) Objects.requireNonNull(task.sources().get(guide))).files(),
            Comparator.comparingLong(DataFile::rows));
    Column key = sortKeyOf(guiding);
    Scan keys =
        new Scan(
            guiding.table(),
            List.of(key),
            List.of(guiding.fields().get(guiding.columns().indexOf(key))),
            Literal.TRUE);
    SortKeyRange range =
        SortKeyRange.of(
            source.portion(),
            portion ->
                new FileScanOperator(
                    context,
                    keys,
                    () -> reader.open(new PreparedScan(shapeOf(keys), keys), file, portion, 0)));
    return scan.withFilter(
        Expr.and(
            Stream.of(range.containing(sortKeyOf(scan)), scan.filter())
                .flatMap(condition -> condition.conjuncts().stream())
                .toList()));
  }

  private Column sortKeyOf(Scan scan) {
    return scan.columnOf(shapeOf(scan).layout().order().getFirst().field()).orElseThrow();
  }

  private Stage.FieldsAndLayout shapeOf(Scan scan) {
    return Objects.requireNonNull(
        stage.tables().get(scan.table()), "the stage lacks a table's shape");
  }

  private List<BatchOperator> storedFiles(
      TaskContext context, NumberedPlanNode node, Scan scan, List<PushdownPredicate> predicates) {
    Stage.FieldsAndLayout shape = shapeOf(scan);
    PreparedScan spec = new PreparedScan(shape, scan, predicates);
    List<BatchOperator> streams = new ArrayList<>();
    TaskInput.Files source = source(node, TaskInput.Files.class);
    for (DataFile file : source.files()) {
      long firstRowId = scan.readsRowIds() ? source.firstRowIds().get(streams.size()) : 0;
      if (shape.layout().partitioning() instanceof TablePartitioning.Partitioned spread
          && reachesBeyond(node, file.interval())) {
        Scan wider = withFields(scan, spread.keys(), shape);
        List<ColumnOrLiteral> keys =
            spread.keys().stream()
                .<ColumnOrLiteral>map(key -> wider.columnOf(key).orElseThrow())
                .toList();
        PreparedScan withKeys = new PreparedScan(shape, wider, predicates);
        BatchOperator all =
            new FileScanOperator(
                context, wider, () -> reader.open(withKeys, file, source.rowGroups(), firstRowId));
        Distribution.Partitioned routed = new Distribution.Partitioned(spread.scheme(), keys, true);
        streams.add(ProjectOperator.keeping(scan.columns(), inside(routed, file.interval(), all)));
      } else {
        streams.add(
            new FileScanOperator(
                context, scan, () -> reader.open(spec, file, source.rowGroups(), firstRowId)));
      }
    }
    return streams;
  }

  /** Must be called once the task has produced all its rows, and before they are used. */
  void verifyUnreadRows(TaskContext context, NumberedPlanNode root) {
    externalScans.verifyUnreadRows(context, root);
  }

  /** Returns a stream for each task output or sender of a materialized scan or an exchange. */
  List<BatchOperator> materialized(TaskContext context, NumberedPlanNode node) {
    NumberedPlanNode scanNode = node.inputs().isEmpty() ? node : node.input();
    MaterializedScan scan = (MaterializedScan) scanNode.plan().operator();
    if (source(node, TaskInput.class) instanceof TaskInput.Senders) {
      return inputs.senders(context, node.number(), scan);
    }
    List<BatchOperator> streams = new ArrayList<>();
    for (TaskOutput output : source(node, TaskInput.TaskOutputs.class).outputs()) {
      BatchOperator all = inputs.taskOutput(context, node.number(), scan, output);
      streams.add(
          scanNode.plan().distribution() instanceof Distribution.Partitioned partitioned
                  && reachesBeyond(scanNode, output.interval())
              ? inside(partitioned, output.interval(), all)
              : all);
    }
    return streams;
  }

  /** Whether a file or task output of this leaf may have rows that belong to another task. */
  private boolean reachesBeyond(NumberedPlanNode leaf, RoutingInterval interval) {
    return leaf.plan().distribution() instanceof Distribution.Partitioned
        && stage
            .cuts()
            .filter(cuts -> !cuts.interval(task.partition()).contains(interval, cuts.routing()))
            .isPresent();
  }

  private BatchOperator inside(
      Distribution.Partitioned spread, RoutingInterval whole, BatchOperator rows) {
    TaskKeyRangeFilter cut =
        new TaskKeyRangeFilter(
            spread, whole, stage.cuts().orElseThrow(), task.partition(), rows.columns());
    return new FilterOperator(cut::apply, rows);
  }

  /** The scan, with further columns for those of {@code fields} that it does not read. */
  private static Scan withFields(Scan scan, List<Integer> fields, Stage.FieldsAndLayout shape) {
    List<Column> columns = new ArrayList<>(scan.columns());
    List<Integer> read = new ArrayList<>(scan.fields());
    for (int field : fields) {
      if (!read.contains(field)) {
        Field declared = shape.fields().get(field);
        columns.add(new Column(-1 - field, declared.name(), declared.type()));
        read.add(field);
      }
    }
    return new Scan(scan.table(), columns, read, scan.filter());
  }

  private <S extends TaskInput> S source(NumberedPlanNode node, Class<S> kind) {
    TaskInput source = task.sources().get(node.number());
    if (!kind.isInstance(source)) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "task %d of stage %d has the source %s for node %d, which needs %s"
              .formatted(task.id(), stage.id(), source, node.number(), kind.getSimpleName()));
    }
    return kind.cast(source);
  }
}
