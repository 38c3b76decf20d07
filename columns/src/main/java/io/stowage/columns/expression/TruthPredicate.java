package io.stowage.columns.expression;

import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;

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
    LongVector truths = (LongVector) truth.evaluate(context).drawingFrom(context.arena());
    int size = context.rows();
    int[] bits =
        wanted ? truths.ints() : IntArrays.linear(1, -1, truths.ints(), size, context.arena());
    return NullMasks.zeroAt(truths.nulls(), bits, size, context.arena());
  }
}
