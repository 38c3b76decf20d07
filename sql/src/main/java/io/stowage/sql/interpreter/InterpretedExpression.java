package io.stowage.sql.interpreter;

import io.stowage.model.expr.Literal;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * An expression whose names and types are resolved. Its value is that for the current rows of the
 * {@link RowVariable}s that it reads.
 *
 * @param isConstant whether it is a literal or a parameter, whose value can be had at any time
 * @param onTyped is told the type that its context gives to a parameter of unknown type
 */
record InterpretedExpression(
    PgType type, Supplier<Value> evaluator, boolean isConstant, Consumer<PgType> onTyped) {
  static final InterpretedExpression NULL = constant(PgBaseType.UNKNOWN.type(), Value.NULL);

  InterpretedExpression(PgType type, Supplier<Value> evaluator) {
    this(type, evaluator, false, _ -> {});
  }

  static InterpretedExpression constant(PgType type, Value value) {
    return new InterpretedExpression(type, () -> value, true, _ -> {});
  }

  static InterpretedExpression of(Literal literal) {
    return constant(PgType.of(literal.type()), literal.value());
  }

  static InterpretedExpression predicate(Supplier<Value> evaluator) {
    return new InterpretedExpression(PgBaseType.BOOL.type(), evaluator);
  }

  static List<Value> values(List<InterpretedExpression> expressions) {
    List<Value> values = new ArrayList<>(expressions.size());
    for (InterpretedExpression expression : expressions) {
      values.add(expression.value());
    }
    return values;
  }

  Value value() {
    return evaluator.get();
  }

  boolean isTrue() {
    return value().equals(Value.TRUE);
  }

  boolean isUntyped() {
    return type.is(PgBaseType.UNKNOWN);
  }

  /** A function of this expression that is NULL where this is. */
  InterpretedExpression map(PgType result, UnaryOperator<Value> function) {
    return new InterpretedExpression(
        result,
        () -> {
          Value value = value();
          return value instanceof Value.Null ? value : function.apply(value);
        });
  }
}
