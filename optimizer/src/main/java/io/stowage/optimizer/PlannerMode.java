package io.stowage.optimizer;

/** The three planners that a session can choose. */
public enum PlannerMode {
  /** Reuses the layouts that tables have. */
  AWARE,
  /** The same search without knowledge of stored layouts. It is the baseline for benchmarks. */
  BLIND,
  /**
   * Uses the join order of {@link #AWARE}, but repartitions every input of every operator. It
   * defines the bound on shuffled bytes.
   */
  NAIVE
}
