package io.stowage.columns.expression;

import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one text column once for each entry of the column's dictionary, and
 * looks the rows' results up.
 *
 * <p>The lookup table is built when the dictionary has been used for as many rows as it has
 * entries, so it at most doubles the work done until then. If any entry raises an error, the rows
 * are evaluated directly instead, because it may be an entry that no row uses.
 */
final class DictionaryAwareEvaluator implements ExpressionEvaluator {
  /** Bounds the memory that the remembered results take. */
  private static final int MAX_ENTRIES = 1 << 16;

  private final int position;

  /** The expression, compiled with the text column as its only input. */
  private final ExpressionEvaluator evaluator;

  /** The same over all inputs, which shares its parts with the expressions beside it. */
  private final ExpressionEvaluator direct;

  private @Nullable TextEntryBuffer dictionary;
  private long rowsUntilWorthIt;

  /** One row for each entry, and then one for NULL. */
  private @Nullable Vector results;

  DictionaryAwareEvaluator(
      int position, ExpressionEvaluator evaluator, ExpressionEvaluator direct) {
    this.direct = direct;
    this.position = position;
    this.evaluator = evaluator;
  }

  @Override
  public Vector evaluate(EvaluationContext context) {
    EvaluationContext.SelectedValues values = lookUp(context);
    return values.vector == results
        ? context
            .budget()
            .charge(values.vector.gather(values.positions, context.rows(), context.arena()))
        : values.vector;
  }

  /**
   * Returns the values for all rows of the context, as positions in the lookup table if there is
   * one.
   */
  EvaluationContext.SelectedValues lookUp(EvaluationContext context) {
    TextVector text = (TextVector) context.input().column(position);
    int[] codes = text.codes();
    Vector known = codes == null ? null : resultsFor(text.entries(), context);
    if (codes == null || known == null) {
      return new EvaluationContext.SelectedValues(
          direct.evaluate(context), SelectionVectors.all(text.size()));
    }
    if (text.nulls() == null) {
      return new EvaluationContext.SelectedValues(known, codes);
    }
    int[] resultOfRow = context.arena().ints(text.size());
    for (int row = 0; row < text.size(); row++) {
      resultOfRow[row] = text.isNull(row) ? known.size() - 1 : codes[row];
    }
    return new EvaluationContext.SelectedValues(known, resultOfRow);
  }

  private @Nullable Vector resultsFor(TextEntryBuffer entries, EvaluationContext context) {
    if (entries != dictionary) {
      dictionary = entries;
      results = null;
      boolean small =
          entries.count() <= MAX_ENTRIES && context.budget().allowsTable(entries.count());
      rowsUntilWorthIt = small ? entries.count() : Long.MAX_VALUE;
    }
    rowsUntilWorthIt -= context.rows();
    if (rowsUntilWorthIt < 0) {
      rowsUntilWorthIt = Long.MAX_VALUE;
      results = tryEvery(entries, context);
    }
    return results;
  }

  private @Nullable Vector tryEvery(TextEntryBuffer entries, EvaluationContext context) {
    int[] rows = SelectionVectors.copyOfAll(entries.count() + 1, VectorArena.HEAP);
    rows[entries.count()] = -1;
    Vector every =
        new TextVector(entries, null, null, entries.count()).gatherOrNull(rows, rows.length);
    return context.tryBuildLookupTable(evaluator, every);
  }
}
