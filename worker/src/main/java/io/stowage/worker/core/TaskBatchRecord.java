package io.stowage.worker.core;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.protocol.engine.StageSignature;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.link.TaskFaultException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What has become of the tasks of one message. It outlives their run, so that a coordinator that
 * takes the job over can adopt their work. A task either starts here or is surrendered, and never
 * both.
 */
final class TaskBatchRecord {
  /** Two other holders may ask, and this worker goes on too. */
  private static final int PARTS_OF_UNSTARTED = 4;

  private final StageSignature signature;
  private final Map<Integer, Task> started = new LinkedHashMap<>();
  private final Set<Integer> surrendered = new HashSet<>();
  private final List<TaskReport> finished = new ArrayList<>();

  TaskBatchRecord(Stage stage) {
    signature = StageSignature.of(stage);
  }

  /** Throws if the task has been surrendered. */
  synchronized void start(Task task) {
    if (surrendered.contains(task.id())) {
      throw TaskFaultException.surrendered();
    }
    started.put(task.id(), task);
  }

  synchronized void madeOutput(TaskReport report) {
    finished.add(report);
  }

  /** As {@link io.stowage.protocol.link.WorkerApi#surrender}. */
  synchronized List<Task> surrender(List<Task> offered, int atLeast) {
    List<Task> unstarted =
        offered.stream()
            .filter(task -> !started.containsKey(task.id()) && !surrendered.contains(task.id()))
            .toList();
    List<Task> given =
        unstarted.reversed().stream()
            .limit(Math.max(atLeast, unstarted.size() / PARTS_OF_UNSTARTED))
            .toList();
    given.forEach(task -> surrendered.add(task.id()));
    return given;
  }

  synchronized StartedTasks describe() {
    return new StartedTasks(signature, List.copyOf(started.values()), List.copyOf(finished));
  }
}
