package io.stowage.execution.aggregate;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;

/** SUM of DOUBLEs: the exact sum, rounded once. */
final class DoubleSumAccumulator extends ExactDoubleAccumulator {
  DoubleSumAccumulator() {
    super(1);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    double[] doubles = ((DoubleVector) values).values();
    boolean[] nulls = values.nulls();
    int rows = values.size();
    for (int row = 0; row < rows; row++) {
      if (nulls == null || !nulls[row]) {
        sums.add(groups[row], doubles[row]);
      }
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    sums.addRange(group, ((DoubleVector) values).values(), values.nulls(), from, to);
  }

  @Override
  boolean isNull(int group) {
    return sums.isEmpty(group);
  }

  @Override
  double result(int group) {
    if (sums.isPair(group)) {
      // The hardware rounds the exact sum of two doubles correctly.
      return checkRange(sums.high(group) + sums.low(group));
    }
    double nonFinite = sums.nonFinite(group);
    if (nonFinite != 0) {
      return Double.isNaN(nonFinite) ? Double.NaN : nonFinite;
    }
    return checkRange(sums.finitePart(group).roundedOver(1));
  }

  @Override
  long growthBound(Vector values) {
    return (long) values.size() * ExactDoubleSums.LARGEST_REMAINDER;
  }
}
