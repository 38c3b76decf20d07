package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.json.JsonText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;

/**
 * Parses and formats values as PostgreSQL does. NULL has no text form, so callers must handle it. A
 * TIMESTAMPTZ is read and written in the {@linkplain SqlTimeZone#current current zone}.
 */
public final class ValueTextFormat {
  /** Reading a number takes time that grows with the square of its length. */
  private static final int LONGEST_SPELLING = 2000;

  private ValueTextFormat() {}

  /** Reads {@code text} as PostgreSQL's input function for {@code type} does, with its errors. */
  public static Value parse(DataType type, String text) {
    if (text.length() > LONGEST_SPELLING
        && type.kind() != DataType.Kind.DECIMAL
        && (!type.isByteString() || type.kind() == DataType.Kind.INTERVAL)) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a text of %d characters is too long to read as %s; the limit is %d"
              .formatted(text.length(), type, LONGEST_SPELLING));
    }
    return fit(type, parseHeld(type.heldAs(), text));
  }

  /**
   * Makes a value of the type that this one is {@linkplain DataType#heldAs held as} into one of
   * this type, as storing it in a column does.
   */
  public static Value fit(DataType type, Value value) {
    if (type instanceof ArrayType array) {
      return ArrayValues.fit(array, value);
    }
    if (value instanceof Value.Text(String text) && !type.equals(DataType.TEXT)) {
      return new Value.Text(
          type instanceof CharacterType character
              ? character.fit(text)
              : type.equals(DataType.JSONB) ? JsonText.normalized(text) : JsonText.checked(text));
    }
    return type instanceof RoundedTimeType time && !(value instanceof Value.Null)
        ? time.fit(value)
        : value;
  }

  private static Value parseHeld(DataType type, String text) {
    return switch (type.kind()) {
      case BOOLEAN -> Value.of(parseBoolean(text));
      case SMALLINT, INTEGER, BIGINT -> new Value.Whole(NumberTextFormat.parseInteger(type, text));
      case DOUBLE, REAL -> new Value.Real(NumberTextFormat.parseFloatingPoint(type, text));
      case DECIMAL -> NumericLimits.coerce(NumberTextFormat.parseNumeric(text), type);
      case DATE -> new Value.Whole(DateTimeTextFormat.parseDate(text));
      case TIMESTAMP -> new Value.Whole(DateTimeTextFormat.parseTimestamp(text));
      case TIMESTAMPTZ ->
          new Value.Whole(DateTimeTextFormat.parseInstant(text, SqlTimeZone.current()));
      case TIME -> new Value.Whole(DateTimeTextFormat.parseTime(text));
      case INTERVAL -> IntervalParser.parse(text).value();
      case TEXT, JSON, JSONB -> new Value.Text(withoutNul(text));
      case UUID -> BinaryTextFormat.parseUuid(text);
      case ARRAY -> ArrayValues.parse((ArrayType) type, text);
      case BYTEA -> BinaryTextFormat.parseBytea(text);
      case BYTES -> throw new IllegalArgumentException("BYTES has no text form");
    };
  }

  /** As {@link #parse}, but a DECIMAL that would have to be rounded is an error. */
  public static Value parseExactly(DataType type, String text) {
    return type.kind() == DataType.Kind.DECIMAL
        ? NumericLimits.coerceExactly(NumberTextFormat.parseNumeric(text), type)
        : parse(type, text);
  }

  /** Writes a DECIMAL without those trailing zeros that come after so many places. */
  public static String formatDecimal(BigDecimal number, int fewestPlaces) {
    BigDecimal shortest = number.stripTrailingZeros();
    return shortest
        .setScale(Math.max(shortest.scale(), fewestPlaces), RoundingMode.UNNECESSARY)
        .toPlainString();
  }

  /** Writes a value as clients see it. A BOOLEAN is t or f here, unlike in a cast to TEXT. */
  public static String format(DataType type, Value value) {
    return switch (value) {
      case Value.Null _ -> throw new IllegalArgumentException("NULL has no text form");
      case Value.Whole(long whole) -> formatWhole(type, whole);
      case Value.Real(double real) -> NumberTextFormat.formatFloatingPoint(type, real);
      case Value.Exact(BigDecimal exact) -> exact.toPlainString();
      case Value.Text(String text) -> text;
      case Value.Binary _ when type instanceof ArrayType array -> ArrayValues.format(array, value);
      case Value.Binary _ when type.kind() == DataType.Kind.INTERVAL ->
          Interval.of(value).toString();
      case Value.Binary(String hex) ->
          type.equals(DataType.UUID)
              ? BinaryTextFormat.formatUuid(hex)
              : BinaryTextFormat.formatBytea(hex);
    };
  }

  private static String formatWhole(DataType type, long value) {
    return switch (type.kind()) {
      case BOOLEAN -> value == 0 ? "f" : "t";
      case SMALLINT, INTEGER, BIGINT -> Long.toString(value);
      case DATE -> DateTimeTextFormat.formatDate(value);
      case TIMESTAMP -> DateTimeTextFormat.formatTimestamp(value);
      case TIMESTAMPTZ -> DateTimeTextFormat.formatInstant(value, SqlTimeZone.current());
      case TIME -> DateTimeTextFormat.formatTime(value);
      case DOUBLE, REAL, DECIMAL, TEXT, UUID, BYTEA, BYTES, INTERVAL, JSON, JSONB, ARRAY ->
          throw new IllegalArgumentException("a whole number is no " + type);
    };
  }

  /** Any unambiguous prefix of a truth word will do. */
  private static boolean parseBoolean(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default ->
          throw new StowageException(
              SqlState.INVALID_TEXT_REPRESENTATION,
              "invalid input syntax for type boolean: \"%s\"".formatted(text));
    };
  }

  private static String withoutNul(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new StowageException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x00");
    }
    return text;
  }
}
