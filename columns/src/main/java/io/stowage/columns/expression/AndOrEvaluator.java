package io.stowage.columns.expression;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Evaluates AND or OR to a vector, in three-valued logic.
 *
 * @param decisive the operand value that decides a row's result: 0 for AND, and 1 for OR
 */
record AndOrEvaluator(List<ExpressionEvaluator> operands, long decisive)
    implements ExpressionEvaluator {
  @Override
  public Vector evaluate(EvaluationContext context) {
    int size = context.rows();
    long[] truths = new long[size];
    Arrays.fill(truths, decisive);
    boolean[] metNull = new boolean[size];
    int[] open = SelectionVectors.copyOfAll(size);
    int count = size;
    for (int o = 0; o < operands.size() && count > 0; o++) {
      LongVector operand = (LongVector) operands.get(o).evaluate(context.narrow(open, count));
      int left = 0;
      for (int i = 0; i < count; i++) {
        int row = open[i];
        metNull[row] |= operand.isNull(i);
        open[left] = row;
        left += operand.isNull(i) || operand.values()[i] != decisive ? 1 : 0;
      }
      count = left;
    }
    boolean[] nulls = new boolean[size];
    for (int i = 0; i < count; i++) {
      truths[open[i]] = 1 - decisive;
      nulls[open[i]] = metNull[open[i]];
    }
    return new LongVector(truths, NullMasks.ifAny(nulls, size), size);
  }
}
