package io.stowage.catalog.state;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets reads take turns in the order of their coming, and does no work for a caller that has left.
 * A caller that waits too long asks again, so otherwise a queue that had once grown long would only
 * grow.
 *
 * <p>The invariant: one read runs at a time, and the reads that run are, in the order of their
 * coming, just those whose callers are still there at their turn. A read that fails passes the turn
 * on.
 */
final class ReadQueue {
  private final Lock turn = new ReentrantLock(true);

  <T> T inTurn(BooleanSupplier callerHasLeft, Supplier<T> read) {
    turn.lock();
    try {
      if (callerHasLeft.getAsBoolean()) {
        throw new StowageException(SqlState.CONNECTION_FAILURE, "the caller has left");
      }
      return read.get();
    } finally {
      turn.unlock();
    }
  }
}
