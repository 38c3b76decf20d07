package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.DataLocations;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one task assignment across its first run, its retries and its speculative copies.
 */
final class TaskExecution {
  private final StageExecution stage;
  private final int index;
  private TaskAssignment assignment;

  /** The workers that are running it now. */
  private final Set<WorkerId> running = new HashSet<>();

  private final Set<WorkerId> declined = new HashSet<>();
  private @Nullable TaskReport report;
  private @Nullable TaskOutput output;
  private int launches;
  private boolean released;

  TaskExecution(StageExecution stage, int index, TaskAssignment assignment) {
    this.stage = stage;
    this.index = index;
    this.assignment = assignment;
  }

  StageExecution stage() {
    return stage;
  }

  int index() {
    return index;
  }

  TaskAssignment assignment() {
    return assignment;
  }

  void replaceInput(int node, AssignedInput assignedInput) {
    assignment = assignment.with(Map.of(node, assignedInput));
  }

  int launches() {
    return launches;
  }

  int runners() {
    return running.size();
  }

  boolean isReported() {
    return report != null;
  }

  TaskReport report() {
    return Objects.requireNonNull(report, "the task has not run");
  }

  TaskOutput output() {
    return Objects.requireNonNull(output, "the task has not run");
  }

  /** Whether its output can be read. An empty one needs no worker. */
  boolean isAvailable(DataLocations locations) {
    return output != null
        && (output.measure().rows() == 0 || (!released && locations.isUsable(output.worker())));
  }

  /** Its output counts as lost from now on. */
  void release() {
    released = true;
  }

  boolean isReleased() {
    return released;
  }

  boolean mayTry(WorkerId worker) {
    return !running.contains(worker) && !declined.contains(worker);
  }

  void started(WorkerId worker) {
    running.add(worker);
    if (++launches > 1 || !worker.equals(assignment.preferred().getFirst())) {
      stage.markRetried();
    }
  }

  void ended(WorkerId worker) {
    running.remove(worker);
  }

  void declinedBy(WorkerId worker) {
    declined.add(worker);
  }

  /**
   * Accepts a run's output as the task's output. Other tasks may have read part of an earlier run's
   * output, so both must have the same rows. A LIMIT or a tie in a ranking can make them differ,
   * and then the attempt fails.
   */
  void accept(TaskReport latest, WorkerId worker) {
    if (report == null) {
      report = latest;
    } else if (report.fingerprint() != latest.fingerprint()
        || !report.output().equals(latest.output())) {
      throw new WorkersUnavailableException(
          SqlState.SERIALIZATION_FAILURE,
          "a task that was lost gave other rows when it was run again; run the job again");
    }
    output = new TaskOutput(latest.task(), worker, assignment.interval(), latest.output());
    released = false;
    stage.taskOutputsChanged();
  }
}
