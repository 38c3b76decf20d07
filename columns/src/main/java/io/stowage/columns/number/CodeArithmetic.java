package io.stowage.columns.number;

import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.StowageException;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on the codes of {@link LongVector}s, ignoring their NULL flags. A result's frame
 * follows from those of its arguments, which proves that no row overflows, so no row is checked.
 *
 * <pre>
 *   a = 100 + 10 * code      b = 5 + 4 * code
 *   a + 7 = 107 + 10 * code                     the same codes, so no loop at all
 *   a + b = 105 + 2 * (5 * a's + 2 * b's code)  one loop over 32 bits
 * </pre>
 *
 * <p>An operation returns null if an argument is wide, or if the result might not fit. The caller
 * then computes at 64 bits, with checks.
 */
public final class CodeArithmetic {
  private CodeArithmetic() {}

  public static @Nullable LongVector add(LongVector a, LongVector b) {
    return sum(a, b, 1);
  }

  public static @Nullable LongVector subtract(LongVector a, LongVector b) {
    return sum(a, b, -1);
  }

  private static @Nullable LongVector sum(LongVector a, LongVector b, int sign) {
    int[] x = a.codes();
    int[] y = b.codes();
    if (x == null || y == null) {
      return null;
    }
    ValueBounds bounds = sign > 0 ? frameOf(a).plus(frameOf(b)) : frameOf(a).minus(frameOf(b));
    long step = Math.max(1, CodeFrame.gcd(stepOf(a), stepOf(b)));
    CodeFrame frame = bounds == null ? null : CodeFrame.spanning(bounds.min(), bounds.max(), step);
    if (frame == null) {
      return null;
    }
    VectorArena arena = a.arena().or(b.arena());
    int size = a.size();
    if (b.maxCode() == 0 || (a.maxCode() == 0 && sign > 0)) {
      return frame.vector(b.maxCode() == 0 ? x : y, null, size, arena);
    }
    int aFactor = (int) (a.step() / step);
    int bFactor = (int) (b.step() / step);
    int[] codes = arena.ints(size);
    weightedSums(sign > 0 ? 0 : bFactor * b.maxCode(), aFactor, x, sign * bFactor, y, codes, size);
    return frame.vector(codes, null, size, arena);
  }

  private static void weightedSums(
      int first, int xFactor, int[] x, int yFactor, int[] y, int[] sums, int size) {
    for (int i = 0; i < size; i++) {
      sums[i] = first + xFactor * x[i] + yFactor * y[i];
    }
  }

  /** The products are wide if they need more than 32 bits. */
  public static @Nullable LongVector multiply(LongVector a, LongVector b) {
    int[] x = a.codes();
    int[] y = b.codes();
    if (x == null || y == null || a.base() == Long.MIN_VALUE || b.base() == Long.MIN_VALUE) {
      return null;
    }
    if (a.maxCode() == 0 && b.maxCode() > 0) {
      return multiply(b, a);
    }
    ValueBounds bounds = frameOf(a).times(frameOf(b));
    if (bounds == null || bounds.max() - bounds.min() < 0) {
      return null;
    }
    VectorArena arena = a.arena().or(b.arena());
    int size = a.size();
    if (bounds.min() == bounds.max()) {
      return LongVector.constant(bounds.min(), size);
    }
    if (b.maxCode() == 0 && b.base() > 0) {
      return LongVector.coded(x, bounds.min(), a.step() * b.base(), a.maxCode(), null, size, arena);
    }
    // Every value is a multiple of its vector's unit, and so every product of both units.
    long aUnit = CodeFrame.gcd(Math.abs(a.base()), stepOf(a));
    long bUnit = CodeFrame.gcd(Math.abs(b.base()), stepOf(b));
    CodeFrame frame = CodeFrame.spanning(bounds.min(), bounds.max(), aUnit * bUnit);
    if (frame == null) {
      return bounds.vector(wideProducts(a, x, b, y, arena.longs(size)), size, arena);
    }
    int[] codes = arena.ints(size);
    int aFirst = (int) (a.base() / aUnit);
    int aFactor = (int) (a.step() / aUnit);
    int bFirst = (int) (b.base() / bUnit);
    int bFactor = (int) (b.step() / bUnit);
    int least = (int) (frame.base() / frame.step());
    // The terms may wrap around, since the result is known to fit.
    for (int i = 0; i < size; i++) {
      codes[i] = (aFirst + aFactor * x[i]) * (bFirst + bFactor * y[i]) - least;
    }
    return frame.vector(codes, null, size, arena);
  }

