package io.stowage.columns.codec;

import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;

/**
 * Encodes runs of numbers that need more than 31 bits, such as the random ids by which a table is
 * sorted. As two lists of codes, they would have their runs stored and expanded twice.
 */
final class WideRunCodec {
  private static final int SAMPLE = 32;

  private WideRunCodec() {}

  /** Whether a quarter of a sample repeats the row before. */
  static boolean suits(long[] values, int count) {
    int repeats = 0;
    for (int i = 0; count > SAMPLE && i < SAMPLE; i++) {
      int at = FramePlan.sampledRow(i, count - 1);
      repeats += values[at] == values[at + 1] ? 1 : 0;
    }
    return 4 * repeats >= SAMPLE;
  }

  /** Writes where the runs start, and returns their values. */
  static LongVector writeStarts(long[] values, int count, PageOutput out) {
    int[] changes = out.scratch().ints(count);
    changes[0] = 1;
    for (int i = 1; i < count; i++) {
      long step = values[i] - values[i - 1];
      changes[i] = (int) (step | step >>> Integer.SIZE);
    }
    MarkedRows starts = MarkedRows.writeNonzero(changes, count, out);
    return new LongVector(
        ArrayGathers.gather(values, starts.rows(), starts.count(), out.scratch()),
        null,
        starts.count());
  }

  static LongVector expand(
      MarkedRows starts, LongVector heads, int count, PageInput in, VectorArena arena) {
    long[] ofRuns = NumberCodec.valuesOf(heads, in.scratch());
    int[] rows = starts.rows();
    long[] values = arena.longs(count);
    Arrays.fill(values, 0, count, 0);
    long previous = 0;
    for (int run = 0; run < starts.count(); run++) {
      long head = ofRuns[run];
      values[rows[run]] = head - previous;
      previous = head;
    }
    accumulate(values, count);
    return LongVector.bounded(values, heads.min(), heads.max(), null, count, arena);
  }

  private static void accumulate(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
      values[i] = sum;
    }
  }
}
