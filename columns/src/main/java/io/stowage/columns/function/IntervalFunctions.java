package io.stowage.columns.function;

import static io.stowage.columns.function.FunctionDefinition.define;
import static io.stowage.columns.function.IntervalKernels.at;
import static io.stowage.columns.function.IntervalKernels.later;
import static io.stowage.columns.function.IntervalKernels.part;
import static io.stowage.columns.function.IntervalKernels.returning;
import static io.stowage.columns.function.IntervalKernels.timeOfDay;
import static io.stowage.columns.function.RuntimeErrorRisk.ERROR;
import static io.stowage.columns.function.RuntimeErrorRisk.NEGLIGIBLE;
import static io.stowage.columns.function.RuntimeErrorRisk.NONE;
import static io.stowage.columns.function.RuntimeErrorRisk.OVERFLOW;
import static io.stowage.columns.function.TextKernels.returningLong;

import io.stowage.columns.time.IntervalArithmetic;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.Interval;
import java.util.List;

/** Defines the functions that take or return an INTERVAL. */
final class IntervalFunctions {
  private IntervalFunctions() {}

  static List<FunctionDefinition> all() {
    return List.of(
        define(ScalarFunction.AGE, OVERFLOW)
            .kernel(
                _ -> returning((in, i) -> IntervalArithmetic.age(in.longs(0)[i], in.longs(1)[i]))),
        define(ScalarFunction.ADD_INTERVAL, OVERFLOW)
            .kernel(_ -> returningLong((in, i) -> later(in.longs(0)[i], at(in, 1, i)))),
        define(ScalarFunction.ADD_TO_TIME, NONE)
            .kernel(_ -> returningLong((in, i) -> timeOfDay(in.longs(0)[i], at(in, 1, i)))),
        define(ScalarFunction.MAKE_INTERVAL, OVERFLOW)
            .kernel(
                _ ->
                    returning(
                        (in, i) ->
                            Interval.checked(in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]))),
        define(ScalarFunction.INTERVAL_OF_DIFFERENCE, NEGLIGIBLE)
            .kernel(_ -> returning((in, i) -> Interval.ofDifference(in.longs(0)[i]))),
        define(ScalarFunction.INTERVAL_KEY, NONE)
            .kernel(_ -> returning((in, i) -> at(in, 0, i).key())),
        define(ScalarFunction.INTERVAL_MONTHS, NONE).kernel(_ -> part(Interval::months)),
        define(ScalarFunction.INTERVAL_DAYS, NONE).kernel(_ -> part(Interval::days)),
        define(ScalarFunction.INTERVAL_MICROS, NONE).kernel(_ -> part(Interval::micros)),
        define(ScalarFunction.INTERVAL_EPOCH, OVERFLOW)
            .kernel(_ -> part(IntervalArithmetic::epoch)),
        define(ScalarFunction.INTERVAL_ADD, OVERFLOW)
            .kernel(_ -> returning((in, i) -> IntervalArithmetic.add(at(in, 0, i), at(in, 1, i)))),
        define(ScalarFunction.INTERVAL_MULTIPLY, OVERFLOW)
            .kernel(
                call ->
                    call.argument(1).type().isInteger()
                        ? returning(
                            (in, i) ->
                                IntervalArithmetic.multiplyExactly(at(in, 0, i), in.longs(1)[i]))
                        : returning(
                            (in, i) ->
                                IntervalArithmetic.multiply(at(in, 0, i), in.doubles(1)[i]))),
        define(
                ScalarFunction.INTERVAL_DIVIDE,
                call -> CallRisks.endsPositive(call) ? OVERFLOW : ERROR)
            .kernel(
                _ ->
                    returning(
                        (in, i) -> IntervalArithmetic.divide(at(in, 0, i), in.doubles(1)[i]))),
        define(ScalarFunction.JUSTIFY_HOURS, OVERFLOW)
            .kernel(_ -> returning((in, i) -> IntervalArithmetic.justifyHours(at(in, 0, i)))),
        define(ScalarFunction.JUSTIFY_DAYS, OVERFLOW)
            .kernel(_ -> returning((in, i) -> IntervalArithmetic.justifyDays(at(in, 0, i)))));
  }
}
