package io.stowage.worker.exchange;

import io.stowage.model.stage.Piece;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.Lane;
import org.jspecify.annotations.Nullable;

/** One lane that a task reads through an exchange. */
record Want(Piece piece, Arrangement arrangement, int partition) {
  Lane lane() {
    return new Lane(piece.task(), partition);
  }

  /** A guess at the lane's size on the wire: an even share of the piece, encoded to a third. */
  long expectedBytes() {
    return piece.measure().bytes() / arrangement.partitions() / 3;
  }

  /** A piece is known by its task, which spares hashing its interval. */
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
