package io.stowage.execution.task;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sort.CompressionSortOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.metric.WorkCounter;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.TaskTimes;
import io.stowage.model.type.ScaleRange;
import io.stowage.model.type.Value;
import io.stowage.storage.external.ExternalFileWriter;
import io.stowage.storage.external.ExternalRowWriter;
import io.stowage.storage.external.FolderPartitionWriter;
import io.stowage.storage.external.PartitionedFileWriter;
import io.stowage.storage.store.DataFileSink;
import io.stowage.storage.write.ColumnConstraintChecker;
import io.stowage.storage.write.DeletionVectorWriter;
import io.stowage.storage.write.TableWriteResult;
import io.stowage.storage.write.TableWriter;
import io.stowage.storage.write.WrittenFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Runs one worker's tasks of one stage, each on its caller's thread and any number at once. Close
 * it after the last of them has returned: it keeps the build sides that they share.
 */
public final class StageTaskRunner implements CloseableResource {
  private final Stage stage;
  private final SharedWorkerResources resources;
  private final NumberedPlanNode root;
  private final SharedJoinBuildCache builds;

  /** The contexts of the tasks that have started. A closed one keeps only its counters. */
  private final Queue<TaskContext> contexts = new ConcurrentLinkedQueue<>();

  public StageTaskRunner(Stage stage, SharedWorkerResources resources) {
    this.stage = stage;
    this.resources = resources;
    this.root = NumberedPlanNode.root(stage.plan());
    this.builds = new SharedJoinBuildCache(resources);
  }

  /** Runs a task to its end. However that comes, its memory and spill files have been released. */
  public TaskResult run(Task task, TaskInputOutput links) {
    return run(task, links, resources.store());
  }

  /** Likewise, with a table's files written through {@code sink}. */
  public TaskResult run(Task task, TaskInputOutput links, DataFileSink sink) {
    return run(task, links, new FileTarget(sink, Optional.empty()));
  }

  private TaskResult run(Task task, TaskInputOutput links, FileTarget target) {
    WorkCounter.TASKS.increment();
    return resources.limits(links.checkpoint()).apply(() -> compute(task, links, target));
  }

  /** Repeats another worker's task that reads only files, to get the files that it wrote. */
  public void rewrite(
      Task task, List<WrittenFile> originals, TaskCheckpoint checkpoint, DataFileSink sink) {
    var links = new TaskInputOutput(TaskOutputReader.NONE, _ -> {}, checkpoint);
    var _ = run(task, links, new FileTarget(sink, Optional.of(originals)));
  }

  private TaskResult compute(Task task, TaskInputOutput links, FileTarget target) {
    MemoryReservation wideRowMemory = new MemoryReservation(resources.memory());
    OperatorMetrics metrics = new OperatorMetrics(root.end(), links, wideRowMemory);
    LeafOperatorFactory leaves =
        new LeafOperatorFactory(stage, task, resources.reader(), links.inputs());
    try (wideRowMemory;
        TaskContext context = resources.newContext(links.checkpoint());
        BatchOperator rows =
            orderedToCompress(
                new CoalesceBatchesOperator(
                    new OperatorTreeBuilder(context, leaves, metrics, builds).build(root)),
                task,
                context)) {
      contexts.add(context);
      Output output =
          switch (stage.plan().operator()) {
            case TableWrite _ when task.externalOutput().isPresent() ->
                export(task.externalOutput().get(), links, rows, context);
            case TableWrite write -> write(write, task, rows, context, target);
            case DeletionVectorWrite _ -> delete(task, rows, context);
            case PhysicalOperator _ -> materialize(rows, links.output());
          };
      List<WrittenFile> files = output.written().files();
      try {
        leaves.verifyUnreadRows(context, root);
      } catch (RuntimeException | Error e) {
        // The task may run again here, and would give its files the same ids.
        files.forEach(written -> target.sink().delete(written.file().id()));
        throw e;
      }
      TaskReport report =
          new TaskReport(
              task.id(),
              metrics.of(root),
              context.counters().plus(builds.takeCounters()),
              output.fingerprint(),
              output.sample(),
              files.stream().map(WrittenFile::file).toList(),
              output.written().summaries(),
              metrics.timer().work(),
              output.objects(),
              output.scales(),
              TaskTimes.ZERO);
      return new TaskResult(report, files);
    }
  }

