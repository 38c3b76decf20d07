package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The tasks of one stage that were sent to one worker in one message. */
record WorkerTaskBatch(
    WorkerId worker,
    List<TaskExecution> tasks,
    long startedAt,
    CompletableFuture<List<TaskOutcome>> outcomes) {
  StageExecution stage() {
    return tasks.getFirst().stage();
  }
}
