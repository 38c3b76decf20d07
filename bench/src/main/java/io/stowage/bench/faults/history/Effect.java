package io.stowage.bench.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a write does to its table if it is published. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "effect")
public sealed interface Effect {
  /** Makes the table. A run uses a name for one query, and never again once it is dropped. */
  record Create(String query, boolean ordered) implements Effect {}

  /** Does the work of the job with this key again, under the naive planner. */
  record NaiveTwin(String ofKey) implements Effect {}

  /** Creates a table that only serves as load, and is never read. */
  record Unread() implements Effect {}

  record Append(Batch batch) implements Effect {}

  record Replace(Batch batch) implements Effect {}

  /** Changes the layout, and no row. */
  record Rearrange() implements Effect {}

  record Drop() implements Effect {}
}
