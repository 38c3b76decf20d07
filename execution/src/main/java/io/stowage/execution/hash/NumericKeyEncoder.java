package io.stowage.execution.hash;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.KeyHash;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a fixed-width key in three lanes: whether it is NULL, its low 64 bits, and how its high
 * 64 bits differ from the sign extension of the low ones. The first and last lanes are usually all
 * zero, and then cost nothing.
 */
final class NumericKeyEncoder implements KeyColumnEncoder {
  private final boolean real;

  /**
   * The value used in the low lane for NULLs. It is one that really occurred, so that it does not
   * widen the range.
   */
  private OptionalLong filler = OptionalLong.empty();

  NumericKeyEncoder(boolean real) {
    this.real = real;
  }

  @Override
  public void encode(Vector keys, List<long[]> lanes) {
    int rows = keys.size();
    long[] low;
    long[] excess = HashKeyEncoder.ZERO;
    if (keys instanceof DoubleVector doubles) {
      low = new long[rows];
      Arrays.setAll(low, row -> KeyHash.word(doubles.values()[row]));
    } else if (keys instanceof Int128Vector wide) {
      low = wide.low();
      excess = flipBySign(wide.high(), low, rows);
    } else {
      low = ((LongVector) keys).values();
    }
    if (filler.isEmpty()) {
      filler = OptionalLong.of(firstPresent(keys, low));
    }
    boolean[] nulls = keys.nulls();
    if (nulls == null) {
      Collections.addAll(lanes, HashKeyEncoder.ZERO, low, excess);
    } else {
      lanes.add(replaced(new long[rows], nulls, 1, rows));
      lanes.add(replaced(low, nulls, filler.getAsLong(), rows));
      lanes.add(HashKeyEncoder.isZero(excess) ? excess : replaced(excess, nulls, 0, rows));
    }
  }

  @Override
  public Vector decode(Iterator<long[]> lanes, int rows) {
    boolean[] nulls = nullsOf(lanes.next(), rows);
    long[] low = HashKeyEncoder.values(lanes.next(), rows);
    long[] excess = lanes.next();
    if (real) {
      double[] values = new double[rows];
      Arrays.setAll(values, row -> Double.longBitsToDouble(low[row]));
      return new DoubleVector(values, nulls, rows);
    }
    return HashKeyEncoder.isZero(excess)
        ? new LongVector(low, nulls, rows)
        : new Int128Vector(flipBySign(excess, low, rows), low, nulls, rows).narrow();
  }

  @Override
  public KeyColumnEncoder reader() {
    NumericKeyEncoder reader = new NumericKeyEncoder(real);
    reader.filler = filler;
    return reader;
  }

  @Override
  public long bytes() {
    return 0;
  }

  private static long firstPresent(Vector keys, long[] low) {
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        return low[row];
      }
    }
    return 0;
  }

  private static long[] flipBySign(long[] high, long[] low, int rows) {
    long[] flipped = new long[rows];
    for (int row = 0; row < rows; row++) {
      flipped[row] = high[row] ^ (low[row] >> 63);
    }
    return flipped;
  }

  private static long[] replaced(long[] values, boolean[] where, long replacement, int rows) {
    long[] replaced = new long[rows];
    for (int row = 0; row < rows; row++) {
      long value = values[row];
      replaced[row] = where[row] ? replacement : value;
    }
    return replaced;
  }

  private static boolean @Nullable [] nullsOf(long[] flags, int rows) {
    if (HashKeyEncoder.isZero(flags)) {
      return null;
    }
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      nulls[row] = flags[row] != 0;
    }
    return NullMasks.ifAny(nulls, rows);
  }
}
