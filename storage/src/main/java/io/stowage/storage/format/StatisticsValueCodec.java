package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes and decodes one value in the form that Parquet's statistics use. */
final class StatisticsValueCodec {
  private StatisticsValueCodec() {}

  static byte[] encode(DataType type, Value value) {
    return switch (value) {
      case Value.Null _ ->
          throw new IllegalArgumentException("NULL cannot be a minimum or maximum");
      case Value.Whole(long whole) -> littleEndian(whole, widthOf(type));
      case Value.Real(double real) when type.equals(DataType.REAL) ->
          littleEndian(Float.floatToIntBits((float) real), Float.BYTES);
      case Value.Real(double real) -> littleEndian(Double.doubleToLongBits(real), Long.BYTES);
      case Value.Exact(BigDecimal exact) when ScaleRange.isMeasuredFor(type) ->
          encodeWithScale(exact);
      case Value.Exact(BigDecimal exact) -> encodeDecimal(type, exact.unscaledValue());
      case Value.Binary binary -> binary.bytes();
      case Value.Text(String text) -> text.getBytes(StandardCharsets.UTF_8);
    };
  }

  static Value decode(DataType type, byte[] bytes) {
    if (ScaleRange.isMeasuredFor(type)) {
      return new Value.Exact(new BigDecimal(new BigInteger(bytes, 1, bytes.length - 1), bytes[0]));
    }
    return switch (ParquetPhysicalType.of(type)) {
      case BOOLEAN -> new Value.Whole(bytes[0]);
      case INT32 -> new Value.Whole(LittleEndianBytes.getInt(bytes, 0));
      case INT64 ->
          type.kind() == DataType.Kind.DECIMAL
              ? new Value.Exact(
                  BigDecimal.valueOf(LittleEndianBytes.getLong(bytes, 0), type.scale()))
              : new Value.Whole(LittleEndianBytes.getLong(bytes, 0));
      case DOUBLE -> new Value.Real(Double.longBitsToDouble(LittleEndianBytes.getLong(bytes, 0)));
      case INT128 -> new Value.Exact(new BigDecimal(new BigInteger(bytes), type.scale()));
      case FLOAT -> new Value.Real(Float.intBitsToFloat(LittleEndianBytes.getInt(bytes, 0)));
      case TEXT, UUID ->
          type.isText()
              ? new Value.Text(new String(bytes, StandardCharsets.UTF_8))
              : Value.Binary.of(bytes);
    };
  }

  private static int widthOf(DataType type) {
    return ParquetPhysicalType.of(type) == ParquetPhysicalType.INT32 ? Integer.BYTES : type.width();
  }

  /** Only our own index has this form. No exceptional value becomes a bound. */
  private static byte[] encodeWithScale(BigDecimal exact) {
    byte[] unscaled = exact.unscaledValue().toByteArray();
    return ByteBuffer.allocate(1 + unscaled.length).put((byte) exact.scale()).put(unscaled).array();
  }

  private static byte[] encodeDecimal(DataType type, BigInteger unscaled) {
    if (ParquetPhysicalType.of(type) == ParquetPhysicalType.INT64) {
      return littleEndian(unscaled.longValueExact(), Long.BYTES);
    }
    return ByteBuffer.allocate(ParquetPhysicalType.INT128_BYTES)
        .putLong(unscaled.shiftRight(Long.SIZE).longValue())
        .putLong(unscaled.longValue())
        .array();
  }

  private static byte[] littleEndian(long value, int length) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndianBytes.putLong(bytes, 0, value);
    return Arrays.copyOf(bytes, length);
  }
}
