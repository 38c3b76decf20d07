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

  /** A BOOLEAN (0 or 1), an integer, a DATE, a TIMESTAMP or a TIMESTAMPTZ. */
  record Whole(long value) implements Value {}

  /** A DOUBLE or a REAL. */
  record Real(double value) implements Value {}

  /** A DECIMAL, with exactly its type's scale. */
  record Exact(BigDecimal value) implements Value {}

  /** A TEXT. */
  record Text(String value) implements Value {}

  /** A BYTEA or a UUID, as two lower-case hexadecimal digits for each byte. */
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

  /** The length of the string that a value holds, for estimates of memory; 0 if it holds none. */
  static int characters(Value value) {
    return switch (value) {
      case Text(String text) -> text.length();
      case Binary(String hex) -> hex.length();
      case Null _, Whole _, Real _, Exact _ -> 0;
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
      case Real(double x) -> Double.compare(x + 0.0, ((Real) b).value() + 0.0);
      case Exact(BigDecimal x) -> x.compareTo(((Exact) b).value());
      case Text(String x) -> compareCodePoints(x, ((Text) b).value());
      case Binary(String x) -> x.compareTo(((Binary) b).hex());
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
