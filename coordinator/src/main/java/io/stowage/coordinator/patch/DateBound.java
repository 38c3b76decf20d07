package io.stowage.coordinator.patch;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Scan;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import java.util.List;
import java.util.Optional;

/** A conjunct of a scan's filter that compares a date or a timestamp with a constant. */
record DateBound(Column column, ScalarFunction comparison, long value, DataType type) {
  static Optional<DateBound> of(Expr conjunct) {
    return ColumnLiteralComparison.of(conjunct)
        .filter(
            test ->
                test.isBound()
                    && test.column().type().isDateOrTime()
                    && test.value() instanceof Value.Whole)
        .map(
            test ->
                new DateBound(
                    test.column(),
                    test.function(),
                    ((Value.Whole) test.value()).value(),
                    test.literal().type()));
  }

  static List<DateBound> allOf(Scan scan) {
    return scan.filter().conjuncts().stream().flatMap(each -> of(each).stream()).toList();
  }

  DateBound movedTo(long other) {
    return new DateBound(column, comparison, other, type);
  }

  boolean isUpper() {
    return comparison == ScalarFunction.LESS || comparison == ScalarFunction.LESS_OR_EQUAL;
  }

  Expr condition() {
    return FunctionCall.predicate(comparison, column, new Literal(new Value.Whole(value), type));
  }

  /** The two bounds of the values that pass either this bound or the same one elsewhere. */
  List<DateBound> gapTo(DateBound other) {
    boolean cutsBefore =
        comparison == ScalarFunction.LESS || comparison == ScalarFunction.GREATER_OR_EQUAL;
    return List.of(
        new DateBound(
            column,
            cutsBefore ? ScalarFunction.GREATER_OR_EQUAL : ScalarFunction.GREATER,
            Math.min(value, other.value),
            type),
        new DateBound(
            column,
            cutsBefore ? ScalarFunction.LESS : ScalarFunction.LESS_OR_EQUAL,
            Math.max(value, other.value),
            type));
  }
}
