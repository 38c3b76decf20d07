package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats integers, doubles and decimals as PostgreSQL does. */
final class NumberTextFormat {
  private static final String DIGITS = "[0-9]++(?:_[0-9]++)*+";
  private static final Pattern INTEGER =
      Pattern.compile("(?i)([+-]?)(?:(" + DIGITS + ")|0([xob])((?:_?[0-9a-f])++))");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:D\\.?(?:D)?|\\.D)(?:[eE][+-]?D)?".replace("D", DIGITS));
  private static final Pattern NON_ZERO = Pattern.compile("^[^eE]*[1-9]");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)nan|[+-]?inf(?:inity)?");

  /** So many characters of digits cannot overflow a long. */
  private static final int SAFE_DIGITS = 18;

  /** Doubles from 1e-4 up to, but not including, 1e15 are written without an exponent. */
  private static final int LEAST_PLAIN_EXPONENT = -4;

  private static final int GREATEST_PLAIN_EXPONENT = 14;

  /** For a REAL, the exponent starts at 1e6. */
  private static final int GREATEST_PLAIN_EXPONENT_OF_REAL = 5;

  /** All the digits that a NUMERIC may have, and some to spare. */
  private static final int LONGEST_NUMERIC = 3 * NumericLimits.MOST_DIGITS;

  private NumberTextFormat() {}

  static long parseInteger(DataType type, String text) {
    String number = text.trim();
    int bits = Byte.SIZE * type.width();
    if (number.length() <= SAFE_DIGITS && isPlain(number, "")) {
      long value = Long.parseLong(number);
      if (value >> (bits - 1) == value >> (Long.SIZE - 1)) {
        return value;
      }
    }
    BigInteger value = parseAnyRadix(type, text);
    if (value.bitLength() >= bits) {
      throw outOfRange("value \"%s\" is out of range for type %s".formatted(text, name(type)));
    }
    return value.longValue();
  }

  private static BigInteger parseAnyRadix(DataType type, String text) {
    Matcher parts = INTEGER.matcher(text.trim());
    if (!parts.matches()) {
      throw invalid(name(type), text);
    }
    int radix =
        switch (Objects.requireNonNullElse(parts.group(3), "")) {
          case "x", "X" -> 16;
          case "o", "O" -> 8;
          case "b", "B" -> 2;
          default -> 10;
        };
    try {
      return new BigInteger(
          parts.group(1) + parts.group(radix == 10 ? 2 : 4).replace("_", ""), radix);
    } catch (NumberFormatException _) {
      throw invalid(name(type), text);
    }
  }

  /** Reads a DOUBLE, or a REAL, which is rounded only once. */
  static double parseFloatingPoint(DataType type, String text) {
    boolean single = type.equals(DataType.REAL);
    String name = single ? "real" : "double precision";
    String number = text.trim();
    if (!isPlain(number, ".eE+-")) {
      return switch (number.toLowerCase(Locale.ROOT)) {
        case "nan", "+nan", "-nan" -> Double.NaN;
        case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
        case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
        default -> throw invalid(name, text);
      };
    }
    double value;
    try {
      value = single ? Float.parseFloat(number) : Double.parseDouble(number);
    } catch (NumberFormatException _) {
      throw invalid(name, text);
    }
    if (Double.isInfinite(value) || (value == 0 && NON_ZERO.matcher(number).find())) {
      throw outOfRange("\"%s\" is out of range for type %s".formatted(text, name));
    }
    return value;
  }

  /** Reads a NUMERIC with just the digits that are written, before its type has limited them. */
  static Value parseNumeric(String text) {
    String number = text.trim();
    if (number.length() > LONGEST_NUMERIC) {
      throw NumericLimits.overflow();
    }
    boolean isPlain = isPlain(number, ".");
    if (!isPlain && NOT_FINITE.matcher(number).matches()) {
      return new Value.Real(parseFloatingPoint(DataType.DOUBLE, number));
    }
    if (!isPlain && !DECIMAL.matcher(number).matches()) {
      throw invalid("numeric", text);
    }
    try {
      return new Value.Exact(new BigDecimal(number.replace("_", "")));
    } catch (NumberFormatException _) {
      throw isPlain ? invalid("numeric", text) : NumericLimits.overflow();
    }
  }

  static String formatFloatingPoint(DataType type, double value) {
    boolean single = type.equals(DataType.REAL);
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
    BigDecimal digits = shortest(Math.abs(value), single).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (LEAST_PLAIN_EXPONENT <= exponent
        && exponent <= (single ? GREATEST_PLAIN_EXPONENT_OF_REAL : GREATEST_PLAIN_EXPONENT)) {
      return sign + digits.toPlainString();
    }
    String mantissa = digits.scaleByPowerOfTen(-exponent).toPlainString();
    return String.format(Locale.ROOT, "%s%se%+03d", sign, mantissa, exponent);
  }

  /**
   * The fewest digits that read back as {@code value}. Java's own differ at the extremes: it never
   * writes fewer than two (4.9e-324), and it accepts a tie between two doubles (1e23).
   */
  private static BigDecimal shortest(double value, boolean single) {
    if (single && Float.MIN_NORMAL <= value && value < 0x1p24) {
      return new BigDecimal(Float.toString((float) value));
    }
    if (value == 0 || (!single && Double.MIN_NORMAL <= value && value < 0x1p53)) {
      return BigDecimal.valueOf(value);
    }
    BigDecimal exact = new BigDecimal(value);
    double previous = single ? Math.nextDown((float) value) : Math.nextDown(value);
    BigDecimal below = new BigDecimal(value - previous).divide(BigDecimal.TWO);
    BigDecimal above =
        new BigDecimal(single ? Math.ulp((float) value) : Math.ulp(value)).divide(BigDecimal.TWO);
    for (int precision = 1; ; precision++) {
      BigDecimal rounded = exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
      BigDecimal error = rounded.subtract(exact);
      if (error.abs().compareTo(error.signum() < 0 ? below : above) < 0) {
        return rounded;
      }
    }
  }

  /** Whether {@code number} is a sign, if any, and then only ASCII digits and {@code others}. */
  private static boolean isPlain(String number, String others) {
    int start = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
    for (int i = start; i < number.length(); i++) {
      char c = number.charAt(i);
      if ((c < '0' || c > '9') && others.indexOf(c) < 0) {
        return false;
      }
    }
    return number.length() > start;
  }

  private static String name(DataType type) {
    return type.toString().toLowerCase(Locale.ROOT);
  }

  private static StowageException invalid(String type, String text) {
    return new StowageException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\"".formatted(type, text));
  }

  private static StowageException outOfRange(String message) {
    return new StowageException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
  }
}
