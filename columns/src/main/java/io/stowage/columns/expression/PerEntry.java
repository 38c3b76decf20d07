package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextEntries;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one text column once for each entry of the column's dictionary, and
 * looks the rows' results up.
 *
 * <p>The lookup table is built when the dictionary has been used for as many rows as it has
 * entries, so it at most doubles the work done until then. If any entry raises an error, the rows
 * are evaluated directly instead, because it may be an entry that no row uses.
 */
final class PerEntry implements Node {
  /** Bounds the memory that the remembered results take. */
  private static final int MAX_ENTRIES = 1 << 16;

  private final int position;

  /** The expression, compiled with the text column as its only input. */
  private final Node node;

  private @Nullable TextEntries dictionary;
  private long rowsUntilWorthIt;

  /** One row for each entry, and then one for NULL. */
  private @Nullable Vector results;

  PerEntry(int position, Node node) {
    this.position = position;
    this.node = node;
  }

  @Override
  public Vector evaluate(Scope scope) {
    Scope.Values values = lookUp(scope);
    return values.vector == results
        ? scope.budget().charge(values.vector.gather(values.positions, scope.rows()))
        : values.vector;
  }

  /**
   * Returns the values for all rows of the context, as positions in the lookup table if there is
   * one.
   */
  Scope.Values lookUp(Scope scope) {
    TextVector text = (TextVector) scope.input().column(position);
    int[] codes = text.codes();
    Vector known = codes == null ? null : resultsFor(text.entries(), scope);
    if (codes == null || known == null) {
      return new Scope.Values(
          node.evaluate(scope.over(Batch.of(text.size(), text))), Selections.all(text.size()));
    }
    if (text.nulls() == null) {
      return new Scope.Values(known, codes);
    }
    int[] resultOfRow = new int[text.size()];
    for (int row = 0; row < resultOfRow.length; row++) {
      resultOfRow[row] = text.isNull(row) ? known.size() - 1 : codes[row];
    }
    return new Scope.Values(known, resultOfRow);
  }

  private @Nullable Vector resultsFor(TextEntries entries, Scope scope) {
    if (entries != dictionary) {
      dictionary = entries;
      results = null;
      boolean small = entries.count() <= MAX_ENTRIES && scope.budget().allowsTable(entries.count());
      rowsUntilWorthIt = small ? entries.count() : Long.MAX_VALUE;
    }
    rowsUntilWorthIt -= scope.rows();
    if (rowsUntilWorthIt < 0) {
      rowsUntilWorthIt = Long.MAX_VALUE;
      results = tryEvery(entries, scope);
    }
    return results;
  }

  private @Nullable Vector tryEvery(TextEntries entries, Scope scope) {
    int[] rows = Selections.copyOfAll(entries.count() + 1);
    rows[entries.count()] = -1;
    Vector every =
        new TextVector(entries, null, null, entries.count()).gatherOrNull(rows, rows.length);
    return scope.tryTable(node, every);
  }
}
