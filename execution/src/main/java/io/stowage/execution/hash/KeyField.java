package io.stowage.execution.hash;

import io.stowage.columns.row.ExactDivisor;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/**
 * Where one lane lies in a packed key. Its value is {@code base + step * code} modulo 2^64, and the
 * code has the bits {@code mask << shift} of a word. A NULL has the code zero, and sets a flag.
 *
 * @param nullBit the flag within {@code nullWord}, or zero if the field cannot hold NULL
 */
record KeyField(
    int word,
    int shift,
    long mask,
    long base,
    long step,
    ExactDivisor divisor,
    int nullWord,
    long nullBit) {

  /** Adds a lane to its words, and returns whether every row fit. */
  boolean pack(LongVector lane, long[][] words, long[] scratch) {
    int rows = lane.size();
    boolean[] nulls = NullMasks.ifAny(lane.nulls(), rows);
    if (nulls == null && mask == 0 && lane.isConstant()) {
      return lane.min() == base;
    }
    if (nulls == null) {
      return (merge(lane, words[word], scratch) & ~mask) == 0;
    }
    long[] codes = codes(lane, scratch);
    long[] flagged = words[nullWord];
    for (int row = 0; row < rows; row++) {
      long isNull = -(nulls[row] ? 1 : 0);
      codes[row] &= ~isNull;
      flagged[row] |= nullBit & isNull;
    }
    return (merge(codes, 0, rows, words[word]) & ~mask) == 0 && nullBit != 0;
  }

  /** Makes the id of each row that does not fit {@link PackedKeyIndex#ABSENT}. */
  void rejectMisfits(LongVector lane, long[] scratch, int[] ids) {
    int rows = lane.size();
    long[] codes = codes(lane, scratch);
    boolean[] nulls = lane.nulls();
    long ofNull = nullBit == 0 ? 1 : 0;
    for (int row = 0; row < rows; row++) {
      long excess = nulls != null && nulls[row] ? ofNull : codes[row] & ~mask;
      ids[row] |= (int) ((excess | -excess) >> 63);
    }
  }

  /** Adds a lane without NULLs, in one pass if its codes differ from this field's by a constant. */
  private long merge(LongVector lane, long[] into, long[] scratch) {
    int[] own = lane.codes();
    long distance = lane.base() - base;
    boolean overflowed = (distance < 0) != (lane.base() < base);
    if (own != null && lane.step() == step && !overflowed && distance % step == 0) {
      return merge(own, distance / step, lane.size(), into);
    }
    return (own == null && step == 1)
        ? merge(lane.values(), -base, lane.size(), into)
        : merge(codes(lane, scratch), 0, lane.size(), into);
  }

  private long[] codes(LongVector lane, long[] into) {
    int rows = lane.size();
    lane.copyTo(0, into, 0, rows);
    for (int row = 0; row < rows; row++) {
      into[row] = divisor.quotient(into[row] - base);
    }
    return into;
  }

  /** Adds the codes {@code values[row] + offset}, and returns the union of their bits. */
  private long merge(long[] values, long offset, int rows, long[] into) {
    long kept = mask;
    int by = shift;
    long seen = 0;
    for (int row = 0; row < rows; row++) {
      long code = values[row] + offset;
      seen |= code;
      into[row] |= (code & kept) << by;
    }
    return seen;
  }

  private long merge(int[] values, long offset, int rows, long[] into) {
    long kept = mask;
    int by = shift;
    long seen = 0;
    for (int row = 0; row < rows; row++) {
      long code = values[row] + offset;
      seen |= code;
      into[row] |= (code & kept) << by;
    }
    return seen;
  }

  LongVector unpack(long[][] words, int from, int to, VectorArena arena) {
    int rows = to - from;
    long[] packed = words[word];
    boolean[] nulls = nullBit == 0 ? null : unpackNulls(words[nullWord], from, rows, arena);
    if (mask == 0) {
      return LongVector.constant(base, rows).withNulls(nulls);
    }
    if (mask > 0 && mask <= Integer.MAX_VALUE && base + step * mask > base) {
      int[] codes = arena.ints(rows);
      for (int row = 0; row < rows; row++) {
        codes[row] = (int) ((packed[from + row] >>> shift) & mask);
      }
      return LongVector.coded(codes, base, step, (int) mask, nulls, rows, arena);
    }
    long[] values = arena.longs(rows);
    for (int row = 0; row < rows; row++) {
      values[row] = base + step * ((packed[from + row] >>> shift) & mask);
    }
    return new LongVector(values, nulls, rows, arena);
  }

  private boolean @Nullable [] unpackNulls(long[] flagged, int from, int rows, VectorArena arena) {
    boolean[] nulls = arena.flags(rows);
    for (int row = 0; row < rows; row++) {
      nulls[row] = (flagged[from + row] & nullBit) != 0;
    }
    return NullMasks.ifAny(nulls, rows);
  }
}
