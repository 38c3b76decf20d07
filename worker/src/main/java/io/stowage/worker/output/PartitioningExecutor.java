package io.stowage.worker.output;

import io.stowage.execution.operator.TaskCheckpoint;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the work that splits a task output into shuffle partitions. */
public interface PartitioningExecutor {
  /** The work may be started again after its checkpoint has thrown. */
  CompletableFuture<PartitionedTaskOutput> run(
      Function<TaskCheckpoint, PartitionedTaskOutput> work);
}
