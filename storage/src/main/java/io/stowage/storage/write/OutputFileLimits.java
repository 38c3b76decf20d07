package io.stowage.storage.write;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.Value;
import java.util.Optional;

/**
 * Stops a write that would make more files than the catalog should hold for one job. The tasks of a
 * job do not communicate, so each enforces its share of a limit, with a margin for random
 * variation.
 *
 * @param destinations how many of the table's partitions the task writes
 */
record OutputFileLimits(TablePartitioning partitioning, int destinations) {
  /** A table may have more partitions than this, but one job cannot fill many more. */
  private static final int MOST_FILLED_PARTITIONS = 50_000;

  /** Each subpartition of each partition is a file, or several if memory is short. */
  private static final int MOST_FILES = 250_000;

  /** A wide table may have more, so that ten years of days can be written again in one job. */
  private static final int MOST_SUBPARTITIONS = 4000;

  /** The coordinator and the catalog hold the list of them until the job has been published. */
  private static final int MOST_FILES_OF_SUBPARTITIONS = 2_500_000;

  /** The catalog keeps each value in memory. */
  private static final int LONGEST_SUBPARTITION_TEXT = 256;

  /** Throws unless a task that has filled so many partitions and files may start one more file. */
  void requireRoomFor(Optional<Value> subpartition, int filled, int files) {
    if (partitioning.partitions() > MOST_FILLED_PARTITIONS
        && exceedsShare(filled, MOST_FILLED_PARTITIONS, partitioning.partitions())) {
      throw exceeded(
          "one job may put rows into about %d partitions, each with a file of its own; use fewer partitions"
              .formatted(MOST_FILLED_PARTITIONS));
    }
    int filesPerValue =
        partitioning instanceof TablePartitioning.Partitioned routed
            ? Math.max(routed.partitions(), routed.slices().partitions())
            : partitioning.partitions();
    int limit =
        subpartition.isPresent()
            ? Math.clamp(
                (long) MOST_SUBPARTITIONS * filesPerValue, MOST_FILES, MOST_FILES_OF_SUBPARTITIONS)
            : MOST_FILES;
    if (exceedsShare(files, limit, Math.max(filesPerValue, destinations))) {
      String advice =
          subpartition.isPresent()
              ? "one for each subpartition in each partition; write fewer values at a time, or subpartition by a coarser expression"
              : "and rows this wide need many for each partition; write fewer rows at a time, or use fewer partitions";
      throw exceeded("one job may write about %d files, %s".formatted(limit, advice));
    }
    if (subpartition.isPresent()
        && Value.characters(subpartition.get()) > LONGEST_SUBPARTITION_TEXT) {
      throw exceeded(
          "the value of a subpartition may have %d characters at most; subpartition by a prefix of it"
              .formatted(LONGEST_SUBPARTITION_TEXT));
    }
  }

  private boolean exceedsShare(int started, int limit, int allDestinations) {
    long share = (long) limit * destinations / allDestinations;
    return started > share + share / 8 + 64;
  }

  private static StowageException exceeded(String message) {
    return new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
  }
}
