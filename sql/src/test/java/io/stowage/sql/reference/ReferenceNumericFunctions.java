package io.stowage.sql.reference;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Functions of numbers: exact ones through BigDecimal, whatever their type. */
final class ReferenceNumericFunctions {
  private ReferenceNumericFunctions() {}

  static Value apply(FunctionCall call, List<Value> values) {
    ScalarFunction function = call.function();
    if (call.type().equals(NumericType.PLAIN)
        || function == ScalarFunction.SCALE
        || function == ScalarFunction.WIDTH_BUCKET) {
      // The kernels of NUMERIC are compared with PostgreSQL instead.
      return RowExpressionInterpreter.byKernel(call, values);
    }
    boolean divides = function == ScalarFunction.DIVIDE || function == ScalarFunction.MODULO;

    if (divides && real(values.getLast()) == 0) {
      throw new StowageException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    int places = values.size() > 1 ? (int) real(values.getLast()) : 0;
    if (values.getFirst() instanceof Value.Real || call.type().equals(DataType.DOUBLE)) {
      return new Value.Real(
          ofReals(function, real(values.getFirst()), real(values.getLast()), places));
    }
    return fit(
        ofExacts(call, exact(values.getFirst()), exact(values.getLast()), places), call.type());
  }

  static long whole(Value value) {
    return ((Value.Whole) value).value();
  }

  static double real(Value value) {
    return value instanceof Value.Real(double real) ? real : exact(value).doubleValue();
  }

  static BigDecimal exact(Value value) {
    return switch (value) {
      case Value.Whole(long whole) -> BigDecimal.valueOf(whole);
      case Value.Exact(BigDecimal exact) -> exact;
      case Value.Real(double real) when Double.isFinite(real) -> BigDecimal.valueOf(real);
      case Value.Real _, Value.Text _, Value.Binary _, Value.Null _ -> throw outOfRange(value);
    };
  }

  static Value fit(BigDecimal number, DataType type) {
    if (type.equals(NumericType.PLAIN)) {
      return new Value.Exact(number);
    }
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    boolean fits =
        type.isInteger()
            ? rounded.unscaledValue().bitLength() < type.width() * Byte.SIZE
            : rounded.precision() <= type.precision();
    if (!fits) {
      throw outOfRange(number);
    }
    return type.isInteger() ? new Value.Whole(rounded.longValue()) : new Value.Exact(rounded);
  }

  private static BigDecimal ofExacts(FunctionCall call, BigDecimal a, BigDecimal b, int places) {
    DataType type = call.type();
    return switch (call.function()) {
      case ADD -> a.add(b);
      case SUBTRACT -> a.subtract(b);
      case MULTIPLY -> a.multiply(b);
      case DIVIDE ->
          a.divide(b, type.scale(), type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP);
      case MODULO -> a.remainder(b);
      case NEGATE -> a.negate();
      case ABS -> a.abs();
      case SIGN -> BigDecimal.valueOf(a.signum());
      case CEIL -> a.setScale(0, RoundingMode.CEILING);
      case FLOOR -> a.setScale(0, RoundingMode.FLOOR);
      case ROUND -> a.setScale(places, RoundingMode.HALF_UP);
      case TRUNC -> a.setScale(places, RoundingMode.DOWN);
      case BIT_AND -> BigDecimal.valueOf(a.longValue() & b.longValue());
      case BIT_OR -> BigDecimal.valueOf(a.longValue() | b.longValue());
      case BIT_XOR -> BigDecimal.valueOf(a.longValue() ^ b.longValue());
      case SHIFT_LEFT -> BigDecimal.valueOf(a.longValue() << places);
      case SHIFT_RIGHT -> BigDecimal.valueOf(a.longValue() >> places);
      default -> throw new AssertionError(call + " takes no exact numbers");
    };
  }

  private static double ofReals(ScalarFunction function, double a, double b, int places) {
    double shift = Math.pow(10, places);
    return switch (function) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case MODULO -> a % b;
      case NEGATE -> -a;
      case ABS -> Math.abs(a);
      case SIGN -> Math.signum(a);
      case CEIL -> Math.ceil(a);
      case FLOOR -> Math.floor(a);
      case ROUND -> Math.rint(a * shift) / shift;
      case TRUNC -> Math.copySign(Math.floor(Math.abs(a) * shift) / shift, a);
      case POWER -> Math.pow(a, b);
      case SQRT -> Math.sqrt(requiring(a, a < 0, SqlState.INVALID_ARGUMENT_FOR_POWER));
      case CBRT -> Math.cbrt(a);
      case EXP -> Math.exp(a);
      case LN -> Math.log(requiring(a, a <= 0, SqlState.INVALID_ARGUMENT_FOR_LOGARITHM));
      case LOG10 -> Math.log10(requiring(a, a <= 0, SqlState.INVALID_ARGUMENT_FOR_LOGARITHM));

      case SIN -> Math.sin(a);
      case COS -> Math.cos(a);
      case TAN -> Math.tan(a);
      case ASIN -> Math.asin(a);
      case ACOS -> Math.acos(a);
      case ATAN -> Math.atan(a);
      case ATAN2 -> Math.atan2(a, b);
      default -> throw new AssertionError(function + " takes no DOUBLEs");
    };
  }

  private static double requiring(double argument, boolean invalid, SqlState state) {
    if (invalid) {
      throw new StowageException(state, "invalid argument " + argument);
    }
    return argument;
  }

  private static StowageException outOfRange(Object number) {
    return new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, number + " is out of range");
  }
}
