package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.OptionalLong;

/** Gives numeric literals their types, and evaluates the arguments that must be constant. */
public final class LiteralTyping {
  private static final int DIGITS_OF_DOUBLE = 17;

  private LiteralTyping() {}

  /**
   * The narrowest of INTEGER, BIGINT and DECIMAL that holds a number. Beyond those it is a DOUBLE,
   * if that has enough digits.
   */
  public static Literal number(String text) {
    if (text.matches("-?\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE) {
      long value = Long.parseLong(text);
      return value == (int) value ? integer((int) value) : Literal.bigint(value);
    }
    DataType type = decimalType(text).orElse(DataType.DOUBLE);
    Value value = ValueTextFormat.parse(type, text);
    if (value instanceof Value.Real(double real)
        && real != 0
        && new BigDecimal(text).stripTrailingZeros().precision() > DIGITS_OF_DOUBLE) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "this number has more than the %d digits of a DECIMAL; shorten it, or quote it and cast it to DOUBLE"
              .formatted(DataType.MAX_PRECISION));
    }
    return new Literal(value, type);
  }

  /** A {@link #number} as an operand. */
  public static BoundExpression term(String text) {
    Literal number = number(text);
    return BoundExpression.of(number)
        .with(
            number.type().isFloatingPoint()
                ? TypeDetail.Simple.WIDE_LITERAL
                : TypeDetail.Simple.NONE);
  }

  /** The narrowest DECIMAL that holds a number exactly, if one does. */
  static Optional<DataType> decimalType(String text) {
    if (!text.strip().matches("[+-]?(\\d{1,99}\\.?\\d{0,99}|\\.\\d{1,99})([eE][+-]?\\d{1,3})?")) {
      return Optional.empty();
    }
    BigDecimal number = new BigDecimal(text.strip());
    return narrowest(number).or(() -> narrowest(number.stripTrailingZeros()));
  }

  /**
   * The number without its last places, if it has too many for a DECIMAL. One digit is left spare.
   */
  static String cutToDecimal(String text) {
    if (decimalType(text).isPresent()
        || !text.strip().matches("[+-]?\\d{1,37}(\\.\\d{1,1100})?([eE]-\\d{1,3})?")) {
      return text;
    }
    BigDecimal number = new BigDecimal(text.strip());
    int whole = Math.max(number.precision() - number.scale(), 0);
    return number.setScale(DataType.MAX_PRECISION - 1 - whole, RoundingMode.DOWN).toPlainString();
  }

  /**
   * A driver sends the float 1.19 as its exact value, 1.189999999999999946709..., which no DECIMAL
   * holds. That keeps 20 digits, or one place more than the number beside it has, of which the last
   * is not 0 or 5, so that it compares with shorter numbers, and rounds to them, as the whole value
   * does. Any other text stays as it is.
   */
  static String cutFloat(String text, int placesBeside) {
    if (decimalType(text).isPresent() || cutToDecimal(text).equals(text)) {
      return text;
    }
    BigDecimal exact = new BigDecimal(text.strip());
    if (exact.compareTo(new BigDecimal(exact.doubleValue())) != 0) {
      return text;
    }
    int digits = Math.max(20, exact.precision() - exact.scale() + placesBeside + 1);
    BigDecimal cut = exact.round(new MathContext(digits, RoundingMode.DOWN));
    boolean isRound = cut.unscaledValue().mod(BigInteger.valueOf(5)).signum() == 0;
    return (isRound ? exact.round(new MathContext(digits, RoundingMode.UP)) : cut).toPlainString();
  }

  private static Optional<DataType> narrowest(BigDecimal number) {
    int scale = Math.max(number.scale(), 0);
    int precision = Math.max(number.precision() - number.scale(), 0) + scale;
    return precision > DataType.MAX_PRECISION
        ? Optional.empty()
        : Optional.of(DataType.decimal(Math.max(precision, 1), scale));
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
