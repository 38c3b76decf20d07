package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;

/**
 * Compares two values of one key type.
 *
 * @param accepted which of {@link #LESS}, {@link #EQUAL} and {@link #GREATER} make it true
 */
record ComparisonEvaluator(ExpressionEvaluator left, ExpressionEvaluator right, int accepted)
    implements ExpressionEvaluator, PredicateEvaluator {
  static final int LESS = 1;
  static final int EQUAL = 2;
  static final int GREATER = 4;

  /** Puts a constant on the right, where the fastest loop expects it. */
  static ComparisonEvaluator of(ExpressionEvaluator left, ExpressionEvaluator right, int accepted) {
    int mirrored = (accepted & LESS) << 2 | (accepted & EQUAL) | accepted >> 2;
    return left instanceof ConstantEvaluator
        ? new ComparisonEvaluator(right, left, mirrored)
        : new ComparisonEvaluator(left, right, accepted);
  }

  ComparisonEvaluator negated() {
    return new ComparisonEvaluator(left, right, accepted ^ (LESS | EQUAL | GREATER));
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    int size = context.rows();
    int[] all = SelectionVectors.all(size);
    EvaluationContext.SelectedValues a = context.values(left, all, size);
    Optional<BranchlessRangePredicate> range = acceptedRange(context, a);
    if (range.isPresent()) {
      return range.get().test(longs(a.vector));
    }
    EvaluationContext.SelectedValues b = context.values(right, all, size);
    LongVector differences = ValueDifferences.of(a.vector, b.vector);
    if (differences != null) {
      return acceptedRange(0, 0).test(differences);
    }
    int[] kept = context.arena().ints(size);
    return SelectionVectors.toTruths(kept, select(a, b, all, size, kept), size, context.arena())
        .withNulls(NullMasks.either(a.vector.nulls(), b.vector.nulls(), size));
  }

  @Override
  public int select(EvaluationContext context, int[] rows, int count, int[] kept) {
    EvaluationContext.SelectedValues a = context.values(left, rows, count);
    Optional<BranchlessRangePredicate> range = acceptedRange(context, a);
    return range.isPresent()
        ? range.get().select(longs(a.vector), a.positions, rows, count, kept)
        : select(a, context.values(right, rows, count), rows, count, kept);
  }

  @Override
  public int[] matches(EvaluationContext context) {
    return new TruthPredicate(this, true).matches(context);
  }

  /** The values of the left side that pass, if it has longs and the right side is a constant. */
  private Optional<BranchlessRangePredicate> acceptedRange(
      EvaluationContext context, EvaluationContext.SelectedValues a) {
    if (!(hasLongs(a.vector) && right instanceof ConstantEvaluator constant)) {
      return Optional.empty();
    }
    Vector single = constant.single(context);
    if (single.isNull(0)) {
      return Optional.empty();
    }
    if (!(a.vector instanceof NumericVector numbers)) {
      long bound = ((LongVector) single).get(0);
      return Optional.of(acceptedRange(bound, bound));
    }
    if (!(((NumericVector) single).number(0) instanceof Value.Exact(BigDecimal bound))) {
      return Optional.empty();
    }
    BigInteger floor = bound.setScale(numbers.scale(), RoundingMode.FLOOR).unscaledValue();
    BigInteger ceiling = bound.setScale(numbers.scale(), RoundingMode.CEILING).unscaledValue();
    return Math.max(floor.bitLength(), ceiling.bitLength()) < Long.SIZE
        ? Optional.of(acceptedRange(floor.longValue(), ceiling.longValue()))
        : Optional.empty();
  }

  /** For a constant that is equal to both of these, or lies between two neighbours. */
  private BranchlessRangePredicate acceptedRange(long floor, long ceiling) {
    // The operators =, <= and >= accept a range, and the others accept everything outside one.
    boolean outside = (accepted & EQUAL) == 0;
    int inside = outside ? ~accepted : accepted;
    long least = (inside & LESS) == 0 ? ceiling : Long.MIN_VALUE;
    long most = (inside & GREATER) == 0 ? floor : Long.MAX_VALUE;
    return new BranchlessRangePredicate(least, most, outside);
  }

  private static boolean hasLongs(Vector vector) {
    return NumericOrder.withoutCommonScale(vector) instanceof LongVector;
  }

  private static LongVector longs(Vector vector) {
    return (LongVector) NumericOrder.withoutCommonScale(vector);
  }

  private int select(
      EvaluationContext.SelectedValues a,
      EvaluationContext.SelectedValues b,
      int[] rows,
      int count,
      int[] kept) {
    boolean aligned = a.vector.size() == b.vector.size() && count > a.vector.size() / 4;
    LongVector differences = aligned ? ValueDifferences.of(a.vector, b.vector) : null;
    if (differences != null) {
      return acceptedRange(0, 0).select(differences, a.positions, rows, count, kept);
    }
    if (NumericOrder.compareAsLongs(a.vector, b.vector)) {
      return betweenLongs(a, b, rows, count, kept);
    }
    RowComparator order = comparator(a.vector, b.vector);
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int x = a.positions[i];
      int y = b.positions[i];
      kept[passed] = rows[i];
      passed +=
          accepts(order.compare(x, y), 0)
              & SelectionVectors.present(a.vector.nulls(), x)
              & SelectionVectors.present(b.vector.nulls(), y);
    }
    return passed;
  }

  private int betweenLongs(
      EvaluationContext.SelectedValues a,
      EvaluationContext.SelectedValues b,
      int[] rows,
      int count,
      int[] kept) {
    long[] aValues = longs(a.vector).values();
    long[] bValues = longs(b.vector).values();
    boolean[] aNulls = a.vector.nulls();
    boolean[] bNulls = b.vector.nulls();
    int[] aPositions = a.positions;
    int[] bPositions = b.positions;
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int x = aPositions[i];
      int y = bPositions[i];
      kept[passed] = rows[i];
      passed +=
          accepts(aValues[x], bValues[y])
              & SelectionVectors.present(aNulls, x)
              & SelectionVectors.present(bNulls, y);
    }
    return passed;
  }

  /** Returns a number whose lowest bit says whether the comparison is true. */
  private int accepts(long a, long b) {
    return accepted >> ((a >= b ? 1 : 0) + (a > b ? 1 : 0));
  }

  /** For equality of texts, different lengths decide without comparing any bytes. */
  private RowComparator comparator(Vector a, Vector b) {
    boolean orderless = accepted == EQUAL || accepted == (LESS | GREATER);
    if (orderless && a instanceof TextVector x && b instanceof TextVector y) {
      return (i, j) -> KeyEquality.equalText(x, i, y, j) ? 0 : 1;
    }
    return ValueComparators.between(a, b);
  }
}
