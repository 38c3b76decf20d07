package io.stowage.catalog.node;

/** The states in a worker's life cycle. */
public enum WorkerState {
  /** It has registered, but has not yet reported which files are on its disk. */
  JOINING,
  UP,
  /** It still serves its files, while repair moves them to other workers. */
  DRAINING,
  /** A coordinator has declared it dead. It can come back only as a new incarnation. */
  DEAD
}
