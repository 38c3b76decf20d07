package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextOverflowException;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import java.util.IdentityHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an expression is evaluated for, and the results of common subexpressions that are
 * already known for them.
 */
final class Scope {
  private final Batch input;
  private final EvaluationBudget budget;
  private final @Nullable Scope parent;
  private final int[] rowsOfParent;
  private final IdentityHashMap<Node, Vector> known = new IdentityHashMap<>(4);

  Scope(Batch input, EvaluationBudget budget) {
    this(input, budget, null, new int[0]);
  }

  private Scope(Batch input, EvaluationBudget budget, @Nullable Scope parent, int[] rowsOfParent) {
    this.budget = budget;
    this.input = input;
    this.parent = parent;
    this.rowsOfParent = rowsOfParent;
  }

  /** The value for a selection's {@code i}th row is at {@code positions[i]} of the vector. */
  static final class Values {
    final Vector vector;
    final int[] positions;

    Values(Vector vector, int[] positions) {
      this.vector = vector;
      this.positions = positions;
    }
  }

  Batch input() {
    return input;
  }

  EvaluationBudget budget() {
    return budget;
  }

  /** Returns a context for unrelated rows, under the same memory budget. */
  Scope over(Batch other) {
    return new Scope(other, budget);
  }

  int rows() {
    return input.rows();
  }

  /**
   * Returns a context for an ascending selection of these rows. The array must not change while it
   * is in use.
   */
  Scope narrow(int[] rows, int count) {
    return count == rows() ? this : new Scope(input.select(rows, count), budget, this, rows);
  }

  /**
   * Evaluates an expression for a selection of rows. Input columns and constants are not copied.
   */
  Values values(Node node, int[] rows, int count) {
    return node instanceof Node.Input || node instanceof Constant
        ? new Values(node.evaluate(this), rows)
        : new Values(node.evaluate(narrow(rows, count)), Selections.all(count));
  }

  /**
   * Evaluates an expression for all the values that its only input may have. Returns null if the
   * result is too large to keep, or if some value raises an error.
   */
  @Nullable Vector tryTable(Node node, Vector every) {
    long mark = budget.mark();
    try {
      Vector results = node.evaluate(over(Batch.of(every.size(), every)));
      return budget.allowsTable(results) ? results : null;
    } catch (StowageException | TextOverflowException _) {
      return null;
    } finally {
      budget.releaseTo(mark);
    }
  }

  /** Evaluates an expression, unless its result is cached for these rows or a superset of them. */
  Vector once(Node node) {
    long mark = budget.mark();
    Vector vector = recall(node).orElseGet(() -> node.evaluate(this));
    budget.share(mark);
    known.put(node, vector);
    return vector;
  }

  private Optional<Vector> recall(Node node) {
    Vector vector = known.get(node);
    return vector != null || parent == null
        ? Optional.ofNullable(vector)
        : parent.recall(node).map(wider -> wider.gather(rowsOfParent, rows()));
  }
}
