package io.stowage.optimizer;

/** The three planners that a session can choose. */
public enum Planner {
  /** Reuses the layouts that tables have. */
  AWARE,
  /** The same search, not told the stored layouts: the fair baseline. */
  BLIND,
  /** Aware's join order, with every input of every operator moved: the bound on shuffled bytes. */
  NAIVE
}
