package io.stowage.execution.aggregate;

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
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An exact SUM of NUMERICs or integers, which has the largest scale of its terms. While all terms
 * have one scale they are summed as whole numbers. The first of another scale moves all sums to
 * {@link MixedScaleSums}. Only exceptional rows, and those that might not fit there, are added as
 * objects.
 */
final class NumericSumAccumulator extends AggregateAccumulator {
  private static final int NO_SCALE = -1;

  private final NumericType type;
  private final GroupNumbers others = new GroupNumbers();

  /** The sums at {@link #scale}, until there are {@link #mixed} ones. */
  private IntegerSumAccumulator uniform = new IntegerSumAccumulator(DataType.BIGINT);

  private int scale = NO_SCALE;
  private @Nullable MixedScaleSums mixed;
  private int capacity;
  private int widestTerm = 1;

  NumericSumAccumulator(NumericType type) {
    this.type = type;
  }

  @Override
  public void grow(int groups) {
    capacity = Math.max(capacity, groups);
    if (mixed != null) {
      mixed.grow(groups);
    } else if (scale != NO_SCALE) {
      uniform.grow(groups);
    }
  }

  @Override
  void prefetch(int[] groups, int rows) {
    if (mixed != null) {
      mixed.prefetch(groups, rows);
    } else {
      uniform.prefetch(groups, rows);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    NumericVector terms = asNumbers(values);
    if (hasNoTerm(terms, 0, terms.size())) {
      return;
    }
    widestTerm = Math.max(widestTerm, terms.wordsBound());
    if (staysUniform(terms)) {
      uniform.addRows(terms.unscaled(), groups);
    } else {
      addMixed(terms, 0, terms.size(), groups, 0);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    NumericVector terms = asNumbers(values);
    if (hasNoTerm(terms, from, to)) {
      return;
    }
    if (staysUniform(terms)) {
      widestTerm = Math.max(widestTerm, terms.wordsBound());
      uniform.addRange(terms.unscaled(), from, to, group);
      return;
    }
    for (int row = from; row < to; row++) {
      widestTerm = Math.max(widestTerm, terms.words(row));
    }
    addMixed(terms, from, to, null, group);
  }

  private static NumericVector asNumbers(Vector values) {
    return values instanceof NumericVector numbers ? numbers : NumericVector.of(values, 0);
  }

  /** A vector of only NULLs may have any scale, which must not count. */
  private static boolean hasNoTerm(Vector terms, int from, int to) {
    int row = terms.isAllNull() ? to : from;
    while (row < to && terms.isNull(row)) {
      row++;
    }
    return row == to;
  }

  private boolean staysUniform(NumericVector terms) {
    if (mixed != null || !terms.hasOneScale()) {
      return false;
    }
    if (scale == NO_SCALE) {
      scale = terms.scale();
      uniform.grow(capacity);
    }
    return scale == terms.scale();
  }

  /** Adds each row to its one of {@code groups}, or without those to {@code onlyGroup}. */
  private void addMixed(
      NumericVector terms, int from, int to, int @Nullable [] groups, int onlyGroup) {
    MixedScaleSums sums = mixed();
    int common = terms.isAligned() ? terms.greatestScale() : NO_SCALE;
    LongVector aligned = common == NO_SCALE ? null : terms.alignedAt(common);
    long[] low = aligned == null ? terms.low() : aligned.values();
    long[] high = terms.high();
    for (int row = from; row < to; row++) {
      int shown = terms.scale(row);
      int group = groups == null ? onlyGroup : groups[row];
      if (!terms.isNull(row)
          && (shown == NumericVector.EXCEPTIONAL
              || !sums.tryAdd(
                  group,
                  high == null ? low[row] >> 63 : high[row],
                  low[row],
                  aligned == null ? shown : common,
                  shown))) {
        addOther(group, terms.number(row));
      }
    }
  }

  private MixedScaleSums mixed() {
    if (mixed != null) {
      return mixed;
    }
    MixedScaleSums sums = new MixedScaleSums();
    sums.grow(capacity);
    mixed = sums;
    if (scale != NO_SCALE) {
      IntegerSumAccumulator former = uniform;
      uniform = new IntegerSumAccumulator(DataType.BIGINT);
      Optional<Vector> unscaled = former.sumsOf128Bits(0, capacity, VectorArena.HEAP);
      if (unscaled.isPresent()) {
        addMixed(
            NumericVector.of(unscaled.get(), scale),
            0,
            capacity,
            IntStream.range(0, capacity).toArray(),
            0);
      } else {
        IntStream.range(0, capacity).forEach(group -> addOther(group, former.sumAt(group, scale)));
      }
    }
    return sums;
  }

  private void addOther(int group, Value term) {
    others.set(group, plus(others.get(group), term));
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
    if (mixed != null) {
      if (!mixed.tryCombine(into, from)) {
        addOther(into, mixed.sumAt(from));
      }
    } else if (scale != NO_SCALE) {
      uniform.combine(into, from);
    }
    if (!others.isEmpty()) {
      addOther(into, others.get(from));
    }
  }

  @Override
  public void reset(int from, int to) {
    if (mixed != null) {
      mixed.reset(from, to);
    } else if (scale != NO_SCALE) {
      uniform.reset(from, to);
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
    if (mixed == null && scale == NO_SCALE) {
      return (NumericVector) Vector.allNull(type, to - from);
    }
    if (mixed != null && others.isEmpty()) {
      return mixed.sums(from, to);
    }
    Optional<Vector> unscaled =
        mixed == null ? uniform.sumsOf128Bits(from, to, arena) : Optional.empty();
    if (unscaled.isPresent()) {
      return NumericVector.of(unscaled.get(), scale);
    }
    NumericVectorBuilder sums = (NumericVectorBuilder) VectorBuilder.of(type, to - from);
    for (int group = from; group < to; group++) {
      sums.append(
          plus(
              others.get(group), mixed == null ? uniform.sumAt(group, scale) : mixed.sumAt(group)));
    }
    return sums.build();
  }

  @Override
  public long bytes() {
    return others.bytes() + uniform.bytes() + (mixed == null ? 0 : mixed.bytes());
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
