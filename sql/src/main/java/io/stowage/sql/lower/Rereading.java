package io.stowage.sql.lower;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Stops a plan that doubles while it is still small. NOT IN lowers a correlated subquery twice, and
 * with it every NOT IN inside.
 */
final class Rereading {
  private static final int DEEPEST = 7;

  private int depth;

  /** The same reading, of which each after the first is one level deeper. */
  <T> Supplier<T> limited(Supplier<T> reading) {
    AtomicBoolean read = new AtomicBoolean();
    return () -> read.getAndSet(true) ? again(reading) : reading.get();
  }

  private <T> T again(Supplier<T> reading) {
    if (depth == DEEPEST) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "correlated IN subqueries are nested more than %d deep; use EXISTS, or several jobs"
              .formatted(DEEPEST));
    }
    depth++;
    try {
      return reading.get();
    } finally {
      depth--;
    }
  }
}
