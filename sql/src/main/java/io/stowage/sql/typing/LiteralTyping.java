package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.OptionalLong;

/** Gives numeric literals their types, and evaluates the arguments that must be constant. */
public final class LiteralTyping {

  private LiteralTyping() {}

  /** The first of INTEGER, BIGINT and NUMERIC that holds a number. */
  public static Literal number(String text) {
    if (text.matches("-?\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE) {
      long value = Long.parseLong(text);
      return value == (int) value ? integer((int) value) : Literal.bigint(value);
    }
    return new Literal(ValueTextFormat.parse(NumericType.PLAIN, text), NumericType.PLAIN);
  }

  public static Literal numeric(BigDecimal value) {
    return new Literal(new Value.Exact(value), NumericType.PLAIN);
  }

  public static Literal integer(int value) {
    return new Literal(new Value.Whole(value), DataType.INTEGER);
  }

  public static Literal real(double value) {
    return new Literal(new Value.Real(value), DataType.DOUBLE);
  }

  /** The value of an integer or DECIMAL literal. */
  static Optional<BigDecimal> exact(Expr expr) {
    return switch (expr) {
      case Literal(Value.Whole(long n), DataType type) when type.isInteger() ->
          Optional.of(BigDecimal.valueOf(n));
      case Literal(Value.Exact(BigDecimal number), DataType _) -> Optional.of(number);
      case Literal _, Column _, FunctionCall _ -> Optional.empty();
    };
  }

  public static Literal require(Expr expr, String what) {
    if (expr.columns().findAny().isEmpty()) {
      return expr instanceof Literal literal ? literal : ConstantFolder.compute(expr);
    }
    throw new StowageException(SqlState.FEATURE_NOT_SUPPORTED, what + " must be a constant");
  }

  /** A constant integer; empty for NULL. */
  public static OptionalLong whole(BoundExpression term, String what) {
    Literal literal = require(TypeCoercion.assign(term, new Field(what, DataType.BIGINT)), what);
    return literal.value() instanceof Value.Whole(long n)
        ? OptionalLong.of(n)
        : OptionalLong.empty();
  }
}
