package io.stowage.coordinator.dispatch;

import io.stowage.model.stage.TaskCounters;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.WorkerActivity;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * How far the tasks of some running stages have come. A worker answers for all tasks of a message
 * at once, so until it does, its heartbeats supply its computed tasks and scanned rows.
 */
public record TaskProgress(int tasks, int done, TaskCounters counters) {
  public static final TaskProgress NONE = new TaskProgress(0, 0, TaskCounters.ZERO);

  static TaskProgress of(
      long attempt,
      List<StageExecution> stages,
      Collection<WorkerTaskBatch> running,
      ClusterLoad load) {
    int tasks = stages.stream().mapToInt(stage -> stage.runs().size()).sum();
    int reported = stages.stream().mapToInt(StageExecution::reportedTasks).sum();
    List<WorkerActivity.StageProgress> unreported =
        running.stream()
            .filter(batch -> stages.contains(batch.stage()))
            .map(batch -> Map.entry(batch.worker(), batch.stage().id()))
            .distinct()
            .flatMap(
                sent ->
                    load.activity(sent.getKey()).stages().stream()
                        .filter(
                            stage ->
                                stage.attempt() == attempt && stage.stage() == sent.getValue()))
            .toList();
    int computed = unreported.stream().mapToInt(WorkerActivity.StageProgress::computedTasks).sum();
    long scanned = unreported.stream().mapToLong(WorkerActivity.StageProgress::scannedRows).sum();
    return new TaskProgress(
        tasks,
        Math.min(tasks, reported + computed),
        stages.stream()
            .map(StageExecution::reportedCounters)
            .reduce(new TaskCounters(scanned, 0, 0, 0, 0, 0, 0), TaskCounters::plus));
  }
}
