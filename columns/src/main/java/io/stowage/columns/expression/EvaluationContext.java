package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextOverflowException;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.StowageException;
import java.util.IdentityHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an expression is evaluated for, and the results of common subexpressions that are
 * already known for them.
 */
final class EvaluationContext {
  private final Batch input;
  private final ExpressionBatchSizer budget;
  private final @Nullable EvaluationContext parent;
  private final int[] rowsOfParent;
  private final IdentityHashMap<ExpressionEvaluator, Vector> known = new IdentityHashMap<>(4);

  EvaluationContext(Batch input, ExpressionBatchSizer budget) {
    this(input, budget, null, new int[0]);
  }

  private EvaluationContext(
      Batch input,
      ExpressionBatchSizer budget,
      @Nullable EvaluationContext parent,
      int[] rowsOfParent) {
    this.budget = budget;
    this.input = input;
    this.parent = parent;
    this.rowsOfParent = rowsOfParent;
  }

  /** The value for a selection's {@code i}th row is at {@code positions[i]} of the vector. */
  static final class SelectedValues {
    final Vector vector;
    final int[] positions;

    SelectedValues(Vector vector, int[] positions) {
      this.vector = vector;
      this.positions = positions;
    }
  }

  Batch input() {
    return input;
  }

  VectorArena arena() {
    return input.arena();
  }

  ExpressionBatchSizer budget() {
    return budget;
  }

  /** Returns a context for unrelated rows, under the same memory budget. */
  EvaluationContext withInput(Batch other) {
    return new EvaluationContext(other, budget);
  }

  int rows() {
    return input.rows();
  }

  /**
   * Returns a context for an ascending selection of these rows. The array must not change while it
   * is in use.
   */
  EvaluationContext narrow(int[] rows, int count) {
    return count == rows()
        ? this
        : new EvaluationContext(input.select(rows, count), budget, this, rows);
  }

  /**
   * Evaluates an expression for a selection of rows. Input columns and constants are not copied.
   */
  SelectedValues values(ExpressionEvaluator evaluator, int[] rows, int count) {
    return evaluator instanceof ExpressionEvaluator.InputColumn
            || evaluator instanceof ConstantEvaluator
        ? new SelectedValues(evaluator.evaluate(this), rows)
        : new SelectedValues(evaluator.evaluate(narrow(rows, count)), SelectionVectors.all(count));
  }

  /**
   * Evaluates an expression for all the values that its only input may have. Returns null if the
   * result is too large to keep, or if some value raises an error.
   */
  @Nullable Vector tryBuildLookupTable(ExpressionEvaluator evaluator, Vector every) {
    long mark = budget.mark();
    try {
      Vector results = evaluator.evaluate(withInput(Batch.of(every.size(), every)));
      if (!budget.allowsTable(results)) {
        return null;
      }
      return results instanceof LongVector longs ? CodeFrame.narrow(longs) : results;
    } catch (StowageException | TextOverflowException _) {
      return null;
    } finally {
      budget.releaseTo(mark);
    }
  }

  /** Evaluates an expression, unless its result is cached for these rows or a superset of them. */
  Vector evaluateOnce(ExpressionEvaluator evaluator) {
    long mark = budget.mark();
    Vector vector = findCached(evaluator).orElseGet(() -> evaluator.evaluate(this));
    budget.share(mark);
    known.put(evaluator, vector);
    return vector;
  }

  private Optional<Vector> findCached(ExpressionEvaluator evaluator) {
    Vector vector = known.get(evaluator);
    return vector != null || parent == null
        ? Optional.ofNullable(vector)
        : parent.findCached(evaluator).map(wider -> wider.gather(rowsOfParent, rows()));
  }
}
