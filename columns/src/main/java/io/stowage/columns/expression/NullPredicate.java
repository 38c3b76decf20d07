package io.stowage.columns.expression;

import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;

/** Keeps the rows where a value is NULL if that is wanted, and otherwise those where it is not. */
record NullPredicate(ExpressionEvaluator value, boolean wanted) implements PredicateEvaluator {
  @Override
  public int select(EvaluationContext context, int[] rows, int count, int[] kept) {
    EvaluationContext.SelectedValues values = context.values(value, rows, count);
    boolean[] nulls = values.vector.nulls();
    if (nulls == null) {
      System.arraycopy(rows, 0, kept, 0, count);
      return wanted ? 0 : count;
    }
    int flip = wanted ? 0 : 1;
    if (rows[count - 1] == count - 1) {
      return selectOfAll(nulls, flip, count, kept);
    }
    int[] positions = values.positions;
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int passes = (nulls[positions[i]] ? 1 : 0) ^ flip;
      kept[passed] = rows[i];
      passed += passes;
    }
    return passed;
  }

  private static int selectOfAll(boolean[] nulls, int flip, int count, int[] kept) {
    int passed = 0;
    for (int row = 0; row < count; row++) {
      kept[passed] = row;
      passed += (nulls[row] ? 1 : 0) ^ flip;
    }
    return passed;
  }

  @Override
  public int[] matches(EvaluationContext context) {
    int size = context.rows();
    boolean[] nulls = value.evaluate(context).nulls();
    if (nulls == null) {
      return LongVector.constant(wanted ? 0 : 1, size).drawingFrom(context.arena()).ints();
    }
    int[] present = NullMasks.present(nulls, size, context.arena());
    return wanted ? IntArrays.linear(1, -1, present, size, context.arena()) : present;
  }
}
