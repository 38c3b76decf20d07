package io.stowage.optimizer.transform;

/** The values of the setting {@code transformations}. */
public enum TransformationMode {
  /** A transformed plan is used if it costs less, and while it is proven to keep the byte bound. */
  ON,

  /**
   * A transformed plan is used if it costs less, and the naive plan has its operators too. That
   * lets many tasks share a large window or a join without keys. It is not the default, since the
   * job may move more than the naive plan of its query. Use it for a job that is measured to gain.
   * See journal/added-operators.md.
   */
  UNBOUNDED,

  OFF,

  /**
   * A transformed plan is used wherever there is one. So is a window that many tasks share, and a
   * filter by a join partner's keys. This is for testing the rules, since they seldom pay on tables
   * of a few rows.
   */
  ALWAYS
}
