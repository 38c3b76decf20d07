package io.stowage.bench.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a write does to its table if it is published. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "effect")
public sealed interface WriteEffect {
  /** Makes the table. A run uses a name for one query, and never again once it is dropped. */
  record Create(String query, boolean ordered) implements WriteEffect {}

  /** Does the work of the job with this key again, under the naive planner. */
  record NaiveTwin(String ofKey) implements WriteEffect {}

  /** Creates a table that only serves as load, and is never read. */
  record Unread() implements WriteEffect {}

  record Append(TaggedWriteSummary batch) implements WriteEffect {}

  record Replace(TaggedWriteSummary batch) implements WriteEffect {}

  /** Changes the layout, and no row. */
  record Rearrange() implements WriteEffect {}

  /**
   * Changes a second layout or compacts files, and changes no row that a tally counts.
   *
   * @param racesDrop whether the table may not exist, since another client creates and drops it
   */
  record Maintain(boolean racesDrop) implements WriteEffect {}

  record Drop() implements WriteEffect {}
}
