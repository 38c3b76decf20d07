package io.stowage.worker.node;

import io.stowage.protocol.link.WorkerPace;
import io.stowage.worker.scheduler.ProcessorDemand;

/** Gives a worker's heartbeats their {@link WorkerPace}. */
@FunctionalInterface
public interface PaceSource extends AutoCloseable {
  /** For a worker that has no process of its own. It counts as a typical one. */
  PaceSource UNMEASURED = _ -> WorkerPace.UNKNOWN;

  /** To be called just before each heartbeat is sent, with the tasks' times since the last one. */
  WorkerPace measure(ProcessorDemand.Times tasks);

  /** Whether the disks should be measured too, which costs an idle one a sync in each second. */
  default boolean measuresDisks() {
    return false;
  }

  /** Notes a coordinator's answer to a heartbeat, and whether it calls this worker slow. */
  default void answered(boolean isSlow) {}

  @Override
  default void close() {}
}
