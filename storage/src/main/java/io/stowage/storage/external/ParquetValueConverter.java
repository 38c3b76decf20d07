package io.stowage.storage.external;

import dev.hardwood.Validity;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.Int128VectorBuilder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the current batch of a Hardwood column reader into a vector. */
final class ParquetValueConverter {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private ParquetValueConverter() {}

  static Vector booleans(ColumnReader reader) {
    boolean[] source = reader.getBooleans();
    long[] values = new long[reader.getRecordCount()];
    Arrays.setAll(values, row -> source[row] ? 1 : 0);
    return new LongVector(values, nullsOf(reader), values.length);
  }

  static LongVector integers(ColumnReader reader) {
    int rows = reader.getRecordCount();
    long[] values =
        reader.getColumnSchema().type() == PhysicalType.INT64
            ? Arrays.copyOf(reader.getLongs(), rows)
            : Arrays.stream(reader.getInts(), 0, rows).asLongStream().toArray();
    return new LongVector(values, nullsOf(reader), rows);
  }

  /** As {@link #integers}, with a change to each one that is not NULL. */
  static Vector map(ColumnReader reader, LongUnaryOperator change) {
    LongVector vector = integers(reader);
    long[] values = vector.values();
    Arrays.setAll(values, row -> vector.isNull(row) ? 0 : change.applyAsLong(values[row]));
    return vector;
  }

  static Vector unsignedLongs(ColumnReader reader) {
    LongVector low = integers(reader);
    return new Int128Vector(new long[low.size()], low.values(), low.nulls(), low.size()).narrow();
  }

  static Vector reals(ColumnReader reader) {
    double[] values = new double[reader.getRecordCount()];
    if (reader.getColumnSchema().type() == PhysicalType.DOUBLE) {
      System.arraycopy(reader.getDoubles(), 0, values, 0, values.length);
    } else {
      float[] source = reader.getFloats();
      Arrays.setAll(values, row -> source[row]);
    }
    return new DoubleVector(values, nullsOf(reader), values.length);
  }

  static Vector texts(ColumnReader reader) {
    return Utf8Validator.checked(byteStrings(reader));
  }

  static Vector uuids(ColumnReader reader) {
    TextVector uuids = byteStrings(reader);
    if (IntStream.range(0, uuids.size())
        .anyMatch(row -> !uuids.isNull(row) && uuids.length(row) != DataType.UUID_BYTES)) {
      throw outOfRange(DataType.UUID);
    }
    return uuids;
  }

  static TextVector byteStrings(ColumnReader reader) {
    Validity validity = reader.getLeafValidity();
    byte[] bytes = reader.getBinaryValues();
    int[] starts = reader.getBinaryStarts();
    int[] ends = reader.getBinaryEnds();
    long length = 0;
    for (int row = 0; row < reader.getRecordCount(); row++) {
      length += validity.isNull(row) ? 0 : ends[row] - starts[row];
    }
    if (length > Math.max(bytes.length, Batch.TARGET_BYTES)) {
      return repeatedByteStrings(reader);
    }
    TextVectorBuilder builder = new TextVectorBuilder(reader.getRecordCount(), length);
    for (int row = 0; row < reader.getRecordCount(); row++) {
      if (validity.isNull(row)) {
        builder.appendNull();
      } else {
        builder.append(bytes, starts[row], ends[row]);
      }
    }
    return builder.build();
  }

  /** Copies each long value of a dictionary once, and not once for each row that has it. */
  private static TextVector repeatedByteStrings(ColumnReader reader) {
    Validity validity = reader.getLeafValidity();
    int[] starts = reader.getBinaryStarts();
    int[] ends = reader.getBinaryEnds();
    int[] codes = new int[reader.getRecordCount()];
    Map<Long, Integer> codeOfRange = new HashMap<>();
    TextVectorBuilder distinct = new TextVectorBuilder(codes.length, 0);
    for (int row = 0; row < codes.length; row++) {
      boolean isNull = validity.isNull(row);
      long range = isNull ? -1 : (long) starts[row] << Integer.SIZE | ends[row];
      if (codeOfRange.putIfAbsent(range, codeOfRange.size()) == null) {
        if (isNull) {
          distinct.appendNull();
        } else {
          distinct.append(reader.getBinaryValues(), starts[row], ends[row]);
        }
      }
      codes[row] = Objects.requireNonNull(codeOfRange.get(range));
    }
    return distinct.build().gather(codes, codes.length);
  }

  /** Big-endian two's complement, of any length. Those with few digits need no objects. */
  static Vector decimals(ColumnReader reader, DataType type) {
    Validity validity = reader.getLeafValidity();
    byte[] bytes = reader.getBinaryValues();
    int[] starts = reader.getBinaryStarts();
    int[] ends = reader.getBinaryEnds();
    BigInteger beyond = BigInteger.TEN.pow(type.precision());
    long small = beyond.min(BigInteger.ONE.shiftLeft(Long.SIZE - Byte.SIZE - 1)).longValue();
    Int128VectorBuilder builder = new Int128VectorBuilder(reader.getRecordCount());
    for (int row = 0; row < reader.getRecordCount(); row++) {
      if (validity.isNull(row)) {
        builder.appendNull();
        continue;
      }
      long value = bytes[starts[row]];
      for (int at = starts[row] + 1; at < ends[row] && Math.abs(value) < small; at++) {
        value = value << Byte.SIZE | (bytes[at] & 0xFF);
      }
      if (Math.abs(value) < small) {
        builder.append(value >> 63, value);
        continue;
      }
      BigInteger large = new BigInteger(bytes, starts[row], ends[row] - starts[row]);
      if (large.abs().compareTo(beyond) >= 0) {
        throw outOfRange(type);
      }
      builder.append(large);
    }
    return builder.build();
  }

  static StowageException outOfRange(DataType type) {
    return new StowageException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a value is out of range for its type " + type);
  }

  static Vector binaries(ColumnReader reader, DataType type, Function<byte[], Value> meaning) {
    Validity validity = reader.getLeafValidity();
    byte[][] values = reader.getBinaries();
    VectorBuilder builder = VectorBuilder.of(type, reader.getRecordCount());
    for (int row = 0; row < reader.getRecordCount(); row++) {
      builder.append(validity.isNull(row) ? Value.NULL : meaning.apply(values[row]));
    }
    return builder.build();
  }

  /** INT96, as Spark and Hive write it: the nanosecond of a Julian day. */
  static Value legacyTimestamp(byte[] bytes) {
    long day = LittleEndianBytes.getInt(bytes, Long.BYTES) - JULIAN_DAY_OF_EPOCH;
    return new Value.Whole(
        TimeUnit.DAYS.toMicros(day) + Math.floorDiv(LittleEndianBytes.getLong(bytes, 0), 1000));
  }

  private static boolean @Nullable [] nullsOf(ColumnReader reader) {
    Validity validity = reader.getLeafValidity();
    if (!validity.hasNulls()) {
      return null;
    }
    boolean[] nulls = new boolean[reader.getRecordCount()];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = validity.isNull(row);
    }
    return nulls;
  }
}
