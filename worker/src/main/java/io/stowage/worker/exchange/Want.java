package io.stowage.worker.exchange;

import io.stowage.model.stage.Piece;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Names one shuffle partition that a task reads: a task output, how to partition it, and which
 * partition.
 */
record Want(Piece piece, Arrangement arrangement, int partition) {
  Lane lane() {
    return new Lane(piece.task(), partition);
  }

  /**
   * Estimates the size on the wire: an even share of the task output, which encoding shrinks to a
   * third.
   */
  long expectedBytes() {
    return piece.measure().bytes() / arrangement.partitions() / 3;
  }

  /** A task output is identified by its task's number, which avoids hashing its interval. */
  @Override
  public int hashCode() {
    return 31 * 31 * piece.task() + partition;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Want that
        && lane().equals(that.lane())
        && arrangement.equals(that.arrangement);
  }
}
