package io.stowage.worker.replica;

/** When holders of a task's inputs compute their replicas, instead of receiving them. */
public enum ComputedCopyMode {
  /** Where that is quicker, which needs a full link and idle cores. */
  AUTO,

  // It saves the bytes of such copies on idle links too, and triples those tasks' processor time,
  // which is why it is not the default. It also sends fingerprints first wherever that is possible,
  // however few the rows. Use it in tests. See journal/computed-copies.md.
  ALWAYS,

  NEVER
}
