package io.stowage.columns.expression;

import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates AND or OR to a vector, in three-valued logic.
 *
 * @param decisive the operand value that decides a row's result: 0 for AND, and 1 for OR
 * @param dense whether every operand is {@linkplain DenseEvaluation evaluated for all rows}
 */
record AndOrEvaluator(List<ExpressionEvaluator> operands, int decisive, boolean dense)
    implements ExpressionEvaluator {
  @Override
  public Vector evaluate(EvaluationContext context) {
    int size = context.rows();
    VectorArena arena = context.arena();
    int[] decided = arena.ints(size);
    Arrays.fill(decided, 0, size, 0);
    boolean[] metNull = null;
    for (int o = 0; o < operands.size(); o++) {
      LongVector operand =
          dense || o == 0
              ? (LongVector) operands.get(o).evaluate(context)
              : whereUndecided(operands.get(o), decided, context);
      if (operand == null) {
        break;
      }
      metNull = NullMasks.either(metNull, operand.nulls(), size, arena);
      int[] deciding = TruthPredicate.matches(operand, decisive == 1, arena);
      for (int row = 0; row < size; row++) {
        decided[row] |= deciding[row];
      }
    }
    return LongVector.truths(
        decisive == 1 ? decided : IntArrays.linear(1, -1, decided, size, arena),
        NullMasks.choose(decided, null, metNull, size, arena),
        size,
        arena);
  }

  /** An operand's values, which are arbitrary at decided rows. Null if all are decided. */
  private static @Nullable LongVector whereUndecided(
      ExpressionEvaluator operand, int[] decided, EvaluationContext context) {
    int size = context.rows();
    int[] open = context.arena().ints(size);
    int count = SelectionVectors.where(decided, false, SelectionVectors.all(size), size, open);
    if (count == 0) {
      return null;
    }
    LongVector values = (LongVector) operand.evaluate(context.narrow(open, count));
    int[] positions = context.arena().ints(size);
    Arrays.fill(positions, 0, size, 0);
    for (int i = 0; i < count; i++) {
      positions[open[i]] = i;
    }
    return values.gather(positions, size, context.arena());
  }
}
