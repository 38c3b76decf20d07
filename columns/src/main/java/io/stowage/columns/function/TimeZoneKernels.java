package io.stowage.columns.function;

import io.stowage.columns.text.Utf8Slice;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.model.type.DataType;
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
        (in, row) -> {
          SqlTimeZone zone = zone(in, row);
          long instant = in.longs(0)[row];
          long months = in.longs(1)[row];
          long days = in.longs(2)[row];
          if (months != 0) {
            instant = zone.fromLocal(DateTimeArithmetic.addMonths(zone.toLocal(instant), months));
          }
          return days == 0
              ? instant
              : zone.fromLocal(DateTimeArithmetic.addDaysToTimestamp(zone.toLocal(instant), days));
        });
  }

  /** The zone is the session's, and so the same in every row. */
  ScalarKernel cast(DataType to) {
    return in ->
        zone(in, 0)
            .apply(
                () ->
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
