package io.stowage.execution.aggregate;

import io.stowage.columns.vector.CodeRange;
import org.jspecify.annotations.Nullable;

/**
 * Exact sums of DOUBLEs over {@link RowRanges}, rounded once, as {@link DoubleSumAccumulator} gives
 * them. Each term is split into a multiple of a coarse unit and a rest. In decimal, with five
 * digits:
 *
 * <pre>
 *   terms    123.45  0.6789  99.999
 *   coarse   123     1       100       their total, 224, needs no rounding
 *   rests    0.45    -0.3211 -0.001    nor does 0.1279
 * </pre>
 */
final class RangeDoubleSums {
  /** Within these exponents, nothing overflows or becomes subnormal. */
  private static final int MODERATE_EXPONENT = 800;

  private RangeDoubleSums() {}

  /** Null if a term is not finite, or if two parts cannot hold the digits of all. */
  static double @Nullable [] of(
      double[] values, int @Nullable [] counted, int rows, RowRanges ranges) {
    double[] rests = ranges.arena.doubles(rows);
    int[] upperHalves = ranges.arena.ints(rows);
    for (int row = 0; row < rows; row++) {
      long bits = Double.doubleToRawLongBits(values[row]) & (counted == null ? -1 : -counted[row]);
      rests[row] = Double.longBitsToDouble(bits);
      upperHalves[row] = (int) (bits >>> Integer.SIZE) & Integer.MAX_VALUE;
    }
    int exponent =
        Math.getExponent(
            Double.longBitsToDouble((long) CodeRange.of(upperHalves, rows).most() << Integer.SIZE));
    if (Math.abs(exponent) > MODERATE_EXPONENT) {
      return null;
    }
    int headroom = Integer.SIZE - Integer.numberOfLeadingZeros(rows) + 2;
    double[] coarse = takeMultiples(rests, rows, exponent + headroom, ranges.arena.doubles(rows));
    double[] fine =
        takeMultiples(
            rests, rows, exponent + 2 * headroom - Double.PRECISION, ranges.arena.doubles(rows));
    for (int row = 0; row < rows; row++) {
      if (rests[row] != 0) {
        return null;
      }
    }
    double[] sums = ranges.sums(coarse, rows);
    double[] ofFine = ranges.sums(fine, rows);
    for (int i = 0, size = ranges.size; i < size; i++) {
      sums[i] += ofFine[i];
    }
    return sums;
  }

  /**
   * Takes from each number the nearest multiple of the last digit of a double with this exponent.
   */
  private static double[] takeMultiples(double[] numbers, int rows, int exponent, double[] taken) {
    double large = Math.scalb(1.5, exponent);
    for (int row = 0; row < rows; row++) {
      double number = numbers[row];
      double multiple = (number + large) - large;
      taken[row] = multiple;
      numbers[row] = number - multiple;
    }
    return taken;
  }
}
