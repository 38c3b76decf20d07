package io.stowage.sql.rewrite.scalar;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.OR;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import java.util.List;

/** What a condition over several inputs says about one of them alone. */
public final class Implications {
  private Implications() {}

  /**
   * A condition on the given columns that holds wherever this one does; at worst TRUE. From {@code
   * (a = 1 AND b = 2) OR (a = 3 AND b = 4)} follows {@code a IN (1, 3)}. It cannot fail, since it
   * is taken away from whatever guarded its parts.
   */
  public static Expr on(ColumnSet columns, Expr condition) {
    if (columns.covers(condition) && Risk.of(condition) == Risk.NONE) {
      return condition;
    }
    if (condition instanceof Call call && (call.function() == AND || call.function() == OR)) {
      List<Expr> parts = call.arguments().stream().map(part -> on(columns, part)).toList();
      return call.function() == AND ? Connectives.and(parts) : Connectives.or(parts);
    }
    return Literal.TRUE;
  }
}
