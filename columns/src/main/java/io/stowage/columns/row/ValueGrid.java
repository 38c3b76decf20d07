package io.stowage.columns.row;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import org.jspecify.annotations.Nullable;

/**
 * Evenly spaced numbers that include all values seen so far. After 20, 50 and 80 the grid runs from
 * 20 to 80 in steps of 30, if their vectors tell that step, and so a value's code takes two bits.
 */
public final class ValueGrid {
  private static final int FEWEST_CODES_TO_GROW = 16;

  private static final int ADVANCES_TO_SPARE = 64;

  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  /** Zero while there is at most one value. */
  private long step;

  /** Includes the rows that are not NULL. */
  public void include(LongVector values) {
    if (values.isAllNull()) {
      return;
    }
    int[] codes = values.codes();
    boolean[] nulls = values.nulls();
    if (codes == null) {
      includeWide(values.values(), nulls, values.size());
    } else {
      includeCodes(codes, nulls, values.size(), values.base(), values.step());
    }
  }

  /** As {@link #include(LongVector)}, but faster, since it may include the codes of NULLs too. */
  void includeLoosely(LongVector values) {
    int[] codes = values.codes();
    boolean[] nulls = values.nulls();
    if (codes == null) {
      include(values);
    } else if (nulls == null || !NullMasks.areAll(nulls, values.size())) {
      includeCodes(codes, null, values.size(), values.base(), values.step());
    }
  }

  /**
   * Includes an earlier grid. If this one went beyond it, there is then room on both sides, and for
   * many more such advances, so that even values which keep rising seldom need a new grid.
   */
  void grow(long formerMin, long formerMax, long formerStep) {
    include(formerMin, formerMax, formerStep);
    long limit = Long.MAX_VALUE / (4 * ADVANCES_TO_SPARE);
    if ((min == formerMin && max == formerMax)
        || (maxCode() >= 0 && maxCode() < FEWEST_CODES_TO_GROW)) {
      return;
    }
    if (min < -limit || max > limit) {
      if (bits() > Long.SIZE - Byte.SIZE) {
        include(min < 0 ? Long.MIN_VALUE : 0, Long.MAX_VALUE, 1);
      }
      return;
    }
    // Codes of under 32 bits stay so, since they are unpacked into narrow vectors.
    long most = bits() < Integer.SIZE ? (Integer.MAX_VALUE - maxCode()) / 2 : Long.MAX_VALUE;
    long below = Math.min(most, maxCode() / 8 + ADVANCES_TO_SPARE * stepsIn(formerMin - min));
    long above = Math.min(most, maxCode() / 8 + ADVANCES_TO_SPARE * stepsIn(max - formerMax));
    min -= step() * (min < 0 ? below : Math.min(below, min / step()));
    max += step() * above;
  }

  private void includeCodes(int[] codes, boolean @Nullable [] nulls, int size, long base, long by) {
    int least = Integer.MAX_VALUE;
    int most = -1;
    if (nulls == null) {
      for (int i = 0; i < size; i++) {
        least = Math.min(least, codes[i]);
        most = Math.max(most, codes[i]);
      }
    } else {
      for (int i = 0; i < size; i++) {
        int code = codes[i] | -(nulls[i] ? 1 : 0);
        least = Math.min(least, code & Integer.MAX_VALUE);
        most = Math.max(most, code);
      }
    }
    if (least <= most) {
      include(base + by * least, base + by * most, by);
    }
  }

  private void includeWide(long[] values, boolean @Nullable [] nulls, int size) {
    int first = 0;
    while (nulls != null && first < size && nulls[first]) {
      first++;
    }
    if (first == size) {
      return;
    }
    long any = values[first];
    long least = any;
    long most = any;
    if (nulls == null) {
      for (int i = 0; i < size; i++) {
        least = Math.min(least, values[i]);
        most = Math.max(most, values[i]);
      }
    } else {
      for (int i = first; i < size; i++) {
        long value = values[i] + ((any - values[i]) & -(nulls[i] ? 1 : 0));
        least = Math.min(least, value);
        most = Math.max(most, value);
      }
    }
    include(least, most, 1);
  }

  /** Includes the numbers from {@code least} to {@code most} that are {@code spacing} apart. */
  public void include(long least, long most, long spacing) {
    if (least < most) {
      divideStep(spacing);
    }
    if (!isEmpty()) {
      divideStep(Math.max(least, min) - Math.min(least, min));
    }
    min = Math.min(min, least);
    max = Math.max(max, most);
    // A range beyond 63 bits is not divided, so that all quotients are of positive numbers.
    step = max - min < 0 ? 1 : step;
  }

  private void divideStep(long distance) {
    long other = distance < 0 ? 1 : distance;
    while (other != 0 && step != 1 && step != other) {
      long rest = step % other;
      step = other;
      other = rest;
    }
  }

  /** Includes every whole number between the bounds, and returns this grid. */
  public ValueGrid fillGaps() {
    step = 1;
    return this;
  }

  public boolean isEmpty() {
    return min > max;
  }

  public long min() {
    return min;
  }

  public long max() {
    return max;
  }

  public long step() {
    return Math.max(step, 1);
  }

  /** The steps in a distance between two numbers of the grid, unsigned. */
  public long stepsIn(long distance) {
    return step <= 1 ? distance : distance / step;
  }

  /** The code of the largest value, unsigned. */
  public long maxCode() {
    return isEmpty() ? 0 : stepsIn(max - min);
  }

  public int bits() {
    return Long.SIZE - Long.numberOfLeadingZeros(maxCode());
  }

  /**
   * Adds each row's code on a grid that includes it to its word: {@code ((value - base) / step &
   * mask) << shift}. The code of a NULL is arbitrary.
   */
  public static void packCodes(
      LongVector values, long base, long step, long mask, int shift, long[] into) {
    int size = values.size();
    int[] codes = values.codes();
    if (codes != null && values.step() % step == 0 && (step == 1 || hasDistance(values, base))) {
      long first = (values.base() - base) / step;
      long factor = values.step() / step;
      for (int i = 0; i < size; i++) {
        into[i] |= ((first + factor * codes[i]) & mask) << shift;
      }
    } else if (step == 1) {
      long[] wide = values.values();
      for (int i = 0; i < size; i++) {
        into[i] |= ((wide[i] - base) & mask) << shift;
      }
    } else {
      for (int i = 0; i < size; i++) {
        into[i] |= (((values.get(i) - base) / step) & mask) << shift;
      }
    }
  }

  /** Whether the distance from {@code base} to the vector's own base fits a long. */
  private static boolean hasDistance(LongVector values, long base) {
    return (values.base() - base < 0) == (values.base() < base);
  }
}
