package io.stowage.execution.aggregate;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;

/**
 * VAR_POP or VAR_SAMP from the exact count {@code n}, sum {@code s} and sum of squares {@code q}:
 * {@code n * q - s * s}, rounded once, over {@code n * n} or {@code n * (n - 1)}. The textbook
 * warns against this formula for its cancellation, which cannot hurt exact sums. The values are
 * DOUBLEs.
 */
final class VarianceAccumulator extends ExactDoubleAccumulator {
  // A square is two doubles: the rounded product, and what rounding lost.
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SQUARES = 2;
  private static final int SQUARE_ERRORS = 3;
  private static final int SUMS = 4;

  /**
   * Generous for the few roundings of {@link #quickNumerator}, which each err by 2^-104 at most.
   */
  private static final double RELATIVE_ERROR = 0x1p-98;

  private final int lostDegrees;

  VarianceAccumulator(int lostDegrees) {
    super(SUMS);
    this.lostDegrees = lostDegrees;
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      addRow(values, row, SUMS * groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    for (int row = from; row < to; row++) {
      addRow(values, row, SUMS * group);
    }
  }

  private void addRow(Vector values, int row, int at) {
    if (!values.isNull(row)) {
      double value = ((DoubleVector) values).values()[row];
      sums.increment(at + COUNT);
      sums.add(at + SUM, value);
      addProduct(at + SQUARES, value, value);
    }
  }

  @Override
  boolean isNull(int group) {
    return sums.high(SUMS * group + COUNT) <= lostDegrees;
  }

  @Override
  double result(int group) {
    int at = SUMS * group;
    double count = sums.high(at + COUNT);
    if (sums.nonFinite(at + SUM) != 0) {
      return Double.NaN;
    }
    if (count == 1) {
      return 0;
    }
    double divisor = count * (count - lostDegrees);
    double numerator = quickNumerator(at, count);
    if (!Double.isNaN(numerator)) {
      return numerator / divisor;
    }
    return checkRange(comoment(count, at + SQUARES, at + SUM, at + SUM).roundedOver(divisor));
  }

  /** The rounded numerator by arithmetic on pairs of doubles, or NaN if that leaves any doubt. */
  private double quickNumerator(int at, double count) {
    if (!sums.isPair(at + SUM) || !sums.isPair(at + SQUARES) || !sums.isPair(at + SQUARE_ERRORS)) {
      return Double.NaN;
    }
    double sum = sums.high(at + SUM) + sums.low(at + SUM);
    double sumRest = ExactDoubleSums.error(sums.high(at + SUM), sums.low(at + SUM), sum);
    double squares = sums.high(at + SQUARES) + sums.low(at + SQUARES);
    double squaresRest =
        ExactDoubleSums.error(sums.high(at + SQUARES), sums.low(at + SQUARES), squares)
            + (sums.high(at + SQUARE_ERRORS) + sums.low(at + SQUARE_ERRORS));
    double left = count * squares;
    double leftRest = Math.fma(count, squares, -left) + count * squaresRest;
    double right = sum * sum;
    double rightRest = Math.fma(sum, sum, -right) + 2 * sum * sumRest;
    double difference = left - right;
    double rest = ExactDoubleSums.error(left, -right, difference) + (leftRest - rightRest);
    double doubt = left * RELATIVE_ERROR;
    double atLeast = difference + (rest - doubt);
    return atLeast == difference + (rest + doubt) ? atLeast : Double.NaN;
  }

  @Override
  long growthBound(Vector values) {
    return (long) values.size() * (SUMS - 1) * ExactDoubleSums.LARGEST_REMAINDER;
  }
}
