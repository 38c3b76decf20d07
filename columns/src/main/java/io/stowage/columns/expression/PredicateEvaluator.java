package io.stowage.columns.expression;

import io.stowage.model.expr.ScalarFunction;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A compiled predicate. It narrows a selection of rows directly, without computing a vector of
 * booleans.
 */
@FunctionalInterface
interface PredicateEvaluator {
  /** The functions that compare or connect values, none of which can fail. */
  Set<ScalarFunction> TESTS =
      EnumSet.of(
          ScalarFunction.AND,
          ScalarFunction.OR,
          ScalarFunction.NOT,
          ScalarFunction.IS_NULL,
          ScalarFunction.IS_NOT_NULL,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.IN);

  /**
   * Keeps the selected rows that satisfy this predicate.
   *
   * @param rows the selection, in ascending order and not empty
   * @param kept receives the rows that pass; it may be {@code rows} itself
   * @return how many rows were kept
   */
  int select(EvaluationContext context, int[] rows, int count, int[] kept);

  /** 1 for each row of the context that passes, and otherwise 0. The caller must not change it. */
  default int[] matches(EvaluationContext context) {
    int size = context.rows();
    int[] kept = context.arena().ints(size);
    int count = select(context, SelectionVectors.all(size), size, kept);
    return SelectionVectors.toTruths(kept, count, size, context.arena()).ints();
  }

  /** AND: each predicate is evaluated only for the rows that all earlier ones kept. */
  static PredicateEvaluator all(List<PredicateEvaluator> conditions) {
    return (context, rows, count, kept) -> {
      int left = conditions.getFirst().select(context, rows, count, kept);
      for (int c = 1; c < conditions.size() && left > 0; c++) {
        left = conditions.get(c).select(context, kept, left, kept);
      }
      return left;
    };
  }

  /** OR: each predicate is evaluated only for the rows that no earlier one kept. */
  static PredicateEvaluator any(List<PredicateEvaluator> conditions) {
    return (context, rows, count, kept) -> {
      int[] open = context.arena().copyOf(rows, 0, count);
      int[] found = context.arena().ints(count);
      int[] matched = context.arena().ints(context.rows());
      Arrays.fill(matched, rows[0], rows[count - 1] + 1, 0);
      int left = count;
      for (int c = 0; left > 0; c++) {
        int hits = conditions.get(c).select(context, open, left, found);
        for (int i = 0; i < hits; i++) {
          matched[found[i]] = 1;
        }
        left =
            c + 1 == conditions.size()
                ? 0
                : SelectionVectors.where(matched, false, open, left, open);
      }
      return SelectionVectors.where(matched, true, rows, count, kept);
    };
  }

  /** The rows where a BOOLEAN has the wanted value, and so is not NULL. */
  static PredicateEvaluator is(ExpressionEvaluator truth, boolean wanted) {
    return new TruthPredicate(truth, wanted);
  }

  /** The rows where a value is NULL, or those where it is not. */
  static PredicateEvaluator isNull(ExpressionEvaluator value, boolean wanted) {
    return new NullPredicate(value, wanted);
  }
}
