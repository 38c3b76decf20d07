package io.stowage.catalog.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Writes a Java value as the contents of a protobuf field, and reads it back.
 *
 * @param absent gives the value of a field that was not written
 */
record ProtoValueBinding(int wireType, Writer writer, Reader reader, Supplier<Object> absent) {
  interface Writer {
    /** Returns false if the value is zero or empty. */
    boolean write(Object value, ProtoWriter out);
  }

  interface Reader {
    Object read(CodedInputStream in) throws IOException;
  }

  static ProtoValueBinding varint(
      ToLongFunction<Object> toNumber, LongFunction<Object> fromNumber) {
    return new ProtoValueBinding(
        WireFormat.WIRETYPE_VARINT,
        (value, out) -> {
          long number = toNumber.applyAsLong(value);
          out.varint(number);
          return number != 0;
        },
        in -> fromNumber.apply(in.readInt64()),
        () -> fromNumber.apply(0));
  }

  static ProtoValueBinding fixed(
      int width, ToLongFunction<Object> toBits, LongFunction<Object> fromBits) {
    return new ProtoValueBinding(
        width == Long.BYTES ? WireFormat.WIRETYPE_FIXED64 : WireFormat.WIRETYPE_FIXED32,
        (value, out) -> {
          out.fixed(toBits.applyAsLong(value), width);
          return toBits.applyAsLong(value) != 0;
        },
        in -> fromBits.apply(width == Long.BYTES ? in.readFixed64() : in.readFixed32()),
        () -> fromBits.apply(0));
  }

  /** {@code size} counts the bytes with their length, without making them. */
  static ProtoValueBinding delimited(
      Function<Object, byte[]> toBytes,
      ToIntFunction<Object> size,
      Reader reader,
      Supplier<Object> absent) {
    return new ProtoValueBinding(
        WireFormat.WIRETYPE_LENGTH_DELIMITED,
        (value, out) -> {
          if (out.onlyCounts()) {
            int count = size.applyAsInt(value);
            out.skip(count);
            return count > 1;
          }
          byte[] bytes = toBytes.apply(value);
          out.delimited(bytes);
          return bytes.length > 0;
        },
        reader,
        absent);
  }
}
