package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.Arrays;
import java.util.List;

/** Finds the rows for which a predicate is true. It keeps caches, so it belongs to one thread. */
public final class CompiledFilter {
  private final PredicateEvaluator condition;
  private final ExpressionBatchSizer budget = new ExpressionBatchSizer();
  private int[] scratch = new int[0];

  private CompiledFilter(Expr predicate, List<Column> inputs) {
    condition =
        new ExpressionCompiler(List.of(predicate), inputs, budget).condition(predicate, true);
  }

  /** Compiles a predicate for batches whose columns are {@code inputs}. */
  public static CompiledFilter compile(Expr predicate, List<Column> inputs) {
    return new CompiledFilter(predicate, inputs);
  }

  /**
   * Writes the rows that pass, in order, and returns how many they are.
   *
   * @param rows with room for every row
   */
  public int select(Batch input, int[] rows) {
    return select(input, SelectionVectors.all(input.rows()), input.rows(), rows);
  }

  /** Returns the rows that pass, without copying them yet. */
  public Batch apply(Batch input) {
    if (scratch.length < input.rows() + Byte.SIZE) {
      scratch = new int[input.rows() + input.rows() / 4 + Byte.SIZE];
    }
    int count = select(input, scratch);
    return count == input.rows() ? input : input.select(scratch, count);
  }

  /** How many rows of the selection have been evaluated, and how many of them passed. */
  private record Progress(int tried, int kept) {}

  /** Likewise among some rows, which must be ascending, and be in another array. */
  public int select(Batch input, int[] rows, int count, int[] kept) {
    Progress progress = new Progress(0, 0);
    while (progress.tried() < count) {
      Progress before = progress;
      int left = count - before.tried();
      // The whole input is the scope if it fits, so that its columns are read where they lie.
      progress =
          budget.evaluateFirst(
              before.tried() == 0 ? input.rows() : left,
              fitting ->
                  fitting == input.rows()
                      ? new Progress(
                          count,
                          condition.select(new EvaluationContext(input, budget), rows, count, kept))
                      : selectPart(input, rows, before, Math.min(fitting, left), kept));
    }
    return progress.kept();
  }

  private Progress selectPart(Batch input, int[] rows, Progress before, int count, int[] kept) {
    int[] part = Arrays.copyOfRange(rows, before.tried(), before.tried() + count);
    int[] positions = new int[count];
    int hits =
        condition.select(
            new EvaluationContext(input.select(part, count), budget),
            SelectionVectors.all(count),
            count,
            positions);
    for (int i = 0; i < hits; i++) {
      kept[before.kept() + i] = part[positions[i]];
    }
    return new Progress(before.tried() + count, before.kept() + hits);
  }
}
