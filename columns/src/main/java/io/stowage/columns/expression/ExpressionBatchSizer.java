package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextOverflowException;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.function.IntFunction;

/**
 * Decides how many rows some expressions are evaluated for at once, so that their results and all
 * their intermediate values fit a few megabytes.
 *
 * <p>Values of a fixed width are bounded beforehand: the more nodes there are, the fewer rows. Text
 * cannot be, so it is counted as it is made, and an evaluation that would overflow is abandoned and
 * tried with half the rows. For {@code repeat('x', 1000000 + i)} that goes from 4,096 rows down to
 * 4, and stays there until the values get shorter. A single row gets more room, and only if it
 * overflows that too does the job fail.
 */
final class ExpressionBatchSizer {
  /** The memory that several rows may use for their text, and again for their other values. */
  private static final int BATCH_BYTES = 4 * Batch.TARGET_BYTES;

  /**
   * A single row may hold this many values of the maximum length at once, such as two arguments and
   * a result.
   */
  private static final int LONGEST_VALUES_AT_ONCE = 3;

  private static final int FEWEST_ROWS = 16;

  /** A lookup table may have this many times the rows of one evaluation. */
  private static final int TABLE_FACTOR = 4;

  private static final int TABLE_BYTES_PER_ROW = 16;

  private int nodes;
  private int rowsThatFit = Integer.MAX_VALUE;
  private RowSizeAndCancellationGuard limits = RowSizeAndCancellationGuard.current();
  private long room;

  /** Bytes of text that are released when the call that reads them returns. */
  private long pending;

  /** Text that stays until the evaluation ends, because several expressions read it. */
  private long shared;

  private long peak;

  /** The text of constants, which stays as long as the expressions do. */
  private long constants;

  void countNode() {
    nodes++;
  }

  /** Calls a function with the largest number of rows, up to {@code rows}, whose values fit. */
  <T> T evaluateFirst(int rows, IntFunction<T> evaluation) {
    limits = RowSizeAndCancellationGuard.current();
    while (true) {
      int count = Math.min(rows, Math.min(rowsThatFit, mostRows()));
      long rowRoom = (long) LONGEST_VALUES_AT_ONCE * limits.rowBytes();
      room = count == 1 ? rowRoom : Math.min(rowRoom, BATCH_BYTES);
      pending = 0;
      shared = 0;
      peak = 0;
      limits.cancellationCheck().run();
      try {
        T result = evaluation.apply(count);
        if (count == rowsThatFit && peak < BATCH_BYTES / 4) {
          rowsThatFit *= 2;
        }
        return result;
      } catch (TextOverflowException _) {
        if (count == 1) {
          throw limits.exceededBy("the text that an expression computes");
        }
        rowsThatFit = count / 2;
      }
    }
  }

  /** Whether a lookup table with this many rows may be computed. */
  boolean allowsTable(long rows) {
    return rows <= (long) TABLE_FACTOR * mostRows();
  }

  /** Whether a computed lookup table is small enough to keep for later batches. */
  boolean allowsTable(Vector results) {
    return results.retainedBytes() <= (long) TABLE_BYTES_PER_ROW * TABLE_FACTOR * mostRows();
  }

  /** How much text the next result may have. */
  long textRoom() {
    return Math.min(room - pending - shared, limits.rowBytes());
  }

  /** Returns a mark that can be passed to {@link #releaseTo}. */
  long mark() {
    return pending;
  }

  /** Releases the memory of all results that were charged since a mark. */
  void releaseTo(long mark) {
    pending = mark;
  }

  /** Charges a result's memory to the budget, and returns the result. */
  Vector charge(Vector result) {
    if (result instanceof TextVector text) {
      pending += lengthOf(text);
      requireRoom(pending + shared);
      limits.cancellationCheck().run();
    }
    return result;
  }

  /** Notes that the results since a mark stay until the evaluation ends. */
  void share(long mark) {
    shared += pending - mark;
    pending = mark;
  }

  /** Charges a constant that is kept for all later evaluations, and returns it. */
  Vector keepConstant(Vector value) {
    constants += value instanceof TextVector text ? text.totalLength() : 0;
    if (constants > (long) LONGEST_VALUES_AT_ONCE * limits.rowBytes()) {
      throw limits.exceededBy("the constant text of an expression");
    }
    return value;
  }

  /** Checks that an existing vector would fit the budget if a kernel copied it, and returns it. */
  Vector admit(Vector existing) {
    if (existing instanceof TextVector text) {
      requireRoom(lengthOf(text));
    }
    return existing;
  }

  private void requireRoom(long bytes) {
    peak = Math.max(peak, bytes);
    if (bytes > room) {
      throw new TextOverflowException();
    }
  }

  private int mostRows() {
    return Math.max(FEWEST_ROWS, BATCH_BYTES / Long.BYTES / Math.max(nodes, 1));
  }

  /** Uses a quick upper bound while that is small, and sums the rows' lengths otherwise. */
  private static long lengthOf(TextVector text) {
    long bound = text.lengthBound();
    return bound <= Batch.TARGET_BYTES / 4 && text.size() > 1 ? bound : text.totalLength();
  }
}
