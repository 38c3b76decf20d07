package io.stowage.columns.function;

import io.stowage.columns.number.CodeArithmetic;
import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.type.DataType;
import java.util.function.BiFunction;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Builds kernels from operations on integers and DOUBLEs. */
final class NumericKernels {
  private NumericKernels() {}

  /** An operation on two columns of integers. */
  interface IntegerOperation {
    Vector apply(LongVector a, LongVector b, DataType type);
  }

  /** An operation on two columns of DOUBLEs. */
  interface RealOperation {
    Vector apply(double[] a, double[] b, int size, VectorArena arena);
  }

  static ScalarKernel arithmetic(FunctionCall call, IntegerOperation exact, RealOperation real) {
    return isReal(call)
        ? in ->
            real.apply(
                in.doubles(0),
                in.doubles(1),
                in.rows(),
                in.vector(0).arena().or(in.vector(1).arena()))
        : in -> exact.apply(in.wholes(0), in.wholes(1), call.type());
  }

  static ScalarKernel unary(
      FunctionCall call, BiFunction<Vector, DataType, Vector> exact, DoubleUnaryOperator real) {
    return isReal(call) ? real(real) : in -> exact.apply(in.vector(0), call.type());
  }

  /** Rounds DOUBLEs to a whole number, or to the places of a second argument. */
  static ScalarKernel rounding(
      FunctionCall call, RoundingRule rounding, DoubleUnaryOperator toWhole) {
    if (call.arguments().size() == 1) {
      return rounding == RoundingRule.FLOOR || rounding == RoundingRule.CEILING
          ? in ->
              DoubleArithmetic.toWhole(
                  (DoubleVector) in.vector(0), rounding == RoundingRule.CEILING)
          : real(toWhole);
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
    return in -> CodeArithmetic.map(in.wholes(0), function);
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
      VectorArena arena = in.vector(0).arena();
      double[] results = arena.doubles(in.rows());
      for (int i = 0, size = in.rows(); i < size; i++) {
        results[i] = function.applyAsDouble(a[i]);
      }
      return new DoubleVector(results, null, in.rows(), arena);
    };
  }

  static ScalarKernel reals(DoubleBinaryOperator function) {
    return in -> {
      double[] a = in.doubles(0);
      double[] b = in.doubles(1);
      return DoubleVector.generate(in.rows(), i -> function.applyAsDouble(a[i], b[i]));
    };
  }

  private static boolean isReal(FunctionCall call) {
    return call.type().isFloatingPoint();
  }
}
