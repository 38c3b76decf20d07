package io.stowage.execution.join;

import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.expression.RowFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Expr;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a pair of candidates must still satisfy: any keys not yet compared, and the residual. */
final class Condition {
  private final int[] keys;
  private final @Nullable RowFilter residual;

  Condition(Roles roles, int comparedKeys) {
    Expr expr = roles.join().residual();
    keys = IntStream.range(comparedKeys, roles.keyCount()).toArray();
    residual = expr.conjuncts().isEmpty() ? null : RowFilter.compile(expr, roles.pairColumns());
  }

  boolean alwaysHolds() {
    return keys.length == 0 && residual == null;
  }

  /** Drops the pairs that fail. */
  void filter(Pairs pairs, Batch probe, Batch build, int[] scratch) {
    if (keys.length > 0) {
      boolean[] differs = new boolean[pairs.size];
      KeyEquality.markDifferent(
          probe.project(keys), pairs.probe, build.project(keys), pairs.build, pairs.size, differs);
      pairs.keep(scratch, Solo.UNMATCHED.choose(differs, 0, pairs.size, scratch));
    }
    if (residual != null && pairs.size > 0) {
      pairs.keep(scratch, residual.select(pairs.rows(probe, build, false), scratch));
    }
  }
}
