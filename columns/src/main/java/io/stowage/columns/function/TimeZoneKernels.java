package io.stowage.columns.function;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;

/** The kernels whose last argument is the name of a time zone. An instance belongs to one call. */
final class TimeZoneKernels {
  private Utf8Slice lastName = Utf8Slice.of(SqlTimeZone.UTC.name());
  private SqlTimeZone lastZone = SqlTimeZone.UTC;

  ScalarKernel toLocalTime() {
    return TextKernels.returningLong((in, row) -> zone(in, row).toLocal(in.longs(0)[row]));
  }

  ScalarKernel fromLocalTime() {
    return TextKernels.returningLong((in, row) -> zone(in, row).fromLocal(in.longs(0)[row]));
  }

  /** As in PostgreSQL, the months and then the days each keep the time that the clocks show. */
  ScalarKernel addMonthsAndDays() {
    return TextKernels.returningLong(
        (in, row) -> add(in.longs(0)[row], in.longs(1)[row], in.longs(2)[row], zone(in, row)));
  }

  /** Each moment of a series is computed from the one before it. */
  ScalarKernel series() {
    return ArrayFunctions.writingArray(
        (in, row, out) -> {
          Interval step =
              Interval.read(in.texts(2).bytes(), in.texts(2).start(row), in.texts(2).end(row));
          int direction = Long.signum(step.key().dayAndTimeMicros());
          if (direction == 0) {
            throw new StowageException(
                SqlState.INVALID_PARAMETER_VALUE, "the step of generate_series must not be zero");
          }
          SqlTimeZone zone = zone(in, row);
          long moment = in.longs(0)[row];
          while (direction > 0 ? moment <= in.longs(1)[row] : moment >= in.longs(1)[row]) {
            out.addWhole(moment);
            moment =
                DateTimeArithmetic.addMicros(
                    add(moment, step.months(), step.days(), zone), step.micros());
          }
        });
  }

  private static long add(long start, long months, long days, SqlTimeZone zone) {
    long instant =
        months == 0
            ? start
            : zone.fromLocal(DateTimeArithmetic.addMonths(zone.toLocal(start), months));
    return days == 0
        ? instant
        : zone.fromLocal(DateTimeArithmetic.addDaysToTimestamp(zone.toLocal(instant), days));
  }

  /** The zone is the session's, and so the same in every row. */
  ScalarKernel inZone(ScalarKernel kernel) {
    return in -> zone(in, 0).apply(() -> kernel.apply(in));
  }

  ScalarKernel cast(DataType to) {
    return inZone(
        in ->
            to.equals(DataType.TEXT)
                ? CastKernels.format(in.vector(0), DataType.TIMESTAMPTZ)
                : CastKernels.parse(in.texts(0), to));
  }

  private SqlTimeZone zone(KernelArguments in, int row) {
    Utf8Slice name = in.text(in.count() - 1, row);
    if (name.octets() != lastName.octets() || !name.startsWith(lastName)) {
      String text = in.texts(in.count() - 1).string(row);
      lastZone = SqlTimeZone.named(text);
      lastName = Utf8Slice.of(text);
    }
    return lastZone;
  }
}
