package io.stowage.coordinator.dispatch;

/** A call to a worker, as the dispatcher is told that it has ended. */
sealed interface DispatchEvent permits WorkerTaskBatch, TaskStealer.Theft {}
