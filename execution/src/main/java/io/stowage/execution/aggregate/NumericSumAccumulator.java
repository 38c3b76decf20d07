package io.stowage.execution.aggregate;

import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An exact SUM of NUMERICs or integers, which has the largest scale of its terms. The terms of each
 * scale are summed apart, as whole numbers, so adding a row never moves a decimal point. Only
 * exceptional rows, and those of a scale that came too late to get a sum, are added as objects.
 */
final class NumericSumAccumulator extends AggregateAccumulator {
  private static final int MOST_SCALES = 8;

  /** The sums of all scales add up within 128 bits if their high words are below this. */
  private static final long HIGH_WORD_LIMIT = Long.MAX_VALUE / (2 * MOST_SCALES);

  private record SumOfScale(int scale, IntegerSumAccumulator sums) {}

  private final NumericType type;
  private final List<SumOfScale> parts = new ArrayList<>();
  private final @Nullable IntegerSumAccumulator[] byScale =
      new IntegerSumAccumulator[NumericVector.MAX_INLINE_SCALE + 1];
  private final GroupNumbers others = new GroupNumbers();
  private int capacity;
  private int widestTerm = 1;

  NumericSumAccumulator(NumericType type) {
    this.type = type;
  }

  @Override
  public void grow(int groups) {
    capacity = Math.max(capacity, groups);
    parts.forEach(part -> part.sums().grow(groups));
  }

