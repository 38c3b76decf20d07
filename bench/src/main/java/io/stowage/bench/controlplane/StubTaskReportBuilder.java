package io.stowage.bench.controlplane;

import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.stage.WrittenFieldStatistics;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Invents a task's report without processing a row. A leaf reports the rows that the task was
 * assigned, and every other operator the share of its input that the planner estimated.
 */
record StubTaskReportBuilder(Stage stage, Task task) {
  private static final int SKETCHED_VALUES = 100;

  /** A distinct-count sketch as large as a real writer's, with different values for each worker. */
  static ImmutableBytes sketchOf(WorkerId worker) {
    byte[] ranks = new byte[DistinctSketch.BUCKETS];
    new Random(worker.hashCode())
        .ints(SKETCHED_VALUES, 0, ranks.length)
        .forEach(bucket -> ranks[bucket] = 1);
    return ImmutableBytes.adopt(ranks);
  }

  /** Each file is reported with two holders, as a real one usually is. */
  TaskReport report(ImmutableBytes sketch) {
    List<DataSize> nodes = new ArrayList<>();
    DataSize output = measure(stage.plan(), nodes);
    List<DataFile> files = output.rows() == 0 ? List.of() : files(output);
    var statistics =
        new FieldStatistics(
            0,
            output.rows() * Long.BYTES,
            output.rows(),
            new Value.Whole(0),
            new Value.Whole(output.rows()),
            List.of());
    int fields = files.isEmpty() ? 0 : stage.plan().columns().size();
    return new TaskReport(
        task.id(),
        nodes,
        TaskCounters.ZERO,
        0,
        stage.sampling().map(sampling -> sample(sampling, output)).orElse(List.of()),
        files,
        Collections.nCopies(fields, new WrittenFieldStatistics(statistics, sketch, true)));
  }

  private DataSize measure(PhysicalPlan node, List<DataSize> nodes) {
    int number = nodes.size();
    nodes.add(DataSize.ZERO);
    long read = 0;
    long expected = 1;
    for (PhysicalPlan input : node.inputs()) {
      read += measure(input, nodes).rows();
      expected += input.estimate().rows();
    }
    TaskInput source = task.sources().get(number);
    long rows =
        source == null
            ? (long) Math.ceil((double) read * node.estimate().rows() / expected)
            : given(source, node, number);
    nodes.set(number, new DataSize(rows, rows * (1 + (long) Long.BYTES * node.columns().size())));
    return nodes.get(number);
  }

  private long given(TaskInput source, PhysicalPlan node, int number) {
    return switch (source) {
      case TaskInput.External _ ->
          throw new IllegalArgumentException("a stub reads no external files");
      case TaskInput.Files(List<DataFile> files, TaskInput.Portion portion, _, _) ->
          files.stream().mapToLong(DataFile::rows).sum() / portion.count();
      case TaskInput.TaskOutputs(List<TaskOutput> pieces) -> rowsOf(pieces);
      case TaskInput.Portion portion -> Math.ceilDiv(node.estimate().rows(), portion.count());
      case TaskInput.Senders senders ->
          Math.ceilDiv(
              rowsOf(senders.own().orElse(stage.senders().getOrDefault(number, List.of()))),
              node.operator() instanceof Exchange(ExchangeKind.Repartition _)
                  ? stage.cuts().map(Scheme::partitions).orElse(1)
                  : 1);
    };
  }

  private static long rowsOf(List<TaskOutput> pieces) {
    return pieces.stream().mapToLong(piece -> piece.measure().rows()).sum();
  }

  private List<DataFile> files(DataSize output) {
    List<DataFile> files = new ArrayList<>();
    List<WriteDestination> parts =
        task.destinations().stream()
            .flatMap(
                to ->
                    to
                        .parts(((TableWrite) stage.plan().operator()).layout().partitioning())
                        .stream())
            .toList();
    int count = parts.size();
    for (WriteDestination to : parts) {
      WorkerId second = (to.copies().isEmpty() ? to.spares() : to.copies()).getFirst();
      files.add(
          new DataFile(
              new FileId(stage.attempt(), task.id(), files.size()),
              to.interval(),
              to.partition(),
              Math.ceilDiv(output.rows(), count),
              Math.ceilDiv(output.bytes(), count),
              0,
              List.of(task.worker(), second)));
    }
    return files;
  }

  private List<List<Value>> sample(Stage.Sampling sampling, DataSize output) {
    return LongStream.range(0, Math.min(sampling.rows(), output.rows()))
        .mapToObj(
            row ->
                Collections.<Value>nCopies(
                    sampling.keys().size(), new Value.Whole(task.id() * output.rows() + row)))
        .toList();
  }
}
