package io.stowage.iceberg;

import java.time.Instant;

/** Which snapshot of a table is read. */
public sealed interface SnapshotChoice {
  record Current() implements SnapshotChoice {}

  record WithId(long id) implements SnapshotChoice {}

  /** The snapshot that was current at a time. */
  record AsOf(Instant time) implements SnapshotChoice {}

  /** The snapshot of a tag, or the latest of a branch. */
  record Named(String ref) implements SnapshotChoice {}
}
