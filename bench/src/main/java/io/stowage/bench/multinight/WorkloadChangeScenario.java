package io.stowage.bench.multinight;

/** The ways in which the jobs and the tables can change from round to round. */
enum WorkloadChangeScenario {
  /** Two nights of the same templates, with changing parameters, over the same tables. */
  RECURRING,
  /** One night. Half of the templates run in its first half, and the others in its second. */
  CHANGING,
  /** One night of generated jobs, no two of which have the same table, keys and columns. */
  UNREPEATED,
  /**
   * The tables start without their newest rows, which are then appended a day at a time. A round
   * follows each day's rows, and a whole night follows the last day.
   */
  GROWING,
  /**
   * A night runs before and after some days, on each of which a MERGE rewrites 0.1% of the rows of
   * every large table and a round follows.
   */
  MERGING,
  /** The same jobs replace their outputs after each day's changes. */
  DAILY
}
