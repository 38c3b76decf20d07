package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.NumericKernels.arithmetic;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;
import static io.stowage.columns.function.TextKernels.returningLong;
import static io.stowage.model.type.DataType.BIGINT;
import static io.stowage.model.type.DataType.DATE;

import io.stowage.columns.number.DoubleArithmetic;
import io.stowage.columns.number.IntegerArithmetic;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.time.DateTimeFields;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Defines the functions of dates, times and zones. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.ADD_DAYS, OVERFLOW)
            .kernel(_ -> NumericKernels.wholes(DateTimeArithmetic::addDays)),
        define(ScalarFunction.ADD_MONTHS, OVERFLOW)
            .kernel(_ -> NumericKernels.wholes(DateTimeArithmetic::addMonths)),
        define(ScalarFunction.ADD_MICROS, OVERFLOW)
            .kernel(_ -> NumericKernels.wholes(DateTimeArithmetic::addMicros)),
        define(ScalarFunction.DIFFERENCE, OVERFLOW)
            .kernel(
                call -> arithmetic(call, IntegerArithmetic::subtract, DoubleArithmetic::subtract)),
        define(ScalarFunction.EXTRACT, NEGLIGIBLE)
            .kernel(
                call ->
                    byField(
                        call.type(),
                        call.argument(1).type().equals(DataType.DATE)
                            ? DateTimeFields::ofDate
                            : DateTimeFields::ofTimestamp)),
        define(ScalarFunction.DATE_TRUNC, NONE)
            .kernel(call -> byField(call.type(), DateTimeFields::truncation)),
        define(ScalarFunction.MAKE_DATE, ERROR)
            .inSql(Signature.taking(BIGINT, BIGINT, BIGINT).returning(DATE))
            .kernel(
                _ ->
                    returningLong(
                        (in, i) ->
                            DateTimeArithmetic.makeDate(
                                in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]))),
        define(ScalarFunction.TO_CHAR, NEGLIGIBLE).kernel(_ -> PatternMatchKernels.toChar()),
        define(ScalarFunction.TO_LOCAL_TIME, CallRisks::ofZone)
            .kernel(_ -> new TimeZoneKernels().toLocalTime()),
        define(ScalarFunction.FROM_LOCAL_TIME, CallRisks::ofZone)
            .kernel(_ -> new TimeZoneKernels().fromLocalTime()),
        define(ScalarFunction.CAST_IN_ZONE, call -> CallRisks.ofCast(call).or(NEGLIGIBLE))
            .kernel(call -> new TimeZoneKernels().cast(call.type())),
        define(ScalarFunction.ADD_IN_ZONE, CallRisks::ofZone)
            .kernel(_ -> new TimeZoneKernels().addMonthsAndDays()));
  }

  /** A kernel whose arguments are a literal field name and then a DATE or TIMESTAMP. */
  private static ScalarKernel byField(DataType type, Function<String, LongUnaryOperator> lookUp) {
    return in -> {
      LongUnaryOperator field = lookUp.apply(in.texts(0).string(0));
      long[] moments = in.longs(1);
      LongVector fields = LongVector.generate(in.rows(), i -> field.applyAsLong(moments[i]));
      return type.kind() == DataType.Kind.DECIMAL ? NumericVector.of(fields, type.scale()) : fields;
    };
  }
}
