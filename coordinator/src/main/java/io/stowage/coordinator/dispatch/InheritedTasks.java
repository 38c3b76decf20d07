package io.stowage.coordinator.dispatch;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.StageSignature;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.wire.StageMessageCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The work that a job's previous attempt left on the workers when its coordinator died. The new
 * attempt plans and pins as if there were none, and adopts a task's output only where it would have
 * sent just the same task.
 *
 * <p>Say that the job joins {@code a} and {@code b}, and that rows are added to one partition of
 * {@code b} before the takeover. The scans of {@code a} are adopted, and so are those of the other
 * partitions. That partition has a further file, and is scanned again. The join's tasks then have
 * another sender, so they all run again.
 */
public final class InheritedTasks {
  /** Work on a worker that takes longer to answer is done again. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /**
   * A task that had started.
   *
   * @param report present if it had made an output
   * @param hasOutput whether that is still there
   */
  record Entry(WorkerId worker, Optional<TaskReport> report, boolean hasOutput) {}

  private record Share(int partition, Map<Integer, TaskInput> sources) {
    /** A worker knows its tasks as messages carry them, which is without the files' holders. */
    static Share of(Task task) {
      Task sent =
          StageMessageCodec.decode(StageMessageCodec.encode(List.of(task), WorkerDirectory.EMPTY))
              .getFirst();
      return new Share(sent.partition(), sent.sources());
    }
  }

  private final Map<StageSignature, Map<Share, Entry>> entries = new HashMap<>();

  public static InheritedTasks none() {
    return new InheritedTasks();
  }

  /** Stops the former attempt on these workers, and makes its outputs this execution's. */
  public static InheritedTasks collect(
      AttemptExecution execution, long former, List<WorkerId> usable) throws InterruptedException {
    List<WorkerId> workers =
        usable.stream().filter(worker -> !execution.clusterLoad().isSilent(worker)).toList();
    record Answer(WorkerId worker, List<StartedTasks> batches, Set<Integer> moved) {}
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    for (WorkerId worker : workers) {
      var _ =
          execution
              .stopOrphan(worker, former)
              .thenCompose(
                  batches -> {
                    List<Integer> outputs =
                        batches.stream()
                            .flatMap(batch -> batch.finished().stream())
                            .map(TaskReport::task)
                            .toList();
                    return (outputs.isEmpty()
                            ? CompletableFuture.completedFuture(outputs)
                            : execution.adopt(worker, former, outputs))
                        .thenAccept(
                            moved -> answers.add(new Answer(worker, batches, Set.copyOf(moved))));
                  });
    }
    InheritedTasks inherited = new InheritedTasks();
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int i = 0; i < workers.size(); i++) {
      Answer answer = answers.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (answer != null) {
        answer.batches().forEach(batch -> inherited.add(answer.worker(), batch, answer.moved()));
      }
    }
    return inherited;
  }

  /** Of several runs of one task, one that has its output counts. */
  private void add(WorkerId worker, StartedTasks batch, Set<Integer> moved) {
    Map<Integer, TaskReport> reports =
        batch.finished().stream().collect(Collectors.toMap(TaskReport::task, report -> report));
    Map<Share, Entry> ofStage = entries.computeIfAbsent(batch.signature(), _ -> new HashMap<>());
    for (Task task : batch.tasks()) {
      ofStage.merge(
          Share.of(task),
          new Entry(worker, Optional.ofNullable(reports.get(task.id())), moved.contains(task.id())),
          (one, other) -> one.hasOutput() || other.report().isEmpty() ? one : other);
    }
  }

  /** Finds what has become of each task of a stage. No entry is given out twice. */
  Function<Task, Optional<Entry>> of(Stage stage) {
    Map<Share, Entry> ofStage = entries.isEmpty() ? null : entries.get(StageSignature.of(stage));
    return task -> Optional.ofNullable(ofStage).map(known -> known.remove(Share.of(task)));
  }

  /** The bytes shuffled for finished tasks that could not be adopted. */
  long wastedBytes() {
    return entries.values().stream()
        .flatMap(ofStage -> ofStage.values().stream())
        .flatMap(entry -> entry.report().stream())
        .mapToLong(report -> report.counters().shuffledBytes())
        .sum();
  }

  /** How many tasks had started that no task of the new attempt has matched. */
  int wastedTasks() {
    return entries.values().stream().mapToInt(Map::size).sum();
  }
}
