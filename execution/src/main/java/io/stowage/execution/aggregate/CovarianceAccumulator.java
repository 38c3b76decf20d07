package io.stowage.execution.aggregate;

import io.stowage.columns.function.PackedArguments;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.AggregateFunction;

/**
 * COVAR_POP, COVAR_SAMP or CORR of {@linkplain PackedArguments pairs}, from exact sums, as in
 * {@link VarianceAccumulator}. So the result has the same bits under every plan.
 */
final class CovarianceAccumulator extends ExactDoubleAccumulator {
  // Each sum of products takes two places. Only a correlation has the squares.
  private static final int COUNT = 0;
  private static final int X = 1;
  private static final int Y = 2;
  private static final int PRODUCTS = 3;
  private static final int X_SQUARES = 5;
  private static final int Y_SQUARES = 7;
  private static final int ALL_SUMS = 9;

  private final boolean isCorrelation;
  private final int lostDegrees;
  private final int width;

  CovarianceAccumulator(AggregateFunction function) {
    super(widthOf(function));
    this.width = widthOf(function);
    this.isCorrelation = function == AggregateFunction.CORR;
    this.lostDegrees = function == AggregateFunction.COVAR_SAMP ? 1 : 0;
  }

  private static int widthOf(AggregateFunction function) {
    return function == AggregateFunction.CORR ? ALL_SUMS : X_SQUARES;
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      addRange(values, row, row + 1, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        addPair(
            width * group,
            PackedArguments.ofPair((TextVector) values, row, 0),
            PackedArguments.ofPair((TextVector) values, row, 1));
      }
    }
  }

  private void addPair(int at, double x, double y) {
    sums.increment(at + COUNT);
    sums.add(at + X, x);
    sums.add(at + Y, y);
    addProduct(at + PRODUCTS, x, y);
    if (isCorrelation) {
      addProduct(at + X_SQUARES, x, x);
      addProduct(at + Y_SQUARES, y, y);
    }
  }

  /** Nothing correlates with a constant. */
  @Override
  boolean isNull(int group) {
    int at = width * group;
    return sums.high(at + COUNT) <= lostDegrees
        || (isCorrelation && (variance(at, X, X_SQUARES) == 0 || variance(at, Y, Y_SQUARES) == 0));
  }

  @Override
  double result(int group) {
    int at = width * group;
    double covariance = covariance(at, PRODUCTS, X, Y);
    if (!isCorrelation) {
      return covariance;
    }
    double x = variance(at, X, X_SQUARES);
    double y = variance(at, Y, Y_SQUARES);
    // One square root makes a perfect correlation exactly 1, where the product is in range.
    boolean isInRange = Double.MIN_NORMAL <= x * y && x * y <= Double.MAX_VALUE;
    return Math.clamp(
        covariance / (isInRange ? Math.sqrt(x * y) : Math.sqrt(x) * Math.sqrt(y)), -1.0, 1.0);
  }

  private double variance(int at, int values, int squares) {
    return covariance(at, squares, values, values);
  }

  private double covariance(int at, int products, int xs, int ys) {
    double count = sums.high(at + COUNT);
    return sums.nonFinite(at + xs) != 0 || sums.nonFinite(at + ys) != 0
        ? Double.NaN
        : checkRange(
            comoment(count, at + products, at + xs, at + ys)
                .roundedOver(count * (count - lostDegrees)));
  }

  @Override
  long growthBound(Vector values) {
    return (long) values.size() * (width - 1) * ExactDoubleSums.LARGEST_REMAINDER;
  }
}
