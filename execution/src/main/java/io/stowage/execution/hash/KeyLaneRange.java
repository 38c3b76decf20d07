package io.stowage.execution.hash;

import io.stowage.columns.row.ExactDivisor;
import io.stowage.columns.row.ValueGrid;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;

/** The values that one lane of a key has had, and the bits that its field gets for them. */
final class KeyLaneRange {
  /** Below this, the step times any code fits a long, even with all spare bits. */
  private static final int WIDEST_STEPPED_SPAN_BITS = 56;

  private final ValueGrid grid = new ValueGrid();
  private boolean nullable;
  private int bits;

  /** Includes more values. A range that has grown gets a spare bit, since it may grow again. */
  void include(LongVector lane) {
    boolean grows = !grid.isEmpty();
    long span = grid.max() - grid.min();
    grid.include(lane);
    if (!grid.isEmpty() && (grid.max() - grid.min()) >>> WIDEST_STEPPED_SPAN_BITS != 0) {
      grid.fillGaps();
    }
    nullable |= NullMasks.ifAny(lane.nulls(), lane.size()) != null;
    grows &= span != grid.max() - grid.min() && bits == grid.bits();
    bits = Math.clamp(bits + (grows ? 1L : 0L), grid.bits(), Long.SIZE);
  }

  int valueBits() {
    return bits;
  }

  boolean isNullable() {
    return nullable;
  }

  /** A field of at least {@link #valueBits}, with the values in its middle. */
  KeyField field(int word, int shift, int width, int nullWord, long nullBit) {
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long step = grid.step();
    long below = (mask - grid.maxCode()) >>> 1;
    long least = grid.isEmpty() ? 0 : grid.min();
    // The base does not wrap around, and is negative only if a value is.
    below = Math.min(below, (least & Long.MAX_VALUE) / step);
    return new KeyField(
        word, shift, mask, least - step * below, step, ExactDivisor.of(step), nullWord, nullBit);
  }
}
