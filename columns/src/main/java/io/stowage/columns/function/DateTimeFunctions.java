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
import io.stowage.columns.time.DateTimeVectors;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.BiFunction;

/** Defines the functions of dates, times and zones. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.ADD_DAYS, OVERFLOW)
            .kernel(_ -> in -> DateTimeVectors.addDays(in.wholes(0), in.wholes(1))),
        define(ScalarFunction.ADD_MONTHS, OVERFLOW)
            .kernel(_ -> in -> DateTimeVectors.addMonths(in.wholes(0), in.wholes(1))),
        define(ScalarFunction.ADD_MICROS, OVERFLOW)
            .kernel(_ -> in -> DateTimeVectors.addMicros(in.wholes(0), in.wholes(1))),
        define(ScalarFunction.DIFFERENCE, OVERFLOW)
            .kernel(
                call -> arithmetic(call, IntegerArithmetic::subtract, DoubleArithmetic::subtract)),
        define(ScalarFunction.EXTRACT, NEGLIGIBLE)
            .kernel(
                call ->
                    byField(
                        call.type(),
                        call.argument(1).type().equals(DataType.DATE)
                            ? DateTimeVectors::fieldOfDates
                            : DateTimeVectors::fieldOfTimestamps)),
        define(ScalarFunction.DATE_TRUNC, NONE)
            .kernel(call -> byField(call.type(), DateTimeVectors::truncate)),
        define(ScalarFunction.MAKE_DATE, ERROR)
            .inSql(Signature.taking(BIGINT, BIGINT, BIGINT).returning(DATE))
            .kernel(
                _ ->
                    returningLong(
                        (in, i) ->
                            DateTimeArithmetic.makeDate(
                                in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]))),
        define(ScalarFunction.TO_CHAR, NEGLIGIBLE).kernel(_ -> PatternMatchKernels.toChar()),
        define(ScalarFunction.PARSE_TIMESTAMP, RuntimeErrorRisk.ERROR)
            .kernel(_ -> PatternMatchKernels.parseTimestamp()),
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
  private static ScalarKernel byField(
      DataType type, BiFunction<String, LongVector, LongVector> function) {
    return in -> {
      LongVector fields = function.apply(in.texts(0).string(0), in.wholes(1));
      return type.kind() == DataType.Kind.DECIMAL ? NumericVector.of(fields, type.scale()) : fields;
    };
  }
}
