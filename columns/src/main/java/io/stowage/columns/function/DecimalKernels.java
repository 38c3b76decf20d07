package io.stowage.columns.function;

import io.stowage.columns.number.FormerNumericMath;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.number.NumericArithmetic;
import io.stowage.columns.number.NumericCasts;
import io.stowage.columns.number.NumericDeviations;
import io.stowage.columns.number.NumericMath;
import io.stowage.columns.number.NumericPowers;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ToDoubleBiFunction;

/** The kernels of the functions whose first argument is a NUMERIC, and of casts to and from it. */
public final class DecimalKernels {
  private DecimalKernels() {}

  /** Empty unless the cast is between a NUMERIC and a number of another type. */
  static Optional<ScalarKernel> cast(DataType from, DataType to) {
    boolean applies =
        (isNumeric(from) || isNumeric(to)) && isNumber(from) && isNumber(to) && !from.equals(to);
    return applies
        ? Optional.of(in -> NumericCasts.cast(in.vector(0), from, to))
        : Optional.empty();
  }

  /** The kernel of a call whose first argument is a NUMERIC, given that of its function. */
  static ScalarKernel of(FunctionCall call, ScalarKernel current) {
    DataType type = call.type();
    return type.precision() > 0 || type.isFloatingPoint() ? former(call, current) : current;
  }

  /**
   * For a ROUND or a CAST of a quotient of NUMERICs to a few places: one kernel for both steps,
   * which takes the quotient's arguments.
   */
  public static Optional<ScalarKernel> ofRoundedQuotient(FunctionCall call) {
    DataType type = call.type();
    long places =
        switch (call.arguments().getLast()) {
          case Literal(Value.Whole(long written), _) -> written;
          case Expr _ when call.function() == ScalarFunction.CAST && type.precision() > 0 ->
              type.scale();
          default -> -1;
        };
    boolean applies =
        call.argument(0) instanceof FunctionCall quotient
            && quotient.function() == ScalarFunction.DIVIDE
            && quotient.type().equals(NumericType.PLAIN)
            && 0 <= places
            && places <= UnscaledRegister.LONG_DIGITS;
    return applies
        ? Optional.of(
            binary(
                (a, b) ->
                    NumericCasts.coerce(
                        NumericArithmetic.roundedQuotient(a, b, (int) places), type)))
        : Optional.empty();
  }

  /** A call of a subpartitioning from before cluster version 6, whose type chose its scale. */
  private static ScalarKernel former(FunctionCall call, ScalarKernel current) {
    DataType type = call.type();
    if (type.isFloatingPoint()) {
      ToDoubleBiFunction<BigDecimal, BigDecimal> function =
          call.function() == ScalarFunction.LOG ? FormerNumericMath::log : FormerNumericMath::power;
      return binary(
          (a, b) ->
              DoubleVector.generate(
                  a.size(), i -> function.applyAsDouble(finite(a, i), finite(b, i))));
    }
    ScalarKernel unrounded =
        switch (call.function()) {
          case DIVIDE, ROUNDED_DIVIDE ->
              binary(
                  (a, b) ->
                      NumericArithmetic.combine(
                          a, b, (x, y) -> FormerNumericMath.divide(x, y, type.scale())));
          case SQRT -> in -> NumericArithmetic.sqrt(trimmed(in));
          case LN -> in -> NumericArithmetic.ln(trimmed(in));
          case LOG ->
              binary(
                  (a, b) ->
                      NumericArithmetic.combine(
                          a, NumericArithmetic.trimScale(b, 0), NumericPowers::log));
          default -> current;
        };
    return in -> NumericCasts.coerce((NumericVector) unrounded.apply(in), type);
  }

  /** The kernel of WIDTH_BUCKET, for NUMERICs or DOUBLEs. */
  static ScalarKernel widthBucket(DataType type) {
    return in ->
        IntegerArithmetic.cast(
            LongVector.generate(
                in.rows(),
                i ->
                    NumericMath.widthBucket(
                        in.vector(0).value(i, type),
                        in.vector(1).value(i, type),
                        in.vector(2).value(i, type),
                        in.longs(3)[i])),
            DataType.INTEGER);
  }

  static Vector exactly(Vector values, DataType from, DataType to) {
    if (values instanceof TextVector texts) {
      return NumericArithmetic.generate(
          texts.size(), row -> ValueTextFormat.parseExactly(to, texts.string(row)));
    }
    NumericVector numbers = (NumericVector) NumericCasts.cast(values, from, NumericType.PLAIN);
    return numbers.hasOneScale() && numbers.scale() <= to.scale()
        ? NumericCasts.coerce(numbers, to)
        : NumericArithmetic.map(numbers, number -> NumericLimits.coerceExactly(number, to));
  }

  static ScalarKernel rounding(RoundingRule rule) {
    return in ->
        in.count() == 1 || in.wholes(1).isConstant()
            ? NumericArithmetic.round(
                numbers(in, 0), in.count() == 1 ? 0 : in.wholes(1).min(), rule)
            : NumericArithmetic.round(numbers(in, 0), in.longs(1), rule);
  }

  static NumericVector trimmed(KernelArguments in) {
    return NumericArithmetic.trimScale(numbers(in, 0), in.count() == 1 ? 0 : (int) in.longs(1)[0]);
  }

  static Vector scales(NumericVector numbers) {
    VectorBuilder out = VectorBuilder.of(DataType.INTEGER, numbers.size());
    for (int row = 0; row < numbers.size(); row++) {
      out.append(
          numbers.isFinite(row) ? new Value.Whole(numbers.decimal(row).scale()) : Value.NULL);
    }
    return out.build();
  }

  static NumericVector variances(KernelArguments in) {
    return NumericDeviations.variances(numbers(in, 0), numbers(in, 1), in.wholes(2), in.wholes(3));
  }

  private static BigDecimal finite(NumericVector numbers, int row) {
    if (!numbers.isFinite(row)) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "this table's subpartitioning cannot take NaN");
    }
    return numbers.decimal(row);
  }

  static ScalarKernel binary(BiFunction<NumericVector, NumericVector, Vector> function) {
    return in -> function.apply(numbers(in, 0), numbers(in, 1));
  }

  static NumericVector numbers(KernelArguments in, int argument) {
    return (NumericVector) in.vector(argument);
  }

  private static boolean isNumeric(DataType type) {
    return type.kind() == DataType.Kind.DECIMAL;
  }

  private static boolean isNumber(DataType type) {
    return isNumeric(type) || type.isInteger() || type.isFloatingPoint();
  }
}
