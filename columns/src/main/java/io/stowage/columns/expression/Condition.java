package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import java.util.Arrays;
import java.util.List;

/**
 * A compiled predicate. It narrows a selection of rows directly, without computing a vector of
 * booleans.
 */
@FunctionalInterface
interface Condition {
  /**
   * Keeps the selected rows that satisfy this predicate.
   *
   * @param rows the selection, in ascending order and not empty
   * @param kept receives the rows that pass; it may be {@code rows} itself
   * @return how many rows were kept
   */
  int select(Scope scope, int[] rows, int count, int[] kept);

  /** AND: each predicate is evaluated only for the rows that all earlier ones kept. */
  static Condition all(List<Condition> conditions) {
    return (scope, rows, count, kept) -> {
      int left = conditions.getFirst().select(scope, rows, count, kept);
      for (int c = 1; c < conditions.size() && left > 0; c++) {
        left = conditions.get(c).select(scope, kept, left, kept);
      }
      return left;
    };
  }

  /** OR: each predicate is evaluated only for the rows that no earlier one kept. */
  static Condition any(List<Condition> conditions) {
    return (scope, rows, count, kept) -> {
      int[] open = Arrays.copyOf(rows, count);
      int[] found = new int[count];
      int left = count;
      for (int c = 0; c < conditions.size() && left > 0; c++) {
        int hits = conditions.get(c).select(scope, open, left, found);
        left = Selections.subtract(open, left, found, hits, open);
      }
      return Selections.subtract(rows, count, open, left, kept);
    };
  }

  /** The rows where a BOOLEAN has the wanted value, and so is not NULL. */
  static Condition is(Node truth, boolean wanted) {
    return (scope, rows, count, kept) -> {
      Scope.Values truths =
          truth instanceof PerEntry perEntry
              ? perEntry.lookUp(scope.narrow(rows, count))
              : scope.values(truth, rows, count);
      long[] values = ((LongVector) truths.vector).values();
      boolean[] nulls = truths.vector.nulls();
      int[] at = truths.positions;
      int flip = wanted ? 0 : 1;
      int passed = 0;
      for (int i = 0; i < count; i++) {
        int position = at[i];
        kept[passed] = rows[i];
        passed += ((int) values[position] ^ flip) & Selections.present(nulls, position);
      }
      return passed;
    };
  }

  /** The rows where a value is NULL, or those where it is not. */
  static Condition isNull(Node value, boolean wanted) {
    return (scope, rows, count, kept) -> {
      Scope.Values values = scope.values(value, rows, count);
      boolean[] nulls = values.vector.nulls();
      int flip = wanted ? 1 : 0;
      int passed = 0;
      for (int i = 0; i < count; i++) {
        int present = Selections.present(nulls, values.positions[i]);
        kept[passed] = rows[i];
        passed += present ^ flip;
      }
      return passed;
    };
  }
}