  /**
   * The groups of an exchange come in no useful order, so their files may have the one that makes
   * them smallest. No holder computes such a task's copies, so the choice need not be repeatable.
   */
  private BatchOperator orderedToCompress(BatchOperator rows, Task task, TaskContext context) {
    CodingLevel level = resources.writePolicy().get().level();
    boolean isOrderFree =
        stage.plan().operator() instanceof TableWrite plan
            && task.externalOutput().isEmpty()
            && plan.write().order().isEmpty()
            && plan.layout().order().isEmpty()
            && plan.layout().subpartitioning().isEmpty()
            && stage.plan().input().delivered().order().isEmpty()
            && task.sources().values().stream().anyMatch(TaskInput.Senders.class::isInstance)
            && stage.plan().nodes().anyMatch(node -> node.operator() instanceof HashAggregate);
    return isOrderFree && level.includes(CodingLevel.ENTROPY)
        ? new CompressionSortOperator(context, level, rows)
        : rows;
  }

  /** The rows that its tasks, finished or not, have scanned so far. */
  public long scannedRows() {
    return contexts.stream().mapToLong(TaskContext::scannedRows).sum();
  }

  @Override
  public void close() {
    builds.close();
  }

  /** Where a table's files go, and those of another worker that they should equal. */
  private record FileTarget(DataFileSink sink, Optional<List<WrittenFile>> originals) {}

  private record Output(
      long fingerprint,
      List<List<Value>> sample,
      TableWriteResult written,
      List<WrittenObject> objects,
      Map<Integer, ScaleRange> scales) {
    Output(long fingerprint, List<List<Value>> sample, TableWriteResult written) {
      this(fingerprint, sample, written, List.of(), Map.of());
    }
  }

  private Output export(
      ExternalOutput output, TaskInputOutput links, BatchOperator rows, TaskContext context) {
    TableWrite plan = (TableWrite) stage.plan().operator();
    try (MemoryReservation memory = context.reserve();
        ExternalRowWriter writer =
            output.partitionColumns().isEmpty()
                ? new ExternalFileWriter(output, links.csvEncoder())
                : output.target().columns().getFirst().fieldId().isEmpty()
                    ? new FolderPartitionWriter(output, links.csvEncoder())
                    : new PartitionedFileWriter(output, plan.layout(), rows.types())) {
      memory.resize(writer.retainedBytes());
      AsyncTaskOutputWriter.drain(
          rows,
          resources.idleCores(),
          batch -> {
            ColumnConstraintChecker.check(batch, plan.write().fields());
            writer.write(batch);
          });
      return new Output(
          0, List.of(), new TableWriteResult(List.of(), List.of()), writer.finish(), Map.of());
    }
  }

  private Output materialize(BatchOperator rows, Consumer<Batch> holder) {
    OutputChecksum fingerprint = new OutputChecksum();
    OutputScales scales = new OutputScales(rows.types());
    PartitionKeySampler sample =
        new PartitionKeySampler(
            stage.sampling().orElse(new Stage.Sampling(List.of(), 0)), rows.columns());
    rows.allowReuse();
    AsyncTaskOutputWriter.drain(
        rows,
        resources.idleCores(),
        batch -> {
          fingerprint.add(batch);
          sample.add(batch);
          scales.add(batch);
          holder.accept(batch);
        });
    return new Output(
        fingerprint.value(),
        sample.keys(),
        new TableWriteResult(List.of(), List.of()),
        List.of(),
        scales.byPosition());
  }

  private Output delete(Task task, BatchOperator rowIds, TaskContext context) {
    var files = (TaskInput.Files) Objects.requireNonNull(task.sources().get(root.number()));
    DeletionVectorWriter writer = new DeletionVectorWriter(resources.store(), files);
    try (MemoryReservation memory = context.reserve()) {
      for (Batch batch = rowIds.next(); batch != null; batch = rowIds.next()) {
        writer.delete(batch);
        memory.resize(writer.retainedBytes());
      }
      List<WrittenFile> written = writer.finish(stage.attempt(), task.id(), task.destinations());
      return new Output(0, List.of(), new TableWriteResult(written, List.of()));
    }
  }

  private Output write(
      TableWrite plan, Task task, BatchOperator rows, TaskContext context, FileTarget target) {
    Stage.FieldsAndLayout shape = new Stage.FieldsAndLayout(plan.write().fields(), plan.layout());
    try (MemoryReservation memory = context.reserve();
        TableWriter writer =
            new TableWriter(target.sink(), shape, task.destinations(), stage.attempt(), task.id())
                .following(resources.writePolicy().get())) {
      target.originals().ifPresent(writer::replaying);
      rows.allowReuse();
      AsyncTaskOutputWriter.drain(
          rows,
          resources.idleCores(),
          batch -> {
            writer.write(batch);
            if (!memory.tryResize(writer.retainedBytes())) {
              if (target.originals().isPresent() && writer.retainedBytes() > Batch.TARGET_BYTES) {
                throw new StowageException(
                    SqlState.OUT_OF_MEMORY,
                    "the row groups of the original files do not fit this worker's memory");
              }
              writer.limitMemory(memory.allowance());
              memory.resize(writer.retainedBytes());
            }
          });
      return new Output(0, List.of(), writer.finish());
    }
  }
}
