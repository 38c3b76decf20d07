package io.stowage.execution.aggregate;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;

/**
 * An aggregate of doubles that keeps a few {@link ExactDoubleSums} for each group, and ships them
 * as bytes.
 */
abstract sealed class ExactDoubleAccumulator extends AggregateAccumulator
    permits DoubleSumAccumulator, VarianceAccumulator, CovarianceAccumulator {
  // Between these, the product of two doubles is exactly the sum of two others.
  private static final double TINY = 0x1p-400;
  private static final double HUGE = 0x1p400;

  final ExactDoubleSums sums = new ExactDoubleSums();
  private final int sumsPerGroup;

  ExactDoubleAccumulator(int sumsPerGroup) {
    this.sumsPerGroup = sumsPerGroup;
  }

  /** Whether the group's result is NULL. */
  abstract boolean isNull(int group);

  abstract double result(int group);

  /**
   * Adds a product exactly: rounded to the sum at {@code at}, and what rounding lost to the next.
   */
  final void addProduct(int at, double x, double y) {
    if (isModerate(x) && isModerate(y)) {
      double product = x * y;
      sums.add(at, product);
      sums.add(at + 1, Math.fma(x, y, -product));
    } else if (Double.isFinite(x) && Double.isFinite(y)) {
      sums.add(at, ExactBinaryFraction.of(x).times(ExactBinaryFraction.of(y)), 0);
    }
  }

  /** The exact {@code count * sum(x * y) - sum(x) * sum(y)}, given the positions of those sums. */
  final ExactBinaryFraction comoment(double count, int products, int xs, int ys) {
    return ExactBinaryFraction.of(count)
        .times(sums.finitePart(products).plus(sums.finitePart(products + 1)))
        .minus(sums.finitePart(xs).times(sums.finitePart(ys)));
  }

  private static boolean isModerate(double value) {
    return Math.abs(value) < HUGE && (Math.abs(value) > TINY || value == 0);
  }

  static double checkRange(double result) {
    if (Double.isInfinite(result)) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "an aggregate of finite values is out of range for DOUBLE; scale its argument down");
    }
    return result;
  }

  @Override
  public final void grow(int groups) {
    sums.grow(sumsPerGroup * groups);
  }

  @Override
  public final void combine(int into, int from) {
    for (int sum = 0; sum < sumsPerGroup; sum++) {
      sums.combine(sumsPerGroup * into + sum, sumsPerGroup * from + sum);
    }
  }

  @Override
  public final void reset(int from, int to) {
    sums.reset(sumsPerGroup * from, sumsPerGroup * to);
  }

  @Override
  public Vector results(int from, int to) {
    double[] results = new double[to - from];
    boolean[] nulls = new boolean[to - from];
    for (int group = from; group < to; group++) {
      nulls[group - from] = isNull(group);
      results[group - from] = nulls[group - from] ? 0 : result(group);
    }
    return new DoubleVector(results, NullMasks.ifAny(nulls, nulls.length), results.length);
  }

  @Override
  public final long bytes() {
    return sums.bytes();
  }

  @Override
  final void prefetch(int[] groups, int rows) {
    sums.prefetch(sumsPerGroup, groups, rows);
  }

  @Override
  public final Vector states(int from, int to) {
    TextVectorBuilder states =
        new TextVectorBuilder(to - from, (long) ExactDoubleSums.PAIR_BYTES * (to - from));
    ByteBuffer state =
        ByteBuffer.allocate(
            sumsPerGroup * (ExactDoubleSums.PAIR_BYTES + ExactDoubleSums.LARGEST_REMAINDER));
    for (int group = from; group < to; group++) {
      if (sums.isEmpty(sumsPerGroup * group)) {
        states.appendNull();
        continue;
      }
      state.clear();
      for (int sum = 0; sum < sumsPerGroup; sum++) {
        sums.write(sumsPerGroup * group + sum, state);
      }
      states.append(state.array(), 0, state.position());
    }
    return states.build();
  }

  @Override
  public final void merge(Vector states, int[] groups) {
    TextVector packed = (TextVector) states;
    ByteBuffer state = ByteBuffer.wrap(packed.bytes());
    for (int row = 0; row < packed.size(); row++) {
      if (!packed.isNull(row)) {
        state.position(packed.start(row));
        for (int sum = 0; sum < sumsPerGroup; sum++) {
          sums.read(sumsPerGroup * groups[row] + sum, state);
        }
      }
    }
  }

  @Override
  final long weightBound(int groups) {
    return (DataType.BYTES.width() + (long) sumsPerGroup * ExactDoubleSums.PAIR_BYTES) * groups
        + sums.remainderBytes();
  }
}
