package io.stowage.columns.number;

import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBlend;
import io.stowage.model.limit.RowSizeAndCancellationGuard;

/** {@link NumericMath#variance} and {@link NumericMath#deviation} for vectors without NULLs. */
public final class NumericDeviations {
  private NumericDeviations() {}

  public static NumericVector variances(
      NumericVector sums, NumericVector squares, LongVector counts, LongVector freedoms) {
    int size = sums.size();
    if (sums.mayHaveExceptions() || squares.mayHaveExceptions()) {
      return NumericArithmetic.generate(
          size,
          i ->
              NumericMath.variance(
                  sums.number(i), squares.number(i), counts.get(i), freedoms.get(i)));
    }
    VectorArena arena = sums.arena();
    NumericVector count = NumericVector.of(counts, 0);
    NumericVector spreads =
        NumericArithmetic.subtract(
            NumericArithmetic.multiply(count, squares), NumericArithmetic.multiply(sums, sums));
    int[] signs = ((LongVector) NumericArithmetic.sign(spreads).unscaled()).ints();
    int[] varies = IntArrays.atLeastZero(signs, size, arena);
    Vector divisors =
        VectorBlend.choose(
            varies,
            NumericArithmetic.multiply(count, NumericVector.of(freedoms, 0)),
            constant(1, size),
            arena);
    return (NumericVector)
        VectorBlend.choose(
            varies,
            NumericArithmetic.divide(spreads, (NumericVector) divisors),
            constant(0, size),
            arena);
  }

  public static NumericVector deviations(NumericVector variances) {
    NumericVectorBuilder out = new NumericVectorBuilder(variances.size());
    for (int row = 0; row < variances.size(); row++) {
      if (variances.isExceptional(row)
          || !tryAppendRoot(variances.high(row), variances.low(row), variances.scale(row), out)) {
        RowSizeAndCancellationGuard.checkCancelled();
        out.append(NumericMath.deviation(variances.number(row)));
      }
    }
    return out.build();
  }

  private static boolean tryAppendRoot(long high, long low, int scale, NumericVectorBuilder out) {
    if ((high | low) == 0) {
      out.append(0, scale);
      return true;
    }
    // Two doubles of 48 bits each hold the digits exactly.
    return high >>> 32 == 0
        && scale <= DoubleDouble.MOST_PLACES
        && DoubleDouble.of((high << 16 | low >>> 48) * 0x1p48)
            .plus(DoubleDouble.of((double) (low << 16 >>> 16)))
            .dividedBy(DoubleDouble.of(DoubleDouble.powerOfTen(scale)))
            .sqrt()
            .appendRounded(scale, 0, out);
  }

  private static NumericVector constant(long value, int size) {
    return NumericVector.of(LongVector.constant(value, size), 0);
  }
}
