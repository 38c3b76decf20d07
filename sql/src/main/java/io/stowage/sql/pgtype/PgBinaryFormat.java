package io.stowage.sql.pgtype;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.text.FastValueParser;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.PgArrayText;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Converts values between PostgreSQL's binary format and the text format that the rest of the
 * system uses for results and parameters.
 */
public final class PgBinaryFormat {
  private static final long EPOCH_DAYS = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long EPOCH_MICROS = TimeUnit.DAYS.toMicros(EPOCH_DAYS);

  private static final byte JSONB_VERSION = 1;

  private PgBinaryFormat() {}

  /** What a binary COPY starts with: a signature, no flags, and an empty extension. */
  public static byte[] copyHeader() {
    return ("PGCOPY\n\377\r\n" + "\0".repeat(9)).getBytes(StandardCharsets.ISO_8859_1);
  }

  public static byte[] fromText(PgType type, byte[] text) {
    if (type.isArray()) {
      return PgArrayCodec.encode(
          type.base(),
          PgArrayText.parse(new String(text, UTF_8)).stream()
              .map(element -> element.map(value -> fromText(type.element(), value.getBytes(UTF_8))))
              .toList());
    }
    if (type.is(PgBaseType.JSONB)) {
      return ByteBuffer.allocate(1 + text.length).put(JSONB_VERSION).put(text).array();
    }
    if (type.dataType().isText()) {
      return text;
    }
    long usual =
        type.size() > 0
            ? FastValueParser.read(type.dataType(), text, 0, text.length)
            : FastValueParser.NOT_PARSED;
    if (usual != FastValueParser.NOT_PARSED) {
      return bigEndian(usual - epoch(type), type.size());
    }
    String written = new String(text, UTF_8);
    if (type.is(PgBaseType.NUMERIC)) {
      return PgNumericCodec.encode(written);
    }
    return switch (ValueTextFormat.parse(type.dataType(), written)) {
      case Value.Real(double real) when type.is(PgBaseType.FLOAT4) ->
          bigEndian(Float.floatToIntBits((float) real), type.size());
      case Value.Binary span when type.is(PgBaseType.INTERVAL) -> bytesOf(Interval.of(span));
      case Value.Binary binary -> binary.bytes();
      case Value.Real(double real) -> bigEndian(Double.doubleToRawLongBits(real), type.size());
      case Value.Whole(long whole) -> bigEndian(whole - epoch(type), type.size());
      case Value.Text _, Value.Null _, Value.Exact _ -> text;
    };
  }

  /** The UTF-8 of the value's text form. */
  public static ByteBuffer toText(PgType type, ByteBuffer bytes) {
    if (type.isArray()) {
      return UTF_8.encode(PgArrayText.format(elementsAsText(type, bytes)));
    }
    if (type.is(PgBaseType.JSONB) && (!bytes.hasRemaining() || bytes.get() != JSONB_VERSION)) {
      throw malformed(type);
    }
    if (type.dataType().isText()) {
      return bytes;
    }
    return type.is(PgBaseType.NUMERIC)
        ? UTF_8.encode(ValueTextFormat.format(NumericType.PLAIN, toValue(type, bytes)))
        : text(type, toValue(type, bytes));
  }

  /** The value, which may be outside the range, the length or the precision of its type. */
  public static Value toValue(PgType type, ByteBuffer bytes) {
    if (type.isArray()) {
      return ValueTextFormat.parse(
          new ArrayType(type.element().dataType()), ClientText.decode(toText(type, bytes)));
    }
    if (!type.dataType().isText() && type.size() > 0 && bytes.remaining() != type.size()) {
      throw malformed(type);
    }
    return switch (type.base()) {
      case TEXT, BPCHAR, VARCHAR, CHAR, NAME, UNKNOWN, JSON, JSONB ->
          new Value.Text(ClientText.decode(toText(type, bytes)));
      case TIME -> {
        long micros = bytes.getLong();
        if (micros < 0 || micros > Interval.MICROS_PER_DAY) {
          throw malformed(type);
        }
        yield new Value.Whole(micros);
      }
      case INTERVAL -> {
        long micros = bytes.getLong();
        int days = bytes.getInt();
        yield new Interval(bytes.getInt(), days, micros).value();
      }
      case BOOL -> Value.of(bytes.get() != 0);
      case INT2 -> new Value.Whole(bytes.getShort());
      case INT4, DATE -> whole(type, bytes.getInt());
      case UUID, BYTEA -> remainderOf(bytes);
      case INT8, TIMESTAMP, TIMESTAMPTZ -> whole(type, bytes.getLong());
      case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE ->
          new Value.Whole(Integer.toUnsignedLong(bytes.getInt()));
      case FLOAT4 -> new Value.Real(bytes.getFloat());
      case FLOAT8 -> new Value.Real(bytes.getDouble());
      case NUMERIC -> PgNumericCodec.decode(bytes).orElseThrow(() -> malformed(type));
      case INT2VECTOR, OIDVECTOR, RECORD -> throw malformed(type);
    };
  }

  private static List<Optional<String>> elementsAsText(PgType type, ByteBuffer bytes) {
    return PgArrayCodec.decode(type.base(), bytes).orElseThrow(() -> malformed(type)).stream()
        .map(element -> element.map(value -> ClientText.decode(toText(type.element(), value))))
        .toList();
  }

  private static byte[] bytesOf(Interval interval) {
    return ByteBuffer.allocate(PgBaseType.INTERVAL.size())
        .putLong(interval.micros())
        .putInt(interval.days())
        .putInt(interval.months())
        .array();
  }

  private static Value remainderOf(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return Value.Binary.of(bytes);
  }

  private static Value whole(PgType type, long sinceEpoch) {
    if (sinceEpoch > Long.MAX_VALUE - epoch(type)) {
      throw malformed(type);
    }
    return new Value.Whole(sinceEpoch + epoch(type));
  }

  private static long epoch(PgType type) {
    if (type.is(PgBaseType.DATE)) {
      return EPOCH_DAYS;
    }
    return type.is(PgBaseType.TIMESTAMP) || type.is(PgBaseType.TIMESTAMPTZ) ? EPOCH_MICROS : 0;
  }

  private static ByteBuffer text(PgType type, Value value) {
    return UTF_8.encode(ValueTextFormat.format(type.dataType(), value));
  }

  private static byte[] bigEndian(long value, int size) {
    byte[] bytes = new byte[size];
    for (int at = 0; at < size; at++) {
      bytes[at] = (byte) (value >> (Byte.SIZE * (size - 1 - at)));
    }
    return bytes;
  }

  private static StowageException malformed(PgType type) {
    return new StowageException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "a binary value is not a %s that Stowage can hold".formatted(type));
  }
}
