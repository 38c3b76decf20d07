package io.stowage.columns.function;

import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Builds the kernels that take or return an INTERVAL. */
final class IntervalKernels {
  private IntervalKernels() {}

  interface RowToInterval {
    Interval apply(KernelArguments in, int row);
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

  static long later(long timestamp, Interval by) {
    return DateTimeArithmetic.addMicros(
        by.months() == 0 ? timestamp : DateTimeArithmetic.addMonths(timestamp, by.months()),
        by.dayAndTimeMicros());
  }

  static long timeOfDay(long time, Interval later) {
    return Math.floorMod(time + later.micros() % Interval.MICROS_PER_DAY, Interval.MICROS_PER_DAY);
  }

  static Interval at(KernelArguments in, int argument, int row) {
    TextVector intervals = in.texts(argument);
    return Interval.read(intervals.bytes(), intervals.start(row), intervals.end(row));
  }

  static ScalarKernel part(ToLongFunction<Interval> part) {
    return checked(in -> LongVector.generate(in.rows(), row -> part.applyAsLong(at(in, 0, row))));
  }

  static ScalarKernel returning(RowToInterval function) {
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
