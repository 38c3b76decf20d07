package io.stowage.execution.task;

import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.rowwise.ProjectOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Scan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.storage.read.ScanSpec;
import io.stowage.storage.read.Sieve;
import io.stowage.storage.read.TableReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Creates the operators that one task reads at the leaves of its plan, restricted to the task's
 * interval.
 */
final class Leaves {
  private final Stage stage;
  private final Task task;
  private final TableReader reader;
  private final HeldInputs inputs;

  Leaves(Stage stage, Task task, TableReader reader, HeldInputs inputs) {
    this.stage = stage;
    this.task = task;
    this.reader = reader;
    this.inputs = inputs;
  }

  /** Whether the task names any leaf at or below a node. */
  boolean namesAnyOf(Node node) {
    return IntStream.range(node.number(), node.end()).anyMatch(task.sources()::containsKey);
  }

  Source.Stretch stretch(Node node) {
    return source(node, Source.Stretch.class);
  }

  /** A stream for each of a scan's files. */
  List<Operator> files(TaskContext context, Node node, Scan scan, List<Sieve> sieves) {
    Stage.Shape shape =
        Objects.requireNonNull(stage.tables().get(scan.table()), "the stage lacks a table's shape");
    ScanSpec spec = new ScanSpec(shape, scan, sieves);
    List<Operator> streams = new ArrayList<>();
    Source.Files source = source(node, Source.Files.class);
    for (DataFile file : source.files()) {
      if (shape.layout().spread() instanceof Spread.Partitioned spread
          && reachesBeyond(node, file.interval())) {
        Scan wider = withFields(scan, spread.keys(), shape);
        List<Operand> keys =
            spread.keys().stream().<Operand>map(key -> wider.columnOf(key).orElseThrow()).toList();
        ScanSpec withKeys = new ScanSpec(shape, wider, sieves);
        Operator all =
            new FileRows(context, wider, () -> reader.open(withKeys, file, source.stretch()));
        Distribution.Partitioned routed = new Distribution.Partitioned(spread.scheme(), keys, true);
        streams.add(ProjectOperator.keeping(scan.columns(), inside(routed, file.interval(), all)));
      } else {
        streams.add(new FileRows(context, scan, () -> reader.open(spec, file, source.stretch())));
      }
    }
    return streams;
  }

  /** Returns a stream for each task output or sender of a materialized scan or an exchange. */
  List<Operator> held(TaskContext context, Node node) {
    Node scanNode = node.inputs().isEmpty() ? node : node.input();
    HeldScan scan = (HeldScan) scanNode.plan().operator();
    if (source(node, Source.class) instanceof Source.Senders) {
      return inputs.senders(context, node.number(), scan);
    }
    List<Operator> streams = new ArrayList<>();
    for (Piece piece : source(node, Source.Pieces.class).pieces()) {
      Operator all = inputs.piece(context, node.number(), scan, piece);
      streams.add(
          scanNode.plan().distribution() instanceof Distribution.Partitioned held
                  && reachesBeyond(scanNode, piece.interval())
              ? inside(held, piece.interval(), all)
              : all);
    }
    return streams;
  }

  /** Whether a file or task output of this leaf may have rows that belong to another task. */
  private boolean reachesBeyond(Node leaf, Interval interval) {
    return leaf.plan().distribution() instanceof Distribution.Partitioned
        && stage
            .cuts()
            .filter(cuts -> !cuts.interval(task.partition()).contains(interval, cuts.routing()))
            .isPresent();
  }

  private Operator inside(Distribution.Partitioned spread, Interval whole, Operator rows) {
    IntervalCut cut =
        new IntervalCut(
            spread, whole, stage.cuts().orElseThrow(), task.partition(), rows.columns());
    return new FilterOperator(cut::apply, rows);
  }

  /** The scan, with further columns for those of {@code fields} that it does not read. */
  private static Scan withFields(Scan scan, List<Integer> fields, Stage.Shape shape) {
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

  private <S extends Source> S source(Node node, Class<S> kind) {
    Source source = task.sources().get(node.number());
    if (!kind.isInstance(source)) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "task %d of stage %d has the source %s for node %d, which needs %s"
              .formatted(task.id(), stage.id(), source, node.number(), kind.getSimpleName()));
    }
    return kind.cast(source);
  }
}
