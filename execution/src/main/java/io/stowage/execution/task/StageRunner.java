package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.Value;
import io.stowage.storage.write.TableWriter;
import io.stowage.storage.write.Written;
import io.stowage.storage.write.WrittenFile;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs one worker's tasks of one stage, each on its caller's thread and any number at once. Close
 * it after the last of them has returned: it keeps the build sides that they share.
 */
public final class StageRunner implements Resource {
  private final Stage stage;
  private final Facilities facilities;
  private final Node root;
  private final SharedBuilds builds;

  public StageRunner(Stage stage, Facilities facilities) {
    this.stage = stage;
    this.facilities = facilities;
    this.root = Node.root(stage.plan());
    this.builds = new SharedBuilds(facilities);
  }

  /** Runs a task to its end. However that comes, its memory and spill files have been released. */
  public TaskResult run(Task task, TaskLinks links) {
    return facilities.limits(links.cancellation()).apply(() -> compute(task, links));
  }

  private TaskResult compute(Task task, TaskLinks links) {
    Reservation inHand = new Reservation(facilities.memory());
    Meters meters = new Meters(root.end(), links, inHand);
    Leaves leaves = new Leaves(stage, task, facilities.reader(), links.inputs());
    try (inHand;
        TaskContext context = facilities.newContext(links.cancellation());
        Operator rows = new Coalesce(new Assembly(context, leaves, meters, builds).build(root))) {
      Output output =
          stage.plan().operator() instanceof TableWrite write
              ? write(write, task, rows, context)
              : hold(rows, links.output());
      List<WrittenFile> files = output.written().files();
      TaskReport report =
          new TaskReport(
              task.id(),
              meters.of(root),
              context.counters().plus(builds.takeCounters()),
              output.fingerprint(),
              output.sample(),
              files.stream().map(WrittenFile::file).toList(),
              output.written().summaries());
      return new TaskResult(report, files);
    }
  }

  @Override
  public void close() {
    builds.close();
  }

  private record Output(long fingerprint, List<List<Value>> sample, Written written) {}

  private Output hold(Operator rows, Consumer<Batch> holder) {
    Fingerprint fingerprint = new Fingerprint();
    KeySample sample =
        new KeySample(stage.sampling().orElse(new Stage.Sampling(List.of(), 0)), rows.columns());
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      fingerprint.add(batch);
      sample.add(batch);
      holder.accept(batch);
    }
    return new Output(fingerprint.value(), sample.keys(), new Written(List.of(), List.of()));
  }

  private Output write(TableWrite plan, Task task, Operator rows, TaskContext context) {
    Stage.Shape shape = new Stage.Shape(plan.write().fields(), plan.layout());
    try (Reservation memory = context.reserve();
        TableWriter writer =
            new TableWriter(
                facilities.store(), shape, task.destinations(), stage.attempt(), task.id())) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        writer.write(batch);
        if (!memory.tryResize(writer.retainedBytes())) {
          writer.limitMemory(memory.allowance());
          memory.resize(writer.retainedBytes());
        }
      }
      return new Output(0, List.of(), writer.finish());
    }
  }
}
