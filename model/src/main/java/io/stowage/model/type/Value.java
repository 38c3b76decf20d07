package io.stowage.model.type;

import java.math.BigDecimal;
import java.util.HexFormat;

/** One SQL value. It does not record its {@link DataType}, which is known from the context. */
public sealed interface Value {
  Value NULL = new Null();
  Value TRUE = new Whole(1);
  Value FALSE = new Whole(0);

  /** SQL's NULL, of any type. */
  record Null() implements Value {}

  /** A BOOLEAN (0 or 1), an integer, a DATE, a TIME, a TIMESTAMP or a TIMESTAMPTZ. */
  record Whole(long value) implements Value {}

  /** A DOUBLE or a REAL, or a NUMERIC that is NaN or an infinity. */
  record Real(double value) implements Value {}

  /** A finite NUMERIC. It has its type's scale, if that declares one. */
  record Exact(BigDecimal value) implements Value {}

  /** A TEXT, or a value of a type that is held as one. */
  record Text(String value) implements Value {}

  /**
   * A BYTEA, a UUID, an array or an {@link Interval}, as two lower-case hexadecimal digits for each
   * byte.
   */
  record Binary(String hex) implements Value {
    public static Binary of(byte[] bytes, int from, int to) {
      return new Binary(HexFormat.of().formatHex(bytes, from, to));
    }

    public static Binary of(byte... bytes) {
      return of(bytes, 0, bytes.length);
    }

    public byte[] bytes() {
      return HexFormat.of().parseHex(hex);
    }
  }

  /** The length of a string or of a very long number, for estimates of memory, and otherwise 0. */
  static int characters(Value value) {
    return switch (value) {
      case Text(String text) -> text.length();
      case Binary(String hex) -> hex.length();
      case Exact(BigDecimal exact) ->
          exact.precision() > DataType.MAX_PRECISION ? exact.precision() : 0;
      case Null _, Whole _, Real _ -> 0;
    };
  }

  static Value of(boolean truth) {
    return truth ? TRUE : FALSE;
  }

  /**
   * Orders two values of one key type as SQL does, ascending: text by code point, -0.0 equal to
   * 0.0, NaN above infinity and NULL last.
   */
  static int compare(Value a, Value b) {
    if (b instanceof Null) {
      return a instanceof Null ? 0 : -1;
    }
    return switch (a) {
      case Null _ -> 1;
      case Whole(long x) -> Long.compare(x, ((Whole) b).value());
      case Real(double x) -> Double.compare(x + 0.0, b instanceof Real(double y) ? y + 0.0 : 0);
      case Exact(BigDecimal x) ->
          b instanceof Exact(BigDecimal y) ? x.compareTo(y) : Double.compare(0, ((Real) b).value());
      case Text(String x) -> compareCodePoints(x, ((Text) b).value());
      case Binary(String x) -> x.compareTo(((Binary) b).hex());
    };
  }

  /** The one value that stands for all that equal this one: 0.0 for -0.0, and 1.5 for 1.50. */
  static Value canonical(Value value) {
    return switch (value) {
      case Real(double real) -> new Real(real + 0.0);
      case Exact(BigDecimal exact) -> {
        BigDecimal stripped = exact.stripTrailingZeros();
        yield new Exact(stripped.scale() < 0 ? stripped.setScale(0) : stripped);
      }
      default -> value;
    };
  }

  private static int compareCodePoints(String a, String b) {
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return Integer.compare(a.codePointAt(i), b.codePointAt(i));
      }
    }
    return Integer.compare(a.length(), b.length());
  }
}
