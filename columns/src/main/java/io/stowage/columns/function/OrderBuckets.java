package io.stowage.columns.function;

import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.Value;

/**
 * Divides ordered values into ranges without knowing their spread, by the leading bits of a DOUBLE.
 */
final class OrderBuckets {
  /** This leaves the sign, the exponent and nine more bits. */
  private static final int DROPPED_BITS = 43;

  private static final int MOST_EXACT_POWER_OF_TEN = 22;

  private OrderBuckets() {}

  static Vector of(KernelArguments in) {
    Vector values = in.vector(0);
    double origin = (double) in.wholes(1).get(0);
    return LongVector.generate(
        in.rows(),
        row -> {
          double distance =
              switch (values) {
                case LongVector wholes -> wholes.get(row) - origin;
                case NumericVector numbers -> nearest(numbers, row);
                default -> ((DoubleVector) values).values()[row];
              };
          return ValueComparators.rank(distance) >> DROPPED_BITS;
        });
  }

  /** Both ways round correctly, so equal numbers get one result whatever their scales. */
  private static double nearest(NumericVector numbers, int row) {
    if (numbers.isNarrow() && !numbers.isExceptional(row)) {
      long unscaled = numbers.low(row);
      int scale = numbers.scale(row);
      if (Math.abs((double) unscaled) < 0x1p53 && scale >= 0 && scale <= MOST_EXACT_POWER_OF_TEN) {
        return unscaled / Math.pow(10, scale);
      }
    }
    return numbers.number(row) instanceof Value.Real(double infinite)
        ? infinite
        : numbers.decimal(row).doubleValue();
  }
}
