package io.stowage.columns.function;

import io.stowage.columns.number.DecimalArithmetic;
import io.stowage.columns.number.DecimalVariance;
import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.function.ToDoubleBiFunction;

/** Builds kernels from operations on numbers. */
final class NumericKernels {
  private NumericKernels() {}

  /** An operation on two columns of integers or DECIMALs. */
  interface ExactOperation {
    Vector apply(DecimalArithmetic a, DecimalArithmetic b, DataType type);
  }

  /** An operation on two columns of DOUBLEs. */
  interface RealOperation {
    Vector apply(double[] a, double[] b, int size);
  }

  static ScalarKernel arithmetic(FunctionCall call, ExactOperation exact, RealOperation real) {
    return isReal(call)
        ? in -> real.apply(in.doubles(0), in.doubles(1), in.rows())
        : in -> exact.apply(exacts(call, in, 0), exacts(call, in, 1), call.type());
  }

  static ScalarKernel unary(
      FunctionCall call,
      BiFunction<DecimalArithmetic, DataType, Vector> exact,
      DoubleUnaryOperator real) {
    return isReal(call) ? real(real) : in -> exact.apply(exacts(call, in, 0), call.type());
  }

  /** Rounds to a whole number, or to the places of a second argument. */
  static ScalarKernel rounding(
      FunctionCall call, RoundingRule rounding, DoubleUnaryOperator toWhole) {
    if (call.arguments().size() == 1) {
      return unary(call, (values, type) -> values.round(0, rounding, type), toWhole);
    }
    if (!isReal(call)) {
      return in -> exacts(call, in, 0).round(in.longs(1), rounding, call.type());
    }
    return in ->
        DoubleVector.generate(
            in.rows(), i -> DoubleArithmetic.round(in.doubles(0)[i], in.longs(1)[i], rounding));
  }

  /**
   * Shifts as C does: the count wraps at the width of a machine integer, and bits that are shifted
   * out are lost.
   */
  static ScalarKernel shift(DataType type, LongBinaryOperator shift) {
    int countMask = type.equals(DataType.BIGINT) ? Long.SIZE - 1 : Integer.SIZE - 1;
    int unused = Long.SIZE - Byte.SIZE * type.width();
    return wholes(
        (value, count) -> shift.applyAsLong(value, count & countMask) << unused >> unused);
  }

  static ScalarKernel whole(LongUnaryOperator function) {
    return in -> {
      long[] a = in.longs(0);
      return LongVector.generate(in.rows(), i -> function.applyAsLong(a[i]));
    };
  }

  static ScalarKernel wholes(LongBinaryOperator function) {
    return in -> {
      long[] a = in.longs(0);
      long[] b = in.longs(1);
      return LongVector.generate(in.rows(), i -> function.applyAsLong(a[i], b[i]));
    };
  }

  static ScalarKernel real(DoubleUnaryOperator function) {
    return in -> {
      double[] a = in.doubles(0);
      return DoubleVector.generate(in.rows(), i -> function.applyAsDouble(a[i]));
    };
  }

  static ScalarKernel reals(DoubleBinaryOperator function) {
    return in -> {
      double[] a = in.doubles(0);
      double[] b = in.doubles(1);
      return DoubleVector.generate(in.rows(), i -> function.applyAsDouble(a[i], b[i]));
    };
  }

  /** A function of the first and the last argument, which are DECIMALs. */
  static ScalarKernel ofDecimals(
      FunctionCall call, ToDoubleBiFunction<BigDecimal, BigDecimal> function) {
    return in -> {
      DecimalArithmetic first = exacts(call, in, 0);
      DecimalArithmetic last = exacts(call, in, call.arguments().size() - 1);
      return DoubleVector.generate(in.rows(), i -> function.applyAsDouble(first.at(i), last.at(i)));
    };
  }

  /** As {@link #ofDecimals}, with a DECIMAL for a result. */
  static ScalarKernel exactlyOfDecimals(FunctionCall call, BinaryOperator<BigDecimal> function) {
    return in -> {
      DecimalArithmetic first = exacts(call, in, 0);
      DecimalArithmetic last = exacts(call, in, call.arguments().size() - 1);
      return DecimalArithmetic.generate(
          in.rows(), call.type(), i -> function.apply(first.at(i), last.at(i)));
    };
  }

  /** The variance that one row of VARIANCE_TEXT's arguments stands for. */
  static BigDecimal variance(KernelArguments in, int row) {
    return DecimalVariance.of(
        new BigDecimal(new BigInteger(in.string(0, row)), 2 * (int) in.longs(3)[row]),
        BigDecimal.valueOf(in.longs(1)[row]).multiply(BigDecimal.valueOf(in.longs(2)[row])),
        (int) in.longs(4)[row]);
  }

  private static boolean isReal(FunctionCall call) {
    return call.type().isFloatingPoint();
  }

  private static DecimalArithmetic exacts(FunctionCall call, KernelArguments in, int argument) {
    return new DecimalArithmetic(in.vector(argument), call.argument(argument).type().scale());
  }
}
