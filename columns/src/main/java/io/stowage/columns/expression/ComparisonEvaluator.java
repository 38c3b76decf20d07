package io.stowage.columns.expression;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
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
      return range.get().test((LongVector) a.vector);
    }
    EvaluationContext.SelectedValues b = context.values(right, all, size);
    int[] kept = new int[size];
    return SelectionVectors.toTruths(kept, select(a, b, all, size, kept), size)
        .withNulls(NullMasks.either(a.vector.nulls(), b.vector.nulls(), size));
  }

  @Override
  public int select(EvaluationContext context, int[] rows, int count, int[] kept) {
    EvaluationContext.SelectedValues a = context.values(left, rows, count);
    Optional<BranchlessRangePredicate> range = acceptedRange(context, a);
    return range.isPresent()
        ? range.get().select((LongVector) a.vector, a.positions, rows, count, kept)
        : select(a, context.values(right, rows, count), rows, count, kept);
  }

  /** The values of the left side that pass, if it has longs and the right side is a constant. */
  private Optional<BranchlessRangePredicate> acceptedRange(
      EvaluationContext context, EvaluationContext.SelectedValues a) {
    if (!(a.vector instanceof LongVector
        && right instanceof ConstantEvaluator constant
        && constant.single(context) instanceof LongVector scalar
        && !scalar.isNull(0))) {
      return Optional.empty();
    }
    // The operators =, <= and >= accept a range, and the others accept everything outside one.
    boolean outside = (accepted & EQUAL) == 0;
    int inside = outside ? ~accepted : accepted;
    long least = (inside & LESS) == 0 ? scalar.values()[0] : Long.MIN_VALUE;
    long most = (inside & GREATER) == 0 ? scalar.values()[0] : Long.MAX_VALUE;
    return Optional.of(BranchlessRangePredicate.of(least, most, outside));
  }

  private int select(
      EvaluationContext.SelectedValues a,
      EvaluationContext.SelectedValues b,
      int[] rows,
      int count,
      int[] kept) {
    if (a.vector instanceof LongVector && b.vector instanceof LongVector) {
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
    long[] aValues = ((LongVector) a.vector).values();
    long[] bValues = ((LongVector) b.vector).values();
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
