package io.stowage.columns.expression;

import io.stowage.columns.vector.Vector;

/** A compiled expression. */
@FunctionalInterface
interface Node {
  /** One value for each row of the scope, which has at least one. */
  Vector evaluate(Scope scope);

  /** A column of the input. */
  record Input(int position) implements Node {
    @Override
    public Vector evaluate(Scope scope) {
      return scope.budget().admit(scope.input().column(position));
    }
  }

  /** An expression that occurs more than once. */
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
