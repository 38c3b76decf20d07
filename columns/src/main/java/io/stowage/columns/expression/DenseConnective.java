package io.stowage.columns.expression;

import java.util.List;

/**
 * AND or OR of {@linkplain DenseEvaluation cheap} conditions. While many rows are selected, all
 * conditions are evaluated for all rows, and combined on the processor's vector units.
 *
 * @param sparse the same predicate, which narrows a selection condition by condition
 */
record DenseConnective(
    List<PredicateEvaluator> conditions, boolean needsAll, PredicateEvaluator sparse)
    implements PredicateEvaluator {
  @Override
  public int select(EvaluationContext context, int[] rows, int count, int[] kept) {
    return SelectionVectors.isDense(count, context.rows())
        ? SelectionVectors.where(matches(context), true, rows, count, kept)
        : sparse.select(context, rows, count, kept);
  }

  @Override
  public int[] matches(EvaluationContext context) {
    int size = context.rows();
    int[] matched = context.arena().copyOf(conditions.getFirst().matches(context), 0, size);
    int bias = needsAll ? 0 : 1;
    for (int c = 1; c < conditions.size(); c++) {
      int[] more = conditions.get(c).matches(context);
      for (int i = 0; i < size; i++) {
        matched[i] = (matched[i] + more[i] + bias) >> 1;
      }
    }
    return matched;
  }
}
