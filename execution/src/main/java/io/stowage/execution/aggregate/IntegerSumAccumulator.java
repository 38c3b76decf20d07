package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * SUM of whole numbers, which may be NUMERICs without places. Each group has a long that may wrap
 * around and a count of how often it did. So a sum that fits its type never fails on an
 * intermediate overflow, whatever the order of the rows.
 */
final class IntegerSumAccumulator extends FixedWidthAccumulator {
  /** The second cell's lowest bit says that the group has a value. The rest of it counts wraps. */
  private static final long PRESENT = 1;

  private static final int FEWEST_ROWS_BY_CODES = 64;
  private static final int COUNT_BITS = 13;
  private static final long ROWS_PER_SUBTOTAL = 8;

  private final DataType type;

  /** Sums the multiples of 2^64 in values that do not fit a long, once there has been one. */
  private @Nullable IntegerSumAccumulator upper;

  /** No sum wraps around unless the magnitudes of further terms add up to more than this. */
  private long headroom = Long.MAX_VALUE;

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
  void addRows(Vector terms, int[] groups) {
    Vector values = NumericOrder.withoutCommonScale(terms);
    if (values instanceof Int128Vector wide) {
      for (int row = 0; row < wide.size(); row++) {
        addWide(wide, row, groups[row]);
      }
      return;
    }
    LongVector wholes = (LongVector) values;
    boolean mayWrap = !takeHeadroom(wholes);
    if (suitsSubtotals(wholes)) {
      addBySubtotals(wholes, groups);
      return;
    }
    if (!mayWrap && wholes.codes() != null) {
      addSmallCodes(wholes, groups);
      return;
    }
    long[] longs = wholes.values();
    boolean[] nulls = values.nulls();
    long[] sums = cells;
    int rows = values.size();
    if (nulls == null) {
      for (int row = 0; row < rows; row++) {
        addTo(sums, groups[row], longs[row]);
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      long present = (nulls[row] ? 1 : 0) - 1L;
      addTo(sums, groups[row], longs[row] & present, PRESENT & present);
    }
  }

  /** Returns whether these terms are sure to make no sum wrap around. */
  private boolean takeHeadroom(LongVector terms) {
    int count = terms.size();
    long largest = Math.max(terms.max(), ~terms.min());
    boolean fits = largest < headroom / Math.max(count, 1);
    headroom = fits ? headroom - (largest + 1) * count : 0;
    return fits;
  }

  /** Without the test for wrapping around, a row takes half the time. */
  private void addSmallCodes(LongVector terms, int[] groups) {
    int[] codes = Objects.requireNonNull(terms.codes());
    boolean[] nulls = terms.nulls();
    long base = terms.base();
    long step = terms.step();
    long[] sums = cells;
    int rows = terms.size();
    if (nulls == null) {
      for (int row = 0; row < rows; row++) {
        int at = 2 * groups[row];
        sums[at] += base + step * codes[row];
        sums[at + 1] |= PRESENT;
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      int at = 2 * groups[row];
      long present = (nulls[row] ? 1 : 0) - 1L;
      sums[at] += (base + step * codes[row]) & present;
      sums[at + 1] |= PRESENT & present;
    }
  }

  private boolean suitsSubtotals(LongVector terms) {
    return terms.nulls() == null
        && terms.size() >= ROWS_PER_SUBTOTAL * cells.length / 2
        && terms.size() < 1 << COUNT_BITS
        && terms.min() > Long.MIN_VALUE >> COUNT_BITS
        && terms.max() < Long.MAX_VALUE >> COUNT_BITS
        && (terms.max() - terms.min()) >>> (Long.SIZE - 2 * COUNT_BITS) == 0;
  }

  /**
   * With few groups, a batch is first added up in one long for each, which holds the number of rows
   * and the sum of their excess over the least term. The bounds prove that this does not overflow.
   */
  private void addBySubtotals(LongVector terms, int[] groups) {
    long[] subtotals = new long[cells.length / 2];
    int[] codes = terms.codes();
    int rows = terms.size();
    long least = codes == null ? terms.min() : terms.base();
    if (codes != null) {
      for (int row = 0; row < rows; row++) {
        subtotals[groups[row]] += ((long) codes[row] << COUNT_BITS) + 1;
      }
    } else {
      long[] values = terms.values();
      for (int row = 0; row < rows; row++) {
        subtotals[groups[row]] += ((values[row] - least) << COUNT_BITS) + 1;
      }
    }
    for (int group = 0; group < subtotals.length; group++) {
      long count = subtotals[group] & ((1 << COUNT_BITS) - 1);
      if (count > 0) {
        addTo(cells, group, count * least + (subtotals[group] >>> COUNT_BITS) * terms.step());
      }
    }
  }

  @Override
  public void addRange(Vector terms, int from, int to, int group) {
    Vector values = NumericOrder.withoutCommonScale(terms);
    if (values instanceof Int128Vector wide) {
      for (int row = from; row < to; row++) {
        addWide(wide, row, group);
      }
      return;
    }
    LongVector longs = (LongVector) values;
    headroom = 0;
    boolean[] nulls = values.nulls();
    int[] codes = longs.codes();
    if (codes != null
        && to - from >= FEWEST_ROWS_BY_CODES
        && longs.step() == 1
        && longs.base() == (int) longs.base()) {
      addCodes(codes, longs.base(), nulls, from, to, group);
      return;
    }
    long wrapped = 0;
    long highHalves = 0;
    int present = 0;
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        long term = longs.get(row);
        wrapped += term;
        highHalves += term >> 32;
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

  /** Under 2^31 rows of 32 bits each cannot overflow. */
  private void addCodes(
      int[] codes, long base, boolean @Nullable [] nulls, int from, int to, int group) {
    long sum = 0;
    int present = to - from;
    for (int row = from; row < to; row++) {
      sum += base + codes[row];
    }
    for (int row = from; nulls != null && row < to; row++) {
      int absent = nulls[row] ? 1 : 0;
      sum -= (base + codes[row]) & -absent;
      present -= absent;
    }
    if (present > 0) {
      addTo(cells, group, sum);
    }
  }

  private static void addTo(long[] sums, int group, long value) {
    addTo(sums, group, value, PRESENT);
  }

  private static void addTo(long[] sums, int group, long value, long present) {
    long before = sums[2 * group];
    long after = before + value;
    sums[2 * group] = after;
    sums[2 * group + 1] |= present;
    if (((before ^ after) & (value ^ after)) < 0) {
      sums[2 * group + 1] += value < 0 ? -2 : 2;
    }
  }

  private void addWide(Int128Vector values, int row, int group) {
    if (!values.isNull(row)) {
      addValue(values.high()[row], values.low()[row], group);
    }
  }

  private void addValue(long high, long low, int group) {
    headroom = 0;
    addTo(cells, group, low);
    if (high != low >> 63) {
      if (upper == null) {
        upper = new IntegerSumAccumulator(type);
        upper.grow(cells.length / 2);
      }
      addTo(upper.cells, group, high);
      addTo(upper.cells, group, low >>> 63);
    }
  }

  @Override
  public void combine(int into, int from) {
    headroom = 0;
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

  /** A sum, and also a state, must fit the type. */
  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    if (!(sumsOf128Bits(from, to, arena).orElse(null) instanceof LongVector sums)) {
      throw outOfRange(type);
    }
    int bits = Byte.SIZE * type.width();
    for (int row = 0; bits < Long.SIZE && row < sums.size(); row++) {
      if (sums.values()[row] >> (bits - 1) != sums.values()[row] >> 63) {
        throw outOfRange(type);
      }
    }
    return sums;
  }

  static StowageException outOfRange(DataType type) {
    return new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "a SUM is out of range for " + type + "; cast its argument to a wider type");
  }

  /** The sums, as longs if they all fit. Empty if one may need more than 128 bits. */
  Optional<Vector> sumsOf128Bits(int from, int to, VectorArena arena) {
    long anyWraps = 0;
    for (int group = from; group < to; group++) {
      anyWraps |= wraps(group);
    }
    if (upper == null && anyWraps == 0) {
      return Optional.of(firstCells(from, to, emptyGroups(from, to, arena), arena));
    }
    long[] low = firstCells(from, to, null, VectorArena.HEAP).values();
    long[] high = new long[low.length];
    for (int group = from; group < to; group++) {
      long carried = wraps(group) + (cells[2 * group] >> 63);
      long multiples = upper == null ? 0 : upper.cells[2 * group];
      long sum = multiples + carried;
      if ((upper != null && upper.wraps(group) != 0) || ((multiples ^ sum) & (carried ^ sum)) < 0) {
        return Optional.empty();
      }
      high[group - from] = sum;
    }
    return Optional.of(new Int128Vector(high, low, emptyGroups(from, to), low.length).narrow());
  }

  /** A group's sum, as the unscaled value of a NUMERIC. */
  Value sumAt(int group, int scale) {
    if (cells[2 * group + 1] == 0) {
      return Value.NULL;
    }
    return new Value.Exact(
        upper == null && wraps(group) == 0
            ? BigDecimal.valueOf(cells[2 * group], scale)
            : new BigDecimal(exact(group), scale));
  }

  private long wraps(int group) {
    return cells[2 * group + 1] >> 1;
  }

  private BigInteger exact(int group) {
    BigInteger multiples = BigInteger.valueOf(wraps(group));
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