  private static long[] wideProducts(
      LongVector a, int[] x, LongVector b, int[] y, long[] products) {
    long aBase = a.base();
    long aStep = a.step();
    long bBase = b.base();
    long bStep = b.step();
    int size = a.size();
    for (int i = 0; i < size; i++) {
      products[i] = (aBase + aStep * x[i]) * (bBase + bStep * y[i]);
    }
    return products;
  }

  /** Divides by a constant. Only {@link RoundingRule#FLOOR} takes negative dividends. */
  public static @Nullable LongVector divide(LongVector a, long divisor, RoundingRule rounding) {
    if (divisor < 1
        || divisor > Long.MAX_VALUE / 2
        || (a.base() < 0 && rounding != RoundingRule.FLOOR)) {
      return null;
    }
    return divide(a, rounding.carry(divisor), divisor, false);
  }

  /** {@link Math#floorMod} by a positive constant. */
  public static @Nullable LongVector modulo(LongVector a, long divisor) {
    return divisor < 1 ? null : divide(a, 0, divisor, true);
  }

  /**
   * Leaves the base's whole multiples of the divisor aside, and cancels what the step and the
   * divisor have in common. What is left fits 31 bits, so a multiplication divides it exactly.
   */
  private static @Nullable LongVector divide(
      LongVector a, long carry, long divisor, boolean wantsRest) {
    int[] x = a.codes();
    if (x == null) {
      return null;
    }
    long unit = CodeFrame.gcd(stepOf(a), divisor);
    long rest = Math.floorMod(a.base(), divisor) + carry;
    long first = rest / unit;
    long factor = stepOf(a) / unit;
    long by = divisor / unit;
    long last = first + factor * a.maxCode();
    if ((first | factor | by | last) >>> 31 != 0) {
      return null;
    }
    int shift = 31 + Long.SIZE - Long.numberOfLeadingZeros(by - 1);
    long reciprocal = Math.ceilDiv(1L << shift, by);
    int size = a.size();
    int[] codes = a.arena().ints(size);
    quotients(first * reciprocal, factor * reciprocal, shift, x, codes, size);
    if (!wantsRest) {
      return LongVector.coded(
          codes, Math.floorDiv(a.base(), divisor), 1, (int) (last / by), null, size, a.arena());
    }
    weightedSums((int) first, (int) factor, x, (int) -by, codes, codes, size);
    return LongVector.coded(
        codes, rest % unit, unit, (int) Math.min(last, by - 1), null, size, a.arena());
  }

  private static void quotients(
      long first, long factor, int shift, int[] x, int[] quotients, int size) {
    for (int i = 0; i < size; i++) {
      quotients[i] = (int) ((first + factor * x[i]) >>> shift);
    }
  }

  /** Applies a function to a vector of either width: once for each code, if there are few. */
  public static LongVector map(LongVector a, LongUnaryOperator function) {
    int size = a.size();
    int[] codes = a.codes();
    LongVector table = codes == null || a.maxCode() >= size / 2 ? null : tabulate(a, function);
    if (codes != null && table != null) {
      return table.gather(codes, size, a.arena());
    }
    long[] results = a.arena().longs(size);
    a.copyTo(0, results, 0, size);
    for (int i = 0; i < size; i++) {
      results[i] = function.applyAsLong(results[i]);
    }
    return new LongVector(results, null, size, a.arena());
  }

  /** Null if the function fails for some code, which no row may have. */
  private static @Nullable LongVector tabulate(LongVector a, LongUnaryOperator function) {
    try {
      return CodeFrame.narrow(
          LongVector.generate(
              a.maxCode() + 1, code -> function.applyAsLong(a.base() + a.step() * code)));
    } catch (StowageException _) {
      return null;
    }
  }

  private static ValueBounds frameOf(LongVector coded) {
    return new ValueBounds(coded.base(), coded.base() + coded.step() * coded.maxCode());
  }

  /** A constant goes with any step, as zero does in a greatest common divisor. */
  private static long stepOf(LongVector coded) {
    return coded.maxCode() == 0 ? 0 : coded.step();
  }
}
