package io.stowage.columns.function;

import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.time.IntervalArithmetic;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** The kernels that take or return an INTERVAL. */
final class IntervalKernels {
  private IntervalKernels() {}

  private interface RowToInterval {
    Interval apply(KernelArguments in, int row);
  }

  static ScalarKernel of(FunctionCall call) {
    return switch (call.function()) {
      case MAKE_INTERVAL ->
          returning((in, i) -> Interval.checked(in.longs(0)[i], in.longs(1)[i], in.longs(2)[i]));
      case INTERVAL_OF_DIFFERENCE -> returning((in, i) -> Interval.ofDifference(in.longs(0)[i]));
      case INTERVAL_KEY -> returning((in, i) -> at(in, 0, i).key());
      case INTERVAL_MONTHS -> part(Interval::months);
      case INTERVAL_DAYS -> part(Interval::days);
      case INTERVAL_MICROS -> part(Interval::micros);
      case INTERVAL_EPOCH -> part(IntervalArithmetic::epoch);
      case INTERVAL_ADD -> returning((in, i) -> IntervalArithmetic.add(at(in, 0, i), at(in, 1, i)));
      case INTERVAL_MULTIPLY ->
          call.argument(1).type().isInteger()
              ? returning(
                  (in, i) -> IntervalArithmetic.multiplyExactly(at(in, 0, i), in.longs(1)[i]))
              : returning((in, i) -> IntervalArithmetic.multiply(at(in, 0, i), in.doubles(1)[i]));
      case INTERVAL_DIVIDE ->
          returning((in, i) -> IntervalArithmetic.divide(at(in, 0, i), in.doubles(1)[i]));
      case JUSTIFY_HOURS -> returning((in, i) -> IntervalArithmetic.justifyHours(at(in, 0, i)));
      case JUSTIFY_DAYS -> returning((in, i) -> IntervalArithmetic.justifyDays(at(in, 0, i)));
      case AGE -> returning((in, i) -> IntervalArithmetic.age(in.longs(0)[i], in.longs(1)[i]));
      case ADD_INTERVAL ->
          TextKernels.returningLong((in, i) -> later(in.longs(0)[i], at(in, 1, i)));
      case ADD_TO_TIME ->
          TextKernels.returningLong((in, i) -> timeOfDay(in.longs(0)[i], at(in, 1, i)));
      default -> throw new IllegalArgumentException(call.function() + " is not of intervals");
    };
  }

  /** The casts between TIME and INTERVAL. */
  static Optional<ScalarKernel> cast(DataType from, DataType to) {
    if (from.equals(DataType.TIME) && to.equals(DataType.INTERVAL)) {
      return Optional.of(returning((in, i) -> new Interval(0, 0, in.longs(0)[i])));
    }
    return from.equals(DataType.INTERVAL) && to.equals(DataType.TIME)
        ? Optional.of(part(interval -> timeOfDay(0, interval)))
        : Optional.empty();
  }

  private static long later(long timestamp, Interval by) {
    return DateTimeArithmetic.addMicros(
        by.months() == 0 ? timestamp : DateTimeArithmetic.addMonths(timestamp, by.months()),
        by.dayAndTimeMicros());
  }

  private static long timeOfDay(long time, Interval later) {
    return Math.floorMod(time + later.micros() % Interval.MICROS_PER_DAY, Interval.MICROS_PER_DAY);
  }

  private static Interval at(KernelArguments in, int argument, int row) {
    TextVector intervals = in.texts(argument);
    return Interval.read(intervals.bytes(), intervals.start(row), intervals.end(row));
  }

  private static ScalarKernel part(ToLongFunction<Interval> part) {
    return checked(in -> LongVector.generate(in.rows(), row -> part.applyAsLong(at(in, 0, row))));
  }

  private static ScalarKernel returning(RowToInterval function) {
    return checked(
        in -> {
          var out = new TextVectorBuilder(in.rows(), (long) Interval.KEY_BYTES * in.rows());
          byte[] bytes = new byte[Interval.MOST_BYTES];
          for (int row = 0; row < in.rows(); row++) {
            out.append(bytes, 0, function.apply(in, row).writeTo(bytes));
          }
          return out.build();
        });
  }

  private static ScalarKernel checked(ScalarKernel kernel) {
    return in -> {
      try {
        return kernel.apply(in);
      } catch (ArithmeticException _) {
        throw Interval.outOfRange();
      }
    };
  }
}
