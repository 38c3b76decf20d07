package io.stowage.columns.expression;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression that reads no columns. It is computed when the first row needs it, and
 * not before, so {@code CASE WHEN x > 0 THEN 1 / 0 END} raises no error while no x is positive.
 */
final class Constant implements Node {
  private final Node node;
  private @Nullable Vector single;
  private @Nullable Vector repeated;

  Constant(Node node) {
    this.node = node;
  }

  /** The value, as one row. */
  Vector single(Scope scope) {
    if (single == null) {
      long mark = scope.budget().mark();
      Vector value = node.evaluate(scope.over(Batch.of(1))).compact();
      scope.budget().releaseTo(mark);
      single = scope.budget().keepConstant(value);
    }
    return single;
  }

  @Override
  public Vector evaluate(Scope scope) {
    if (repeated == null || repeated.size() < scope.rows()) {
      repeated = single(scope).repeat(0, scope.rows());
    }
    return scope.budget().admit(repeated.head(scope.rows()));
  }
}
