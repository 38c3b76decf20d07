package io.stowage.optimizer.transform;

/** The values of the setting {@code transformations}. */
public enum TransformationMode {
  /** A transformed plan is used if it costs less, and its rule adds no operator. */
  ON,
  /**
   * As {@link #ON}, with the rules that add operators too. They usually save bytes or spread work.
   * But only estimates say so, and a job may then move more than the naive plan of its query, so
   * this is not the default. Use it for a job that is measured to gain. See
   * journal/added-operators.md.
   */
  UNBOUNDED,

  OFF,

  /**
   * A transformed plan is used wherever there is one. This is for testing the rules, since they
   * seldom pay on tables of a few rows.
   */
  ALWAYS
}
