package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * MIN or MAX of NUMERICs. Of equal values the one with most places wins, so both are 1.50 for 1.5
 * and 1.50, in whatever order they come.
 *
 * <p>Rows of 64 bits that have the scale of the first are compared as integers. The best of the
 * others is kept beside that, and the two meet only in the result.
 */
final class NumericMinMaxAccumulator extends AggregateAccumulator {
  private static final int UNSET = -1;

  // A group's cells: an unscaled value, and its scale plus one, which is zero if there is none.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int MARK = 2;
  private static final int CELLS = 3;

  private final NumericType type;

  /** The sign of a comparison of a better value with a worse one. */
  private final int better;

  private final MinMaxAccumulator usual;
  private int usualScale = UNSET;
  private long[] cells = new long[0];
  private final GroupNumbers exceptions = new GroupNumbers();
  private int capacity;
  private int widest = 1;

  NumericMinMaxAccumulator(NumericType type, boolean greatest) {
    this.type = type;
    this.better = greatest ? 1 : -1;
    this.usual = new MinMaxAccumulator(DataType.BIGINT, greatest);
  }

  @Override
  public void grow(int groups) {
    capacity = Math.max(capacity, groups);
    usual.grow(groups);
  }

  @Override
  void prefetch(int[] groups, int rows) {
    usual.prefetch(groups, rows);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    NumericVector numbers = (NumericVector) values;
    if (numbers.isAllNull()) {
      return;
    }
    if (takesAsUsual(numbers)) {
      usual.addRows(numbers.unscaled(), groups);
      return;
    }
    for (int row = 0; row < numbers.size(); row++) {
      offerRow(numbers, row, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    NumericVector numbers = (NumericVector) values;
    if (numbers.isAllNull()) {
      return;
    }
    if (takesAsUsual(numbers)) {
      usual.addRange(numbers.unscaled(), from, to, group);
      return;
    }
    for (int row = from; row < to; row++) {
      offerRow(numbers, row, group);
    }
  }

  private boolean takesAsUsual(NumericVector numbers) {
    if (usualScale == UNSET && numbers.isNarrow()) {
      usualScale = numbers.scale();
      widest = Math.max(widest, numbers.wordsBound());
    }
    return numbers.isNarrow() && numbers.scale() == usualScale;
  }

  private void offerRow(NumericVector numbers, int row, int group) {
    if (numbers.isNull(row)) {
      return;
    }
    widest = Math.max(widest, numbers.words(row));
    if (numbers.isExceptional(row)) {
      exceptions.set(group, best(exceptions.get(group), numbers.number(row)));
    } else {
      offer(group, numbers.high(row), numbers.low(row), numbers.scale(row));
    }
  }

  private void offer(int group, long high, long low, int scale) {
    int at = CELLS * group;
    if (at >= cells.length) {
      cells = Arrays.copyOf(cells, CELLS * grown(cells.length / CELLS, capacity));
    }
    int places = (int) cells[at + MARK] - 1 - scale;
    int order =
        cells[at + MARK] == 0
            ? better
            : NumericOrder.compare(high, low, cells[at + HIGH], cells[at + LOW], places);
    if (order * better > 0 || (order == 0 && places < 0)) {
      cells[at + HIGH] = high;
      cells[at + LOW] = low;
      cells[at + MARK] = scale + 1L;
    }
  }

  private Value best(Value a, Value b) {
    if (a instanceof Value.Null || b instanceof Value.Null) {
      return a instanceof Value.Null ? b : a;
    }
    int order = better * Value.compare(a, b);
    if (order == 0 && a instanceof Value.Exact(BigDecimal x)) {
      order = x.scale() - ((Value.Exact) b).value().scale();
    }
    return order > 0 ? a : b;
  }

  private boolean hasCells(int group) {
    return CELLS * group < cells.length && cells[CELLS * group + MARK] != 0;
  }

  @Override
  public void combine(int into, int from) {
    usual.combine(into, from);
    if (hasCells(from)) {
      int at = CELLS * from;
      offer(into, cells[at + HIGH], cells[at + LOW], (int) cells[at + MARK] - 1);
    }
    if (!exceptions.isEmpty()) {
      exceptions.set(into, best(exceptions.get(into), exceptions.get(from)));
    }
  }

  @Override
  public void reset(int from, int to) {
    usual.reset(from, to);
    Arrays.fill(cells, Math.min(CELLS * from, cells.length), Math.min(CELLS * to, cells.length), 0);
    exceptions.reset(from, to);
  }

  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    if (cells.length == 0 && exceptions.isEmpty() && usualScale != UNSET) {
      return NumericVector.of(usual.results(from, to, arena), usualScale);
    }
    LongVector ofUsual = (LongVector) usual.results(from, to);
    NumericVectorBuilder results = (NumericVectorBuilder) VectorBuilder.of(type, to - from);
    for (int group = from; group < to; group++) {
      if (!ofUsual.isNull(group - from)) {
        long value = ofUsual.values()[group - from];
        offer(group, value >> 63, value, usualScale);
      }
      appendResult(group, results);
    }
    return results.build();
  }

  private void appendResult(int group, NumericVectorBuilder results) {
    Value exception = exceptions.get(group);
    if (!hasCells(group)) {
      results.append(exception);
      return;
    }
    int at = CELLS * group;
    int scale = (int) cells[at + MARK] - 1;
    if (exception instanceof Value.Null) {
      results.append(cells[at + HIGH], cells[at + LOW], scale);
    } else {
      BigInteger unscaled = Int128Vector.toBigInteger(cells[at + HIGH], cells[at + LOW]);
      results.append(best(exception, new Value.Exact(new BigDecimal(unscaled, scale))));
    }
  }

  @Override
  public long bytes() {
    return usual.bytes() + (long) Long.BYTES * cells.length + exceptions.bytes();
  }

  @Override
  int widestResult() {
    return stateBytes(widest);
  }

  @Override
  long weightBound(int groups) {
    return (long) stateBytes(widest) * groups;
  }

  @Override
  long growthBound(Vector values) {
    int wider = Math.max(widest, ((NumericVector) values).wordsBound());
    return (long) (stateBytes(wider) - stateBytes(widest)) * (capacity + values.size());
  }

  private int stateBytes(int words) {
    return type.isFixedWidth() ? type.width() : Long.BYTES * words;
  }
}
