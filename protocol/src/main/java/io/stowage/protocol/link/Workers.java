package io.stowage.protocol.link;

import io.stowage.model.table.WorkerId;

/** The way to every worker. */
@FunctionalInterface
public interface Workers {
  /** Never fails: the calls of an unknown worker do. */
  WorkerLink link(WorkerId worker);
}
