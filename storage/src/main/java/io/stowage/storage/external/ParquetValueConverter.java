package io.stowage.storage.external;

import dev.hardwood.internal.reader.Page;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.NumericVectorBuilder;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Converts decoded values of a Parquet page into a vector. */
final class ParquetValueConverter {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long FIRST_DAY = -JULIAN_DAY_OF_EPOCH;
  private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
  private static final long FIRST_MICROSECOND = TimeUnit.DAYS.toMicros(FIRST_DAY);

  private ParquetValueConverter() {}

  static Vector booleans(ParquetValues stored) {
    boolean[] source = ((Page.BooleanPage) stored.page()).values();
    long[] values = new long[stored.count()];
    Arrays.setAll(values, row -> source[stored.from() + row] ? 1 : 0);
    return new LongVector(values, stored.nulls(), values.length);
  }

  static LongVector integers(ParquetValues stored) {
    int to = stored.from() + stored.count();
    long[] values =
        stored.page() instanceof Page.LongPage longs
            ? Arrays.copyOfRange(longs.values(), stored.from(), to)
            : Arrays.stream(((Page.IntPage) stored.page()).values(), stored.from(), to)
                .asLongStream()
                .toArray();
    return new LongVector(values, stored.nulls(), values.length);
  }

  /** As {@link #integers}, with a change to each one that is not NULL. */
  static Vector map(ParquetValues stored, LongUnaryOperator change) {
    LongVector vector = integers(stored);
    long[] values = vector.values();
    Arrays.setAll(values, row -> vector.isNull(row) ? 0 : change.applyAsLong(values[row]));
    return vector;
  }

  static Vector unsignedLongs(ParquetValues stored) {
    LongVector low = integers(stored);
    return NumericVector.of(
        new Int128Vector(new long[low.size()], low.values(), low.nulls(), low.size()).narrow(), 0);
  }

  static Vector reals(ParquetValues stored) {
    double[] values = new double[stored.count()];
    if (stored.page() instanceof Page.DoublePage doubles) {
      System.arraycopy(doubles.values(), stored.from(), values, 0, values.length);
    } else {
      float[] source = ((Page.FloatPage) stored.page()).values();
      Arrays.setAll(values, row -> source[stored.from() + row]);
    }
    return new DoubleVector(values, stored.nulls(), values.length);
  }

  static Vector texts(ParquetValues stored) {
    return Utf8Validator.checked(byteStrings(stored));
  }

  static Vector uuids(ParquetValues stored) {
    TextVector uuids = byteStrings(stored);
    if (IntStream.range(0, uuids.size())
        .anyMatch(row -> !uuids.isNull(row) && uuids.length(row) != DataType.UUID_BYTES)) {
      throw outOfRange(DataType.UUID);
    }
    return uuids;
  }

  static TextVector byteStrings(ParquetValues stored) {
    long length = 0;
    for (int row = 0; row < stored.count(); row++) {
      length += stored.length(row);
    }
    if (length > Batch.TARGET_BYTES) {
      return repeatedByteStrings(stored);
    }
    TextVectorBuilder builder = new TextVectorBuilder(stored.count(), length);
    for (int row = 0; row < stored.count(); row++) {
      append(stored, row, builder);
    }
    return builder.build();
  }

  /** Copies each long value of a dictionary once, and not once for each row that has it. */
  private static TextVector repeatedByteStrings(ParquetValues stored) {
    int[] codes = new int[stored.count()];
    Map<Integer, Integer> codeOfValue = new HashMap<>();
    TextVectorBuilder distinct = new TextVectorBuilder(codes.length, 0);
    for (int row = 0; row < codes.length; row++) {
      int value = stored.code(row);
      if (codeOfValue.putIfAbsent(value, codeOfValue.size()) == null) {
        append(stored, row, distinct);
      }
      codes[row] = Objects.requireNonNull(codeOfValue.get(value));
    }
    return distinct.build().gather(codes, codes.length);
  }

  private static void append(ParquetValues stored, int row, TextVectorBuilder builder) {
    if (stored.isNull(row)) {
      builder.appendNull();
    } else {
      byte[] value = stored.bytes(row);
      builder.append(value, 0, value.length);
    }
  }

  /** Big-endian two's complement, of any length. Those with few digits need no objects. */
  static Vector decimals(ParquetValues stored, DataType type) {

    BigInteger beyond = BigInteger.TEN.pow(type.precision());
    long small = beyond.min(BigInteger.ONE.shiftLeft(Long.SIZE - Byte.SIZE - 1)).longValue();
    NumericVectorBuilder builder = new NumericVectorBuilder(stored.count());
    for (int row = 0; row < stored.count(); row++) {
      if (stored.isNull(row)) {
        builder.appendNull();
        continue;
      }
      byte[] bytes = stored.bytes(row);
      long value = bytes[0];
      for (int at = 1; at < bytes.length && Math.abs(value) < small; at++) {
        value = value << Byte.SIZE | (bytes[at] & 0xFF);
      }
      if (Math.abs(value) < small) {
        builder.append(value, type.scale());
        continue;
      }
      BigInteger large = new BigInteger(bytes);
      if (large.abs().compareTo(beyond) >= 0) {
        throw outOfRange(type);
      }
      builder.append(new BigDecimal(large, type.scale()));
    }
    return builder.build();
  }

  static StowageException outOfRange(DataType type) {
    return new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a value is out of range for its type " + type);
  }

  static Vector binaries(ParquetValues stored, DataType type, Function<byte[], Value> meaning) {

    VectorBuilder builder = VectorBuilder.of(type, stored.count());
    for (int row = 0; row < stored.count(); row++) {
      builder.append(stored.isNull(row) ? Value.NULL : meaning.apply(stored.bytes(row)));
    }
    return builder.build();
  }

  /** INT96, as Spark and Hive write it: the nanosecond of a Julian day. */
  static Value legacyTimestamp(byte[] bytes) {
    long day = LittleEndianBytes.getInt(bytes, Long.BYTES) - JULIAN_DAY_OF_EPOCH;
    try {
      long micros =
          Math.addExact(
              Math.multiplyExact(day, TimeUnit.DAYS.toMicros(1)),
              Math.floorDiv(LittleEndianBytes.getLong(bytes, 0), 1000));
      return new Value.Whole(checkedMoment(DataType.TIMESTAMP, micros));
    } catch (ArithmeticException _) {
      throw momentOutOfRange(DataType.TIMESTAMP);
    }
  }

  /** Refuses what no date or time can be here, such as the values that stand for infinity. */
  static long checkedMoment(DataType type, long value) {
    boolean fits =
        switch (type.kind()) {
          case DATE -> FIRST_DAY <= value && value <= LAST_DAY;
          case TIME -> 0 <= value && value <= TimeUnit.DAYS.toMicros(1);
          default -> FIRST_MICROSECOND <= value && value < Long.MAX_VALUE;
        };
    if (!fits) {
      throw momentOutOfRange(type);
    }
    return value;
  }

  private static StowageException momentOutOfRange(DataType type) {
    return new StowageException(
        SqlState.DATETIME_FIELD_OVERFLOW, "a value is out of range for its type " + type);
  }
}
