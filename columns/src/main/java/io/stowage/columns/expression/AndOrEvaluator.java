package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates AND or OR to a vector, in three-valued logic.
 *
 * @param decisive the operand value that decides a row's result: 0 for AND, and 1 for OR
 */
record AndOrEvaluator(List<ExpressionEvaluator> operands, int decisive)
    implements ExpressionEvaluator {
  @Override
  public Vector evaluate(EvaluationContext context) {
    int size = context.rows();
    boolean[] metNull = null;
    int[] open = SelectionVectors.copyOfAll(size, context.arena());
    int count = size;
    for (int o = 0; o < operands.size() && count > 0; o++) {
      LongVector operand = (LongVector) operands.get(o).evaluate(context.narrow(open, count));
      boolean[] nulls = operand.nulls();
      if (nulls != null) {
        metNull = metNull == null ? new boolean[size] : metNull;
        for (int i = 0; i < count; i++) {
          metNull[open[i]] |= nulls[i];
        }
      }
      count = keepUndecided(operand.ints(), nulls, open, count);
    }
    int[] truths = context.arena().ints(size);
    Arrays.fill(truths, 0, size, decisive);
    for (int i = 0; i < count; i++) {
      truths[open[i]] = 1 - decisive;
    }
    return LongVector.truths(
        truths, metNull == null ? null : onlyAt(metNull, open, count), size, context.arena());
  }

  private int keepUndecided(int[] values, boolean @Nullable [] nulls, int[] open, int count) {
    int flip = 1 - decisive;
    int left = 0;
    for (int i = 0; i < count; i++) {
      open[left] = open[i];
      left += 1 - ((values[i] ^ flip) & SelectionVectors.present(nulls, i));
    }
    return left;
  }

  private static boolean @Nullable [] onlyAt(boolean[] flags, int[] rows, int count) {
    boolean[] kept = new boolean[flags.length];
    for (int i = 0; i < count; i++) {
      kept[rows[i]] = flags[rows[i]];
    }
    return NullMasks.ifAny(kept, kept.length);
  }
}
