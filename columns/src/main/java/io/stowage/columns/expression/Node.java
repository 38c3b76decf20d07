package io.stowage.columns.expression;

import io.stowage.columns.vector.Vector;

/** A compiled expression, which is evaluated for a batch of rows at a time. */
@FunctionalInterface
interface Node {
  /** Returns one value for each row of the context, which has at least one row. */
  Vector evaluate(Scope scope);

  /** A column of the input. */
  record Input(int position) implements Node {
    @Override
    public Vector evaluate(Scope scope) {
      return scope.budget().admit(scope.input().column(position));
    }
  }

  /** An expression that occurs more than once, and whose result is computed once and reused. */
  final class Shared implements Node {
    private final Node node;

    Shared(Node node) {
      this.node = node;
    }

    @Override
    public Vector evaluate(Scope scope) {
      return scope.once(node);
    }
  }
}
