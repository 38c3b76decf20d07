package io.stowage.storage.format;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.util.List;
import java.util.stream.IntStream;

/** Parquet's own INTERVAL, which is three unsigned integers: months, days and milliseconds. */
public final class ParquetInterval {
  static final int BYTES = 3 * Integer.BYTES;

  private static final long MICROS_PER_MILLI = 1000;

  private ParquetInterval() {}

  public static Value read(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw Interval.outOfRange();
    }
    return Interval.checked(part(bytes, 0), part(bytes, 1), part(bytes, 2) * MICROS_PER_MILLI)
        .value();
  }

  /** The rows with their INTERVALs in this form. Fails for one that it does not hold exactly. */
  public static Batch exported(Batch rows, List<Field> fields) {
    return Batch.of(
        rows.rows(),
        IntStream.range(0, fields.size())
            .mapToObj(
                c ->
                    fields.get(c).type().kind() == DataType.Kind.INTERVAL
                        ? exported(rows.column(c))
                        : rows.column(c))
            .toList());
  }

  private static Vector exported(Vector intervals) {
    TextVector held = (TextVector) intervals;
    var out = new TextVectorBuilder(held.size(), (long) BYTES * held.size());
    byte[] bytes = new byte[BYTES];
    for (int row = 0; row < held.size(); row++) {
      if (held.isNull(row)) {
        out.appendNull();
      } else {
        write(Interval.read(held.bytes(), held.start(row), held.end(row)), bytes);
        out.append(bytes, 0, BYTES);
      }
    }
    return out.build();
  }

  private static void write(Interval interval, byte[] bytes) {
    long millis = interval.micros() / MICROS_PER_MILLI;
    if (interval.months() < 0
        || interval.days() < 0
        || millis >>> Integer.SIZE != 0
        || interval.micros() % MICROS_PER_MILLI != 0) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "Parquet cannot hold the INTERVAL '%s': it has no negative parts, no microseconds, and at most 1193 hours; cast the column to TEXT"
              .formatted(interval));
    }
    LittleEndianBytes.putInt(bytes, 0, interval.months());
    LittleEndianBytes.putInt(bytes, Integer.BYTES, interval.days());
    LittleEndianBytes.putInt(bytes, 2 * Integer.BYTES, (int) millis);
  }

  private static long part(byte[] bytes, int index) {
    return Integer.toUnsignedLong(LittleEndianBytes.getInt(bytes, index * Integer.BYTES));
  }
}
