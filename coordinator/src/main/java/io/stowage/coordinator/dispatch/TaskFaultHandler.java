package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import java.util.Collections;
import java.util.List;

/** Decides what a failed or hung task says about workers, links and files, and tells other jobs. */
final class TaskFaultHandler {
  private final long attempt;
  private final AttemptExecution execution;
  private final AttemptDataTracker data;
  private final DispatchListener listener;
  private final OutputForwarding forwarding;
  private WorkersUnavailableException lastRefusal = WorkersUnavailableException.noWorker();

  TaskFaultHandler(
      long attempt,
      AttemptExecution execution,
      AttemptDataTracker data,
      DispatchListener listener,
      OutputForwarding forwarding) {
    this.attempt = attempt;
    this.execution = execution;
    this.data = data;
    this.listener = listener;
    this.forwarding = forwarding;
  }

  /** The error that ends the attempt because no worker is left to take this task. */
  WorkersUnavailableException noWorkerFor(TaskExecution run) {
    // The next attempt may be able to keep its data off the only worker that had it.
    run.soleDecliner().ifPresent(this::reportUnreachable);
    reportPoorCallers();
    return lastRefusal;
  }

  void reportPoorCallers() {
    data.links().poorCallers().forEach(this::reportCutOff);
  }

  void handleFault(TaskFault fault, TaskExecution run, WorkerTaskBatch batch) {
    WorkerId worker = batch.worker();
    switch (fault) {
      case TaskFault.WorkerLost(WorkerId culprit) when culprit.equals(worker) -> {
        lostWithWorker(run, worker);
        if (!data.isSilent(worker) && !data.workers().wasLostSince(worker, batch.epoch())) {
          giveUp(worker);
        }
      }
      case TaskFault.WorkerLost(WorkerId holder)
          when data.workers().wasAbsentSince(holder, batch.epoch()) -> {
        run.excuseLaunch();
        run.gaveUpWaiting();
        run.awaitOn(worker);
      }
      case TaskFault.WorkerLost(WorkerId holder) -> {
        run.metBrokenLink(worker, holder);
        data.links().add(worker, holder, run.stage().onlyForwards());
        listener.tasksRepeated("%s could not fetch rows from %s".formatted(worker, holder));
        if (data.links().isUnreachable(holder)) {
          giveUp(holder);
        }
      }
      case TaskFault.OutputDropped(WorkerId holder, int task) -> data.markDropped(holder, task);
      case TaskFault.Surrendered _ -> {
        run.surrenderedBy(worker);
        run.awaitOn(worker);
      }
      case TaskFault.BadReplica(FileId file, String reason) -> {
        data.markDamaged(file, worker);
        listener.tasksRepeated("%s has a bad copy of a file: %s".formatted(worker, reason));
        lastRefusal = new WorkersUnavailableException(SqlState.DATA_CORRUPTED, reason);
      }
      case TaskFault.Declined(SqlState state, String reason) -> {
        run.declinedBy(worker);
        refuseCopy(run, worker);
        listener.tasksRepeated("%s declined them: %s".formatted(worker, reason));
        lastRefusal = new WorkersUnavailableException(state, reason);
      }
      case TaskFault.JobError(SqlState state, String message) ->
          throw new StowageException(state, message);
    }
  }

  /** A task that ends its worker must run out of launches, but a planned stop is not its doing. */
  void lostWithWorker(TaskExecution run, WorkerId worker) {
    run.lostWithWorker();
    if (execution.clusterLoad().isCordoned(worker)) {
      run.excuseLaunch();
    }
  }

  /** If the task forwards an output, that output is not sent to this worker again. */
  void refuseCopy(TaskExecution run, WorkerId worker) {
    forwarding.originalOf(run).ifPresent(original -> original.copyRefusedBy(worker));
  }

  /** The worker's outputs are lost, and it is not used until it has registered anew. */
  void giveUp(WorkerId worker) {
    if (data.workers().standingOf(worker) != AttemptWorkers.Standing.LOST) {
      reportCutOff(worker);
      data.markLost(worker);
    }
    listener.tasksRepeated("%s did not answer, or has lost its task outputs".formatted(worker));
  }

  private void reportCutOff(WorkerId worker) {
    execution
        .clusterLoad()
        .reportCutOff(worker, data.incarnationOf(worker), attempt, data.links().around(worker));
  }

  void reportUnreachable(WorkerId worker) {
    execution.clusterLoad().reportUnreachable(worker, data.incarnationOf(worker), attempt);
  }

  /**
   * A chunk of a COPY has one holder, and so may the files that a compaction has chosen to merge.
   * Only another attempt can go round that worker. It must leave it out, which takes two reports.
   */
  void requireNoInputOfItsOwn(WorkerTaskBatch hung) {
    if (hung.tasks().stream()
        .filter(run -> !run.isAvailable(data) && run.runners() == 1)
        .flatMap(run -> run.assignment().inputs().values().stream())
        .anyMatch(
            input ->
                input instanceof AssignedInput.Files own
                    && (own.files().stream().anyMatch(file -> file.id().attempt() == attempt)
                        || areOnlyTogetherOn(hung.worker(), own.files())))) {
      WorkerId worker = hung.worker();
      execution.clusterLoad().reportUnreachable(worker, data.incarnationOf(worker), -attempt);
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES,
          "%s makes no progress with its part of the input; check its disk".formatted(worker));
    }
  }

  /** Whether other workers can read each of the files, but none of them can read all. */
  private boolean areOnlyTogetherOn(WorkerId worker, List<DataFile> files) {
    List<WorkerId> others = data.usableWorkers().stream().filter(it -> !it.equals(worker)).toList();
    return !files.isEmpty()
        && files.stream().noneMatch(file -> Collections.disjoint(file.readers(), others))
        && others.stream()
            .noneMatch(other -> files.stream().allMatch(file -> file.readers().contains(other)));
  }
}
