package io.stowage.protocol.link;

import io.stowage.model.table.WorkerId;

/** Provides the {@link WorkerLink} of any worker. */
@FunctionalInterface
public interface Workers {
  /** Never fails. If the worker is unknown, the calls to it fail. */
  WorkerLink link(WorkerId worker);
}
