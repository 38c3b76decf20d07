package io.stowage.columns.expression;

import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.VectorArena;

/** Keeps the rows where a BOOLEAN has the wanted value, and so is not NULL. */
record TruthPredicate(ExpressionEvaluator truth, boolean wanted) implements PredicateEvaluator {
  @Override
  public int select(EvaluationContext context, int[] rows, int count, int[] kept) {
    EvaluationContext.SelectedValues truths = context.values(truth, rows, count);
    return SelectionVectors.where(
        (LongVector) truths.vector, wanted, truths.positions, rows, count, kept);
  }

  @Override
  public int[] matches(EvaluationContext context) {
    return matches((LongVector) truth.evaluate(context), wanted, context.arena());
  }

  static int[] matches(LongVector truths, boolean wanted, VectorArena arena) {
    int[] bits = truths.drawingFrom(arena).ints();
    int size = truths.size();
    return NullMasks.zeroAt(
        truths.nulls(), wanted ? bits : IntArrays.linear(1, -1, bits, size, arena), size, arena);
  }
}
