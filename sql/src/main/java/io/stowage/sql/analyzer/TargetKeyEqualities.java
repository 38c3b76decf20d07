package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.DeclaredTypeCasts;
import io.stowage.sql.typing.TypeCoercion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The fields of a target that the condition of an UPDATE or MERGE equates with columns of the
 * source. In a matched row, either can stand for the other.
 *
 * @param sourceValues by the field's position, and converted to its type
 * @param areWholeCondition whether every pair of rows that agrees in them is a match. That is not
 *     so if a conversion can change a value, as TIMESTAMP(0) rounds and VARCHAR(2) cuts spaces off.
 */
record TargetKeyEqualities(Map<Integer, Expr> sourceValues, boolean areWholeCondition) {
  static TargetKeyEqualities of(List<Expr> conjuncts, List<Column> target, List<Column> source) {
    Map<Integer, Expr> values = new HashMap<>();
    boolean areUnchanged = true;
    for (Expr conjunct : conjuncts) {
      if (conjunct instanceof FunctionCall call && call.function() == ScalarFunction.EQUAL) {
        for (int side = 0; side < 2; side++) {
          if (call.argument(side) instanceof Column own
              && call.argument(1 - side) instanceof Column other
              && target.contains(own)
              && source.contains(other)
              && own.type().isInterchangeableWith(other.type())) {
            values.put(target.indexOf(own), TypeCoercion.to(BoundExpression.of(other), own.type()));
            areUnchanged &= DeclaredTypeCasts.holdsAllOf(own.type(), other.type());
          }
        }
      }
    }
    return new TargetKeyEqualities(values, areUnchanged && values.size() == conjuncts.size());
  }
}