  @Override
  void prefetch(int[] groups, int rows) {
    if (parts.size() == 1) {
      parts.getFirst().sums().prefetch(groups, rows);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    if (values.isAllNull()) {
      return;
    }
    NumericVector terms = asNumbers(values);
    IntegerSumAccumulator sums = terms.hasOneScale() ? sumsOf(terms.scale()) : null;
    widestTerm = Math.max(widestTerm, terms.wordsBound());
    if (sums != null) {
      sums.addRows(terms.unscaled(), groups);
      return;
    }
    for (int row = 0; row < terms.size(); row++) {
      addRow(terms, row, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    if (values.isAllNull()) {
      return;
    }
    NumericVector terms = asNumbers(values);
    IntegerSumAccumulator sums = terms.hasOneScale() ? sumsOf(terms.scale()) : null;
    if (sums != null) {
      widestTerm = Math.max(widestTerm, terms.wordsBound());
      sums.addRange(terms.unscaled(), from, to, group);
      return;
    }
    for (int row = from; row < to; row++) {
      widestTerm = Math.max(widestTerm, terms.words(row));
      addRow(terms, row, group);
    }
  }

  private static NumericVector asNumbers(Vector values) {
    return values instanceof NumericVector numbers ? numbers : NumericVector.of(values, 0);
  }

  private void addRow(NumericVector terms, int row, int group) {
    if (terms.isNull(row)) {
      return;
    }
    IntegerSumAccumulator sums = terms.isExceptional(row) ? null : sumsOf(terms.scale(row));
    if (sums != null) {
      sums.addValue(terms.high(row), terms.low(row), group);
    } else {
      others.set(group, plus(others.get(group), terms.number(row)));
    }
  }

  private @Nullable IntegerSumAccumulator sumsOf(int scale) {
    if (byScale[scale] == null && parts.size() < MOST_SCALES) {
      IntegerSumAccumulator sums = new IntegerSumAccumulator(DataType.BIGINT);
      sums.grow(capacity);
      byScale[scale] = sums;
      parts.add(new SumOfScale(scale, sums));
    }
    return byScale[scale];
  }

  /** Skips a NULL. Infinities of both signs make NaN. */
  private static Value plus(Value a, Value b) {
    if (a instanceof Value.Exact(BigDecimal x) && b instanceof Value.Exact(BigDecimal y)) {
      return new Value.Exact(x.add(y));
    }
    if (a instanceof Value.Real(double x) && b instanceof Value.Real(double y)) {
      return new Value.Real(x + y);
    }
    return a instanceof Value.Real || b instanceof Value.Null ? a : b;
  }

  @Override
  public void combine(int into, int from) {
    for (int p = 0; p < parts.size(); p++) {
      parts.get(p).sums().combine(into, from);
    }
    if (!others.isEmpty()) {
      others.set(into, plus(others.get(into), others.get(from)));
    }
  }

  @Override
  public void reset(int from, int to) {
    for (int p = 0; p < parts.size(); p++) {
      parts.get(p).sums().reset(from, to);
    }
    others.reset(from, to);
  }

  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    NumericVector sums = sums(from, to, arena);
    if (type.declared().isPresent() && !sums.hasAtMostDigits(type.precision())) {
      throw IntegerSumAccumulator.outOfRange(type);
    }
    return sums;
  }

  /** A state may have more digits than its type, since later rows may bring the sum back. */
  @Override
  public NumericVector states(int from, int to) {
    return sums(from, to, VectorArena.HEAP);
  }

  private NumericVector sums(int from, int to, VectorArena arena) {
    List<NumericVector> ofScales = new ArrayList<>();
    for (int p = 0; others.isEmpty() && p < parts.size(); p++) {
      SumOfScale part = parts.get(p);
      part.sums()
          .sumsOf128Bits(from, to, arena)
          .ifPresent(unscaled -> ofScales.add(NumericVector.of(unscaled, part.scale())));
    }
    boolean inWords = others.isEmpty() && ofScales.size() == parts.size();
    if (inWords && parts.size() == 1) {
      return ofScales.getFirst();
    }
    NumericVectorBuilder sums = (NumericVectorBuilder) VectorBuilder.of(type, to - from);
    UnscaledRegister term = new UnscaledRegister();
    for (int group = from; group < to; group++) {
      if (inWords && appendSum(ofScales, group - from, term, sums)) {
        continue;
      }
      Value sum = others.get(group);
      for (SumOfScale part : parts) {
        sum = plus(sum, part.sums().sumAt(group, part.scale()));
      }
      sums.append(sum);
    }
    return sums.build();
  }

  /** Adds a row's terms in 128 bits, at their greatest scale. False if that might overflow. */
  private static boolean appendSum(
      List<NumericVector> terms, int row, UnscaledRegister term, NumericVectorBuilder sums) {
    int scale = -1;
    for (int p = 0; p < terms.size(); p++) {
      scale = terms.get(p).isNull(row) ? scale : Math.max(scale, terms.get(p).scale());
    }
    if (scale < 0) {
      sums.appendNull();
      return true;
    }
    long high = 0;
    long low = 0;
    for (int p = 0; p < terms.size(); p++) {
      if (!terms.get(p).isNull(row)) {
        if (!terms.get(p).loadAt(row, scale, term)
            || term.high() >= HIGH_WORD_LIMIT
            || term.high() <= -HIGH_WORD_LIMIT) {
          return false;
        }
        low += term.low();
        high += term.high() + (Long.compareUnsigned(low, term.low()) < 0 ? 1 : 0);
      }
    }
    sums.append(high, low, scale);
    return true;
  }

  @Override
  public long bytes() {
    long bytes = others.bytes();
    for (SumOfScale part : parts) {
      bytes += part.sums().bytes();
    }
    return bytes;
  }

  @Override
  int widestResult() {
    return stateBytes(widestTerm);
  }

  @Override
  long weightBound(int groups) {
    return (long) stateBytes(widestTerm) * groups;
  }

  @Override
  long growthBound(Vector values) {
    int widest = Math.max(widestTerm, asNumbers(values).wordsBound());
    return (long) (stateBytes(widest) - stateBytes(widestTerm)) * (capacity + values.size());
  }

  /** One term may bring the whole digits and another the places, and their count adds a word. */
  private int stateBytes(int termWords) {
    return type.isFixedWidth() ? type.width() : Long.BYTES * (2 * termWords + 1);
  }
}
