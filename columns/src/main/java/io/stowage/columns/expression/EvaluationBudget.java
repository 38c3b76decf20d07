package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextOverflowException;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.limit.WorkLimits;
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
final class EvaluationBudget {
  /** The room of several rows: once for their text, and once for their other values. */
  private static final int BATCH_BYTES = 4 * Batch.TARGET_BYTES;

  /** A single row has room for so many of the longest values: two arguments, say, and a result. */
  private static final int LONGEST_VALUES_AT_ONCE = 3;

  private static final int FEWEST_ROWS = 16;

  /** A table of results computed ahead may have so many times the rows of one evaluation. */
  private static final int TABLE_FACTOR = 4;

  private static final int TABLE_BYTES_PER_ROW = 16;

  private int nodes;
  private int rowsThatFit = Integer.MAX_VALUE;
  private WorkLimits limits = WorkLimits.current();
  private long room;

  /** Text that is given up when the call that reads it returns. */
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
    limits = WorkLimits.current();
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

  /** Whether results may be computed ahead for so many values. */
  boolean allowsTable(long rows) {
    return rows <= (long) TABLE_FACTOR * mostRows();
  }

  /** Whether such results, now computed, may be kept for later batches. */
  boolean allowsTable(Vector results) {
    return results.retainedBytes() <= (long) TABLE_BYTES_PER_ROW * TABLE_FACTOR * mostRows();
  }

  /** How much text the next result may have. */
  long textRoom() {
    return Math.min(room - pending - shared, limits.rowBytes());
  }

  /** A point for {@link #releaseTo}. */
  long mark() {
    return pending;
  }

  /** Notes that all results since a mark have been used up. */
  void releaseTo(long mark) {
    pending = mark;
  }

  /** Counts a result, and returns it. */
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

  /** Counts a value that stays for all later evaluations, and returns it. */
  Vector keepConstant(Vector value) {
    constants += value instanceof TextVector text ? text.totalLength() : 0;
    if (constants > (long) LONGEST_VALUES_AT_ONCE * limits.rowBytes()) {
      throw limits.exceededBy("the constant text of an expression");
    }
    return value;
  }

  /** Returns a vector that takes no new memory, provided that a kernel could write it out. */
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

  /** Rows are added up only where the bound is large enough to matter. */
  private static long lengthOf(TextVector text) {
    long bound = text.lengthBound();
    return bound <= Batch.TARGET_BYTES / 4 && text.size() > 1 ? bound : text.totalLength();
  }
}
