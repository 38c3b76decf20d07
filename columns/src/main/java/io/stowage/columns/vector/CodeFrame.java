package io.stowage.columns.vector;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The values that the codes of a {@link LongVector} can stand for: {@code base + step * code}, for
 * codes from 0 to {@code maxCode}.
 */
public record CodeFrame(long base, long step, int maxCode) {
  private static final int MOST_MEASURED_ROWS = 256;

  /**
   * A small frame that has the values of all these vectors. For 10, 20, 30 and for 15, 45 it is 10,
   * 15, ..., 45. Null if a vector is wide, or if the codes would not fit.
   */
  public static @Nullable CodeFrame covering(List<LongVector> parts) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (LongVector part : parts) {
      if (!part.isAllNull()) {
        if (part.codes() == null) {
          return null;
        }
        CodeRange used = codesOf(part);
        least = Math.min(least, part.base() + part.step() * used.least());
        most = Math.max(most, part.base() + part.step() * used.most());
      }
    }
    if (least > most) {
      return new CodeFrame(0, 1, 0);
    }
    if (most - least < 0) {
      return null;
    }
    long step = 0;
    for (LongVector part : parts) {
      if (!part.isAllNull()) {
        step = gcd(gcd(step, Math.abs(part.base() - least)), part.maxCode() == 0 ? 0 : part.step());
      }
    }
    return spanning(least, most, Math.max(step, 1));
  }

  /**
   * A few rows are measured, since they often fit another vector's frame, whose codes then stay.
   */
  private static CodeRange codesOf(LongVector coded) {
    int size = coded.size();
    return size > 0 && size <= MOST_MEASURED_ROWS && coded.step() * coded.maxCode() >= 0
        ? CodeRange.of(Objects.requireNonNull(coded.codes()), size)
        : new CodeRange(0, coded.maxCode());
  }

  /** The frame from one value to another that is no smaller, or null if its codes would not fit. */
  public static @Nullable CodeFrame spanning(long least, long most, long step) {
    long span = most - least;
    return span < 0 || span / step > Integer.MAX_VALUE
        ? null
        : new CodeFrame(least, step, (int) (span / step));
  }

  /** The same rows as codes, with the largest step that they allow, or else with exact bounds. */
  public static LongVector narrow(LongVector vector) {

    if (vector.codes() != null) {
      return vector;
    }
    LongVector tight = vector.tight();
    long least = tight.min();
    if (tight.max() - least < 0) {
      return tight;
    }
    long[] values = tight.values();
    int size = tight.size();
    long step = tight.max() - least;
    for (int row = 0; row < size && step > 1; row++) {
      step = tight.isNull(row) ? step : gcd(values[row] - least, step);
    }
    CodeFrame frame = spanning(least, tight.max(), Math.max(step, 1));
    if (frame == null) {
      return tight;
    }
    int[] codes = tight.arena().ints(size);
    for (int row = 0; row < size; row++) {
      codes[row] = (int) (step > 1 ? (values[row] - least) / step : values[row] - least);
    }
    for (int row = 0; tight.nulls() != null && row < size; row++) {
      codes[row] = tight.isNull(row) ? 0 : codes[row];
    }
    return frame.vector(codes, tight.nulls(), size, tight.arena());
  }

  /** The greatest common divisor of two numbers that are not negative. */
  public static long gcd(long a, long b) {
    return b == 0 ? a : gcd(b, a % b);
  }

  public LongVector vector(int[] codes, boolean @Nullable [] nulls, int size, VectorArena arena) {
    return LongVector.coded(codes, base, step, maxCode, nulls, size, arena);
  }

  /**
   * Writes the codes that a vector's rows have in this frame, which must be {@link #covering} it.
   */
  public void recode(LongVector part, int[] into, int at) {
    int size = part.size();
    if (part.isAllNull()) {
      Arrays.fill(into, at, at + size, 0);
      return;
    }
    int[] codes = Objects.requireNonNull(part.codes());
    int first = (int) ((part.base() - base) / step);
    if (part.maxCode() == 0) {
      Arrays.fill(into, at, at + size, first);
      return;
    }
    int factor = (int) (part.step() / step);
    System.arraycopy(codes, 0, into, at, size);
    if (first != 0 || factor != 1) {
      // The compiler uses the vector units only if a loop reads and writes at the same position.
      for (int i = at; i < at + size; i++) {
        into[i] = first + factor * into[i];
      }
    }
  }
}
