package io.stowage.sql.rewrite.scalar;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.plan.Project.Assignment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites an expression over a projection's outputs in terms of the projection's input, by
 * inlining the definitions of the computed columns.
 */
public final class ProjectionInliner {
  /** A stack of {@code x2 := x1 + x1} doubles an expression at each step, so there is a cap. */
  private static final int MAX_CALLS = 100;

  /** Larger definitions cost too much to compute twice in one expression. */
  private static final int MAX_REPEATED_CALLS = 3;

  private final Map<Column, Expr> values = new HashMap<>();
  private final ColumnIdSet defined;

  public ProjectionInliner(List<Assignment> assignments) {
    assignments.forEach(assignment -> values.put(assignment.column(), assignment.value()));
    this.defined = ColumnIdSet.of(List.copyOf(values.keySet()));
  }

  /** The expression with definitions in place of their columns, unless that bloats it. */
  public Optional<Expr> inline(Expr expr) {
    if (!defined.touches(expr)) {
      return Optional.of(expr);
    }
    Expr inlined = expr.substitute(this::valueOf);
    return calls(inlined) > MAX_CALLS || repeatsWork(List.of(expr))
        ? Optional.empty()
        : Optional.of(inlined);
  }

  /** Whether inlining into all of these would compute something large more than once. */
  public boolean repeatsWork(List<Expr> exprs) {
    Set<Column> seen = new HashSet<>();
    return exprs.stream()
        .flatMap(Expr::columns)
        .anyMatch(column -> !seen.add(column) && calls(valueOf(column)) > MAX_REPEATED_CALLS);
  }

  private Expr valueOf(Column column) {
    return values.getOrDefault(column, column);
  }

  private static int calls(Expr expr) {
    int calls = 0;
    if (expr instanceof FunctionCall call) {
      calls++;
      for (Expr argument : call.arguments()) {
        calls += calls(argument);
      }
    }
    return calls;
  }
}
