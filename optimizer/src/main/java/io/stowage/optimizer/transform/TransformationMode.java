package io.stowage.optimizer.transform;

/** The values of the setting {@code transformations}. */
public enum TransformationMode {
  /** A transformed plan is used if it costs less. */
  ON,

  OFF,

  /**
   * A transformed plan is used wherever there is one. This is for testing the rules, since they
   * seldom pay on tables of a few rows.
   */
  ALWAYS
}
