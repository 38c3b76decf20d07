package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import java.util.List;

/**
 * A compiled predicate. It narrows a selection of rows directly, without computing a vector of
 * booleans.
 */
@FunctionalInterface
interface PredicateEvaluator {
  /**
   * Keeps the selected rows that satisfy this predicate.
   *
   * @param rows the selection, in ascending order and not empty
   * @param kept receives the rows that pass; it may be {@code rows} itself
   * @return how many rows were kept
   */
  int select(EvaluationContext context, int[] rows, int count, int[] kept);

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
      int left = count;
      for (int c = 0; c < conditions.size() && left > 0; c++) {
        int hits = conditions.get(c).select(context, open, left, found);
        left = SelectionVectors.subtract(open, left, found, hits, open);
      }
      return SelectionVectors.subtract(rows, count, open, left, kept);
    };
  }

  /** The rows where a BOOLEAN has the wanted value, and so is not NULL. */
  static PredicateEvaluator is(ExpressionEvaluator truth, boolean wanted) {
    return (context, rows, count, kept) -> {
      EvaluationContext.SelectedValues truths =
          truth instanceof DictionaryAwareEvaluator dictionaryAware
              ? dictionaryAware.lookUp(context.narrow(rows, count))
              : context.values(truth, rows, count);
      return SelectionVectors.where(
          (LongVector) truths.vector, wanted, truths.positions, rows, count, kept);
    };
  }

  /** The rows where a value is NULL, or those where it is not. */
  static PredicateEvaluator isNull(ExpressionEvaluator value, boolean wanted) {
    return (context, rows, count, kept) -> {
      EvaluationContext.SelectedValues values = context.values(value, rows, count);
      boolean[] nulls = values.vector.nulls();
      if (nulls == null) {
        System.arraycopy(rows, 0, kept, 0, count);
        return wanted ? 0 : count;
      }
      int[] positions = values.positions;
      boolean flip = !wanted;
      int passed = 0;
      for (int i = 0; i < count; i++) {
        boolean passes = nulls[positions[i]] ^ flip;
        kept[passed] = rows[i];
        passed += passes ? 1 : 0;
      }
      return passed;
    };
  }
}
