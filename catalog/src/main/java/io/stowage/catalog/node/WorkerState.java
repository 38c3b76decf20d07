package io.stowage.catalog.node;

/** Where a worker stands. */
public enum WorkerState {
  /** Has an incarnation, but has not yet said what is on its disk. */
  JOINING,
  UP,
  /** Serves what it holds, while repair moves that elsewhere. */
  DRAINING,
  /** Declared so by a coordinator. It comes back only as a new incarnation. */
  DEAD
}
