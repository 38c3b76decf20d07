package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.Int128VectorBuilder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * SUM of integers and DECIMALs. Each group has a long that may wrap around and a count of how often
 * it did. So a sum that fits its type never fails on an intermediate overflow, whatever the order
 * of the rows.
 */
final class IntegerSumAccumulator extends FixedWidthAccumulator {
  /** The second cell's lowest bit says that the group has a value. The rest of it counts wraps. */
  private static final long PRESENT = 1;

  private final DataType type;

  /** Sums the multiples of 2^64 in values that do not fit a long, once there has been one. */
  private @Nullable IntegerSumAccumulator upper;

  IntegerSumAccumulator(DataType type) {
    super(2, type.width());
    this.type = type;
  }

  @Override
  public void grow(int groups) {
    super.grow(groups);
    if (upper != null) {
      upper.grow(cells.length / 2);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    if (values instanceof Int128Vector wide) {
      for (int row = 0; row < wide.size(); row++) {
        addWide(wide, row, groups[row]);
      }
      return;
    }
    long[] longs = ((LongVector) values).values();
    boolean[] nulls = values.nulls();
    long[] sums = cells;
    int rows = values.size();
    for (int row = 0; row < rows; row++) {
      if (nulls == null || !nulls[row]) {
        addTo(sums, groups[row], longs[row]);
      }
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    if (values instanceof Int128Vector wide) {
      for (int row = from; row < to; row++) {
        addWide(wide, row, group);
      }
      return;
    }
    long[] longs = ((LongVector) values).values();
    boolean[] nulls = values.nulls();
    long wrapped = 0;
    long highHalves = 0;
    int present = 0;
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        wrapped += longs[row];
        highHalves += longs[row] >> 32;
        present++;
      }
    }
    if (present > 0) {
      // The sum of the high halves is within 2^63 of the true sum, and so tells how often it
      // wrapped.
      long wraps = (highHalves - (wrapped >> 32) + (1L << 31)) >> 32;
      addTo(cells, group, wrapped);
      cells[2 * group + 1] += 2 * wraps;
    }
  }

  private static void addTo(long[] sums, int group, long value) {
    long before = sums[2 * group];
    long after = before + value;
    sums[2 * group] = after;
    sums[2 * group + 1] |= PRESENT;
    if (((before ^ after) & (value ^ after)) < 0) {
      sums[2 * group + 1] += value < 0 ? -2 : 2;
    }
  }

  private void addWide(Int128Vector values, int row, int group) {
    if (values.isNull(row)) {
      return;
    }
    long low = values.low()[row];
    long multiples = values.high()[row] - (low >> 63);
    addTo(cells, group, low);
    if (multiples != 0) {
      if (upper == null) {
        upper = new IntegerSumAccumulator(type);
        upper.grow(cells.length / 2);
      }
      addTo(upper.cells, group, multiples);
    }
  }

  @Override
  public void combine(int into, int from) {
    if (cells[2 * from + 1] != 0) {
      addTo(cells, into, cells[2 * from]);
      cells[2 * into + 1] += cells[2 * from + 1] - PRESENT;
    }
    if (upper != null) {
      upper.combine(into, from);
    }
  }

  @Override
  public void reset(int from, int to) {
    super.reset(from, to);
    if (upper != null) {
      upper.reset(from, to);
    }
  }

  @Override
  public Vector results(int from, int to) {
    return sums(
        from,
        to,
        type.isInteger() ? limitOfBits(8 * type.width()) : BigInteger.TEN.pow(type.precision()));
  }

  /**
   * A state may have more digits than its type, since later rows may bring the sum back. Only one
   * that does not fit its bits is an error.
   */
  @Override
  Vector states(int from, int to) {
    return sums(from, to, limitOfBits(8 * type.width()));
  }

  private static BigInteger limitOfBits(int bits) {
    return BigInteger.ONE.shiftLeft(bits - 1);
  }

  private Vector sums(int from, int to, BigInteger limit) {
    long largest = limit.bitLength() < Long.SIZE ? limit.longValue() - 1 : Long.MAX_VALUE;
    long[] sums = new long[to - from];
    boolean plain = upper == null;
    for (int group = from; group < to; group++) {
      long sum = cells[2 * group];
      sums[group - from] = sum;
      plain &= cells[2 * group + 1] >> 1 == 0 && sum <= largest && sum >= -largest;
    }
    return (plain ? LongVector.of(sums) : wideSums(from, to, limit))
        .withNulls(emptyGroups(from, to));
  }

  private Vector wideSums(int from, int to, BigInteger limit) {
    BigInteger least = type.isInteger() ? limit.negate() : BigInteger.ONE.subtract(limit);
    Int128VectorBuilder sums = new Int128VectorBuilder(to - from);
    for (int group = from; group < to; group++) {
      BigInteger sum = exact(group);
      if (sum.compareTo(limit) >= 0 || sum.compareTo(least) < 0) {
        throw new StowageException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "a SUM is out of range for " + type + "; cast its argument to a wider type");
      }
      sums.append(sum);
    }
    return sums.build();
  }

  private BigInteger exact(int group) {
    BigInteger multiples = BigInteger.valueOf(cells[2 * group + 1] >> 1);
    if (upper != null) {
      multiples = multiples.add(upper.exact(group));
    }
    return multiples.shiftLeft(Long.SIZE).add(BigInteger.valueOf(cells[2 * group]));
  }

  @Override
  public long bytes() {
    return super.bytes() + (upper == null ? 0 : upper.bytes());
  }
}
