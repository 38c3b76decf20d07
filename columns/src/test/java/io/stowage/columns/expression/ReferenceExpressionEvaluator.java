package io.stowage.columns.expression;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;

/** One row at a time, in BigDecimal: what the exact, logical and conditional functions mean. */
record ReferenceExpressionEvaluator(List<Value> row) {
  Value evaluate(Expr expr) {
    return switch (expr) {
      case Column column -> row.get(column.id());
      case Literal literal -> literal.value();
      case FunctionCall call -> call(call);
    };
  }

  private Value call(FunctionCall call) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case AND -> connect(arguments, Value.FALSE);
      case OR -> connect(arguments, Value.TRUE);
      case CASE -> evaluate(arguments.get(evaluate(call.argument(0)).equals(Value.TRUE) ? 1 : 2));
      case COALESCE -> {
        Value first = evaluate(call.argument(0));
        yield isNull(first) ? evaluate(call.argument(1)) : first;
      }
      default -> eager(call, arguments.stream().map(this::evaluate).toList());
    };
  }

  private Value connect(List<Expr> operands, Value decisive) {
    Value result = Value.of(decisive.equals(Value.FALSE));
    for (Expr operand : operands) {
      Value truth = evaluate(operand);
      if (truth.equals(decisive)) {
        return decisive;
      }
      result = isNull(truth) ? truth : result;
    }
    return result;
  }

  private static Value eager(FunctionCall call, List<Value> values) {
    if (call.function().isStrict() && values.contains(Value.NULL)) {
      return Value.NULL;
    }
    Value a = values.getFirst();
    Value b = values.getLast();
    Stream<Value> present = values.stream().filter(value -> !isNull(value));
    return switch (call.function()) {
      case NOT -> Value.of(a.equals(Value.FALSE));
      case IS_NULL -> Value.of(isNull(a));
      case IS_NOT_NULL -> Value.of(!isNull(a));
      case EQUAL, NOT_DISTINCT -> Value.of(Value.compare(a, b) == 0);
      case NOT_EQUAL -> Value.of(Value.compare(a, b) != 0);
      case LESS -> Value.of(Value.compare(a, b) < 0);
      case LESS_OR_EQUAL -> Value.of(Value.compare(a, b) <= 0);
      case GREATER -> Value.of(Value.compare(a, b) > 0);
      case GREATER_OR_EQUAL -> Value.of(Value.compare(a, b) >= 0);
      case IN -> {
        boolean found = !isNull(a) && present.skip(1).anyMatch(v -> Value.compare(a, v) == 0);
        yield !found && values.contains(Value.NULL) ? Value.NULL : Value.of(found);
      }
      case GREATEST -> present.max(Value::compare).orElse(Value.NULL);
      case LEAST -> present.min(Value::compare).orElse(Value.NULL);
      default -> fit(arithmetic(call, number(a), number(b)), call.type());
    };
  }

  private static BigDecimal quotient(BigDecimal a, BigDecimal b, DataType type) {
    return a.divide(b, type.scale(), type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP);
  }

  private static BigDecimal arithmetic(FunctionCall call, BigDecimal a, BigDecimal b) {
    return switch (call.function()) {
      case CAST -> a;
      case ADD -> a.add(b);
      case SUBTRACT -> a.subtract(b);
      case MULTIPLY -> a.multiply(b);
      case DIVIDE -> quotient(a, nonZero(b), call.type());
      case MODULO -> a.remainder(nonZero(b));
      case NEGATE -> a.negate();
      case ABS -> a.abs();
      case SIGN -> BigDecimal.valueOf(a.signum());
      case CEIL -> a.setScale(0, RoundingMode.CEILING);
      case FLOOR -> a.setScale(0, RoundingMode.FLOOR);
      case ROUND -> a.setScale(b.intValueExact(), RoundingMode.HALF_UP);
      case TRUNC -> a.setScale(b.intValueExact(), RoundingMode.DOWN);
      default -> throw new IllegalArgumentException(call.function().name());
    };
  }

  private static BigDecimal nonZero(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw new StowageException(SqlState.DIVISION_BY_ZERO, "zero");
    }
    return divisor;
  }

  private static Value fit(BigDecimal exact, DataType type) {
    BigDecimal rounded = exact.setScale(type.scale(), RoundingMode.HALF_UP);
    if (type.isInteger()
        ? rounded.unscaledValue().bitLength() >= Byte.SIZE * type.width()
        : rounded.precision() > type.precision()) {
      throw new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "range");
    }
    return type.isInteger() ? new Value.Whole(rounded.longValue()) : new Value.Exact(rounded);
  }

  private static BigDecimal number(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> BigDecimal.valueOf(whole);
      case Value.Exact(BigDecimal exact) -> exact;
      case Value.Real(double real) when Double.isFinite(real) ->
          new BigDecimal(real).round(new MathContext(15, RoundingMode.HALF_EVEN));
      case Value.Real _ -> throw new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "range");
      case Value.Text _, Value.Binary _, Value.Null _ ->
          throw new IllegalArgumentException(value.toString());
    };
  }

  private static boolean isNull(Value value) {
    return value.equals(Value.NULL);
  }
}
