package io.stowage.coordinator.dispatch;

import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.scheduler.Decision;

/** A call to a worker, as the dispatcher is told that it has ended. */
sealed interface DispatchEvent permits WorkerTaskBatch, DispatchEvent.Recalled {
  record Recalled(Decision.Recall<TaskExecution> recall, SurrenderedTasks given)
      implements DispatchEvent {}
}
