package io.stowage.protocol.link;

import io.stowage.model.table.WorkerId;

/** Provides the {@link WorkerApi} of any worker. */
@FunctionalInterface
public interface WorkerApiProvider {
  /** Never fails. If the worker is unknown, the calls to it fail. */
  WorkerApi link(WorkerId worker);

  /** As {@link WorkerDirectory#isLagging}. */
  default boolean isLagging(WorkerId worker) {
    return false;
  }
}
