package io.stowage.execution.join;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinBounds;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Restates one bound of a join in whole numbers, so that one search serves every type and
 * direction. Each build row gets a code and each probe row a limit, and a pair can meet the bound
 * only if its code is at most its limit.
 *
 * <p>For {@code low <= p} the code is {@code low} and the limit {@code p}. For {@code high >= p}
 * both are complemented. A value that is not a whole number is replaced by its rank among the build
 * side's values.
 */
final class JoinBoundCodes {
  final JoinBounds.Bound bound;
  private final Vector values;

  /** The build rows that are not NULL, by ascending value. Absent for whole numbers. */
  private final int @Nullable [] ranked;

  final long[] codes;

  JoinBoundCodes(JoinBounds.Bound bound, Vector values) {
    this.bound = bound;
    this.values = values;
    codes = new long[values.size()];
    if (values instanceof LongVector numbers) {
      ranked = null;
      numbers.copyTo(0, codes, 0, codes.length);
    } else {
      ranked = IntStream.range(0, codes.length).filter(row -> !values.isNull(row)).toArray();
      RowNumberSort.sort(ranked, 0, ranked.length, ValueComparators.between(values, values));
      for (int rank = 0; rank < ranked.length; rank++) {
        codes[ranked[rank]] = rank;
      }
    }
    long flip = bound.comparison().isUpperBound() ? 0 : -1;
    long ofNull = bound.innerNullPasses() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; row < codes.length; row++) {
      codes[row] = values.isNull(row) ? ofNull : codes[row] ^ flip;
    }
  }

  /** The limit of each probe row, given its value. */
  long[] limitsOf(Vector probed) {
    ScalarFunction function = bound.comparison().function();
    boolean upper = bound.comparison().isUpperBound();
    // The bound divides the values after the probed one, or else before it.
    boolean after = function == ScalarFunction.LESS_OR_EQUAL || function == ScalarFunction.GREATER;
    RowComparator order = ValueComparators.between(values, probed);
    long ofNull = bound.outerNullPasses() ? Long.MAX_VALUE : Long.MIN_VALUE;
    long[] limits = new long[probed.size()];
    for (int row = 0; row < limits.length; row++) {
      if (probed.isNull(row)) {
        limits[row] = ofNull;
      } else if (ranked == null) {
        long limit = ((LongVector) probed).get(row) ^ (upper ? 0 : -1);
        limits[row] = upper == after || limit == Long.MIN_VALUE ? limit : limit - 1;
      } else {
        int before = countBefore(ranked, order, row, after);
        limits[row] = upper ? before - 1 : ~before;
      }
    }
    return limits;
  }

  private static int countBefore(int[] ranked, RowComparator order, int probeRow, boolean orEqual) {
    int from = 0;
    int to = ranked.length;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (order.compare(ranked[middle], probeRow) < (orEqual ? 1 : 0)) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }
}
