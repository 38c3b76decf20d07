package io.stowage.columns.function;

import static io.stowage.columns.function.DecimalKernels.binary;
import static io.stowage.columns.function.DecimalKernels.numbers;
import static io.stowage.columns.function.DecimalKernels.rounding;
import static io.stowage.columns.function.DecimalKernels.scales;
import static io.stowage.columns.function.DecimalKernels.variances;
import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.NumericKernels.arithmetic;
import static io.stowage.columns.function.NumericKernels.real;
import static io.stowage.columns.function.NumericKernels.unary;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;
import static io.stowage.model.type.DataType.DOUBLE;

import io.stowage.columns.number.CheckedDoubleMath;
import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.number.NumericArithmetic;
import io.stowage.columns.number.NumericDeviations;
import io.stowage.columns.number.NumericPowers;
import io.stowage.columns.number.RoundingRule;
import io.stowage.model.expr.ScalarFunction;
import java.util.List;

/** Defines arithmetic, rounding, powers, trigonometry and operations on bits. */
final class MathFunctions {
  private MathFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.ADD, CallRisks::ofArithmetic)
            .kernel(call -> arithmetic(call, IntegerArithmetic::add, DoubleArithmetic::add))
            .ofNumerics(binary(NumericArithmetic::add)),
        define(ScalarFunction.SUBTRACT, CallRisks::ofArithmetic)
            .kernel(
                call -> arithmetic(call, IntegerArithmetic::subtract, DoubleArithmetic::subtract))
            .ofNumerics(binary(NumericArithmetic::subtract)),
        define(ScalarFunction.MULTIPLY, CallRisks::ofArithmetic)
            .kernel(
                call -> arithmetic(call, IntegerArithmetic::multiply, DoubleArithmetic::multiply))
            .ofNumerics(binary(NumericArithmetic::multiply)),
        define(ScalarFunction.DIVIDE, CallRisks::ofDivision)
            .kernel(call -> arithmetic(call, IntegerArithmetic::divide, DoubleArithmetic::divide))
            .ofNumerics(binary(NumericArithmetic::divide)),
        define(ScalarFunction.MODULO, CallRisks::ofDivision)
            .kernel(call -> arithmetic(call, IntegerArithmetic::modulo, DoubleArithmetic::modulo))
            .ofNumerics(binary(NumericArithmetic::modulo)),
        define(ScalarFunction.ROUNDED_MULTIPLY, OVERFLOW)
            .ofNumerics(binary(NumericArithmetic::multiply)),
        define(ScalarFunction.ROUNDED_DIVIDE, CallRisks::ofDivision)
            .ofNumerics(binary(NumericArithmetic::divide)),
        define(ScalarFunction.DIV, CallRisks::ofDivision)
            .ofNumerics(binary(NumericArithmetic::wholeQuotient)),
        define(ScalarFunction.NEGATE, OVERFLOW)
            .kernel(call -> unary(call, IntegerArithmetic::negate, x -> -x))
            .ofNumerics(in -> NumericArithmetic.negate(numbers(in, 0))),
        define(ScalarFunction.ABS, OVERFLOW)
            .kernel(call -> unary(call, IntegerArithmetic::abs, Math::abs))
            .ofNumerics(in -> NumericArithmetic.abs(numbers(in, 0))),
        define(ScalarFunction.SIGN, NEGLIGIBLE)
            .kernel(_ -> real(x -> (x > 0 ? 1 : 0) - (x < 0 ? 1 : 0)))
            .ofNumerics(in -> NumericArithmetic.sign(numbers(in, 0))),
        define(ScalarFunction.CEIL, OVERFLOW)
            .kernel(call -> NumericKernels.rounding(call, RoundingRule.CEILING, Math::ceil))
            .ofNumerics(rounding(RoundingRule.CEILING)),
        define(ScalarFunction.FLOOR, OVERFLOW)
            .kernel(call -> NumericKernels.rounding(call, RoundingRule.FLOOR, Math::floor))
            .ofNumerics(rounding(RoundingRule.FLOOR)),
        define(ScalarFunction.ROUND, OVERFLOW)
            .kernel(call -> NumericKernels.rounding(call, RoundingRule.HALF_AWAY, Math::rint))
            .ofNumerics(rounding(RoundingRule.HALF_AWAY)),
        define(ScalarFunction.TRUNC, OVERFLOW)
            .kernel(
                call ->
                    NumericKernels.rounding(
                        call, RoundingRule.TOWARD_ZERO, x -> x < 0 ? Math.ceil(x) : Math.floor(x)))
            .ofNumerics(rounding(RoundingRule.TOWARD_ZERO)),
        define(ScalarFunction.SCALE, NEGLIGIBLE).ofNumerics(in -> scales(numbers(in, 0))),
        define(ScalarFunction.TRIM_SCALE, NONE).ofNumerics(DecimalKernels::trimmed),
        define(ScalarFunction.WIDTH_BUCKET, ERROR)
            .kernel(call -> DecimalKernels.widthBucket(call.argument(0).type())),
        define(ScalarFunction.LOG, ERROR)
            .ofNumerics(binary((a, b) -> NumericArithmetic.combine(a, b, NumericPowers::log))),
        define(ScalarFunction.POWER, ERROR)
            .kernel(_ -> NumericKernels.reals(CheckedDoubleMath::power))
            .ofNumerics(binary(NumericArithmetic::power)),
        define(ScalarFunction.SQRT, ERROR)
            .kernel(_ -> real(CheckedDoubleMath::sqrt))
            .ofNumerics(in -> NumericArithmetic.sqrt(numbers(in, 0))),
        define(ScalarFunction.CBRT, NEGLIGIBLE)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(StrictMath::cbrt)),
        define(ScalarFunction.EXP, ERROR)
            .kernel(_ -> real(CheckedDoubleMath::exp))
            .ofNumerics(in -> NumericArithmetic.map(numbers(in, 0), NumericPowers::exp)),
        define(ScalarFunction.LN, ERROR)
            .kernel(_ -> real(CheckedDoubleMath::ln))
            .ofNumerics(in -> NumericArithmetic.ln(numbers(in, 0))),
        define(ScalarFunction.LOG10, ERROR).kernel(_ -> real(CheckedDoubleMath::log10)),
        define(ScalarFunction.SIN, OVERFLOW)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(x -> StrictMath.sin(CheckedDoubleMath.angle(x)))),
        define(ScalarFunction.COS, OVERFLOW)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(x -> StrictMath.cos(CheckedDoubleMath.angle(x)))),
        define(ScalarFunction.TAN, OVERFLOW)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(x -> StrictMath.tan(CheckedDoubleMath.angle(x)))),
        define(ScalarFunction.ASIN, ERROR)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(x -> StrictMath.asin(CheckedDoubleMath.ratio(x)))),
        define(ScalarFunction.ACOS, ERROR)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(x -> StrictMath.acos(CheckedDoubleMath.ratio(x)))),
        define(ScalarFunction.ATAN, NEGLIGIBLE)
            .inSql(Signature.taking(DOUBLE).returning(DOUBLE))
            .kernel(_ -> real(StrictMath::atan)),
        define(ScalarFunction.ATAN2, NEGLIGIBLE)
            .inSql(Signature.taking(DOUBLE, DOUBLE).returning(DOUBLE))
            .kernel(_ -> NumericKernels.reals(StrictMath::atan2)),
        define(ScalarFunction.VARIANCE, OVERFLOW).ofNumerics(DecimalKernels::variances),
        define(ScalarFunction.STDDEV, OVERFLOW)
            .ofNumerics(in -> NumericDeviations.deviations(variances(in))),
        define(ScalarFunction.BIT_AND, NONE).kernel(_ -> NumericKernels.wholes((a, b) -> a & b)),
        define(ScalarFunction.BIT_OR, NONE).kernel(_ -> NumericKernels.wholes((a, b) -> a | b)),
        define(ScalarFunction.BIT_XOR, NONE).kernel(_ -> NumericKernels.wholes((a, b) -> a ^ b)),
        define(ScalarFunction.SHIFT_LEFT, NEGLIGIBLE)
            .kernel(call -> NumericKernels.shift(call.type(), (a, bits) -> a << bits)),
        define(ScalarFunction.SHIFT_RIGHT, NEGLIGIBLE)
            .kernel(call -> NumericKernels.shift(call.type(), (a, bits) -> a >> bits)));
  }
}
