package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.List;

/** Finds the rows for which a predicate is true. It keeps caches, so it belongs to one thread. */
public final class RowFilter {
  private final Condition condition;
  private int[] scratch = new int[0];

  private RowFilter(Condition condition) {
    this.condition = condition;
  }

  /** For batches whose columns are {@code inputs}. */
  public static RowFilter compile(Expr predicate, List<Column> inputs) {
    return new RowFilter(new Compiler(List.of(predicate), inputs).condition(predicate, true));
  }

  /**
   * Writes the rows that pass, in order, and returns how many they are.
   *
   * @param rows with room for every row
   */
  public int select(Batch input, int[] rows) {
    int count = input.rows();
    return count == 0 ? 0 : condition.select(new Scope(input), Selections.all(count), count, rows);
  }

  /** Keeps those of some ascending rows, at least one, that pass. Returns how many they are. */
  public int narrow(Batch input, int[] rows, int count) {
    return condition.select(new Scope(input), rows, count, rows);
  }

  /** The rows that pass, lazily. */
  public Batch apply(Batch input) {
    if (scratch.length < input.rows()) {
      scratch = new int[input.rows()];
    }
    int count = select(input, scratch);
    return count == input.rows() ? input : input.select(scratch, count);
  }
}
