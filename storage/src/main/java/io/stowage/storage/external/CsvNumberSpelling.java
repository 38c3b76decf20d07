package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DECIMAL_COMMA;
import static io.stowage.model.external.ValueConvention.DECIMAL_POINT;

import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads numbers with either decimal mark, and with marks between their thousands. */
final class CsvNumberSpelling {
  /** A DOUBLE tells apart all numbers of so many digits. */
  static final int SAFE_DIGITS = 15;

  private static final int LONG_DIGITS = 18;

  /** More digits are a code, such as that of a parcel. */
  static final int MOST_DIGITS = 38;

  private static final Pattern WITH_POINT = numbers("\\.", ",");
  private static final Pattern WITH_COMMA = numbers(",", "\\.");

  private static final Pattern CODE =
      Pattern.compile(
          "[+-]?0\\d[\\d .,]*+|\\+[\\d ]{7,}+|\\d++E\\d++|\\d{%d,}+".formatted(MOST_DIGITS + 1));

  private static final Pattern GROUPED =
      Pattern.compile("\\d{1,3}(?:(?: \\d{3})++|(?:\\.\\d{3}){2,}+)");

  private static final Pattern LIST = Pattern.compile("\\d++(?:,\\d++){2,}+");
  private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "CHF");

  private static final Pattern WITH_UNIT =
      Pattern.compile(
          """
          -?{money}\\h?-?{n} | -?{n}\\h?{money} | \\({money}?{n}\\) | {n}-
          | -?{n}\\h?% | -?{n}\\h(?:g|t|m|l|h) | -?{n}\\h?(?i:kgs?|lbs?|oz|km|cm|mm|ml|m[23\u00B2\u00B3]|pcs)"""
              .replace(
                  "{money}", "(?:\\p{Sc}|(?<![A-Z])(?:%s))".formatted(String.join("|", CURRENCIES)))
              .replace("{n}", "(?!0\\d)\\d(?:[\\d.,'\\h]*\\d)?"),
          Pattern.COMMENTS);

  private CsvNumberSpelling() {}

  /** The groups are the sign, the whole part, the fraction's digits and the exponent. */
  private static Pattern numbers(String mark, String thousands) {
    String spaced = "[1-9]\\d{0,2}(?:[ '\u2019\u00A0\u2009\u202F]\\d{3})++";
    String marked =
        "[1-9]\\d{0,2}(?:%1$s\\d{3})++|[1-9]\\d?(?:%1$s\\d\\d(?=%1$s))++%1$s\\d{3}"
            .formatted(thousands);
    return Pattern.compile(
        "([-+\u2212]?)(0|[1-9]\\d*+|%s|%s|(?=%s\\d))(?:%3$s(\\d*+))?([eE][-+]?\\d{1,3})?"
            .formatted(spaced, marked, mark));
  }

  static Optional<CsvSpelling> of(String text) {
    if (Character.isLetter(text.charAt(0)) && CURRENCIES.stream().noneMatch(text::startsWith)) {
      return Optional.empty();
    }
    if (CODE.matcher(text).matches()) {
      return Optional.of(new CsvSpelling(Kind.CODE, Map.of()));
    }
    Map<ValueConvention, String> readings = new EnumMap<>(ValueConvention.class);
    read(WITH_POINT, text).ifPresent(plain -> readings.put(DECIMAL_POINT, plain));
    read(WITH_COMMA, text).ifPresent(plain -> readings.put(DECIMAL_COMMA, plain));
    if (readings.isEmpty()) {
      return WITH_UNIT.matcher(text).matches()
          ? Optional.of(new CsvSpelling(Kind.NUMBER_WITH_UNIT, Map.of()))
          : Optional.empty();
    }
    String plain = readings.values().iterator().next();
    if (!readings.values().stream().allMatch(plain::equals)) {
      return Optional.of(new CsvSpelling(Kind.TWO_NUMBERS, readings));
    }
    Kind kind =
        GROUPED.matcher(text).matches()
            ? Kind.GROUPED_DIGITS
            : LIST.matcher(text).matches() ? Kind.NUMBER_OR_LIST : kindOf(plain);
    return Optional.of(
        readings.size() == 1 ? new CsvSpelling(kind, readings) : CsvSpelling.plain(kind, plain));
  }

  /**
   * Gives what {@link #of} would for a short number such as 12,5, without a pattern. Empty for any
   * other text.
   */
  static Optional<CsvSpelling> ofCommaFraction(String text) {
    if (text.indexOf(',') < 0 || text.length() > SAFE_DIGITS) {
      return Optional.empty();
    }
    String plain = text.replace(',', '.');
    byte[] bytes = plain.getBytes(StandardCharsets.UTF_8);
    Kind kind = plainKindOf(bytes, 0, bytes.length);
    if (kind == Kind.TWO_NUMBERS) {
      return Optional.of(
          new CsvSpelling(
              kind, Map.of(DECIMAL_COMMA, plain, DECIMAL_POINT, text.replace(",", ""))));
    }
    return kind == Kind.FRACTION
        ? Optional.of(new CsvSpelling(kind, Map.of(DECIMAL_COMMA, plain)))
        : Optional.empty();
  }

  private static Optional<String> read(Pattern numbers, String text) {
    Matcher parts = numbers.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    StringBuilder plain = new StringBuilder();
    if (!parts.group(1).isEmpty() && !parts.group(1).equals("+")) {
      plain.append('-');
    }
    for (int at = parts.start(2); at < parts.end(2); at++) {
      if (Character.isDigit(text.charAt(at))) {
        plain.append(text.charAt(at));
      }
    }
    if (parts.group(3) != null) {
      plain.append('.').append(parts.group(3));
    }
    return Optional.of(plain.append(parts.group(4) == null ? "" : parts.group(4)).toString());
  }

  /** For a number as PostgreSQL spells it. */
  static Kind kindOf(String plain) {
    if (plain.indexOf('.') >= 0 || plain.indexOf('e') >= 0 || plain.indexOf('E') >= 0) {
      double nearest = Double.parseDouble(plain);
      boolean isInRange =
          Double.isFinite(nearest) && (nearest != 0 || new BigDecimal(plain).signum() == 0);
      return !isInRange
          ? Kind.WORD
          : keepsDigits(nearest, plain) ? Kind.FRACTION : Kind.LONG_FRACTION;
    }
    if (plain.length() <= SAFE_DIGITS) {
      return Kind.WHOLE;
    }
    return new BigInteger(plain).bitLength() < Long.SIZE ? Kind.LONG_WHOLE : Kind.WIDE_WHOLE;
  }

  /** Whether a text is a way to print the DOUBLE nearest to it, so that no digit is lost. */
  private static boolean keepsDigits(double nearest, String text) {
    if (text.length() <= SAFE_DIGITS || text.equals(Double.toString(nearest))) {
      return true;
    }
    BigDecimal written = new BigDecimal(text).stripTrailingZeros();
    return written.compareTo(BigDecimal.valueOf(nearest)) == 0
        || written.compareTo(
                new BigDecimal(nearest)
                    .round(new MathContext(written.precision(), RoundingMode.HALF_EVEN)))
            == 0;
  }

  /**
   * The kind of an optional minus and digits with at most one point, and {@link Kind#WORD} for
   * anything else or where it is not sure.
   */
  static Kind plainKindOf(byte[] bytes, int from, int to) {
    int start = from < to && bytes[from] == '-' ? from + 1 : from;
    int point = to;
    for (int at = start; at < to; at++) {
      if (bytes[at] == '.' && point == to) {
        point = at;
      } else if (bytes[at] < '0' || bytes[at] > '9') {
        return Kind.WORD;
      }
    }
    if (point == start || (bytes[start] == '0' && point > start + 1)) {
      return Kind.WORD;
    }
    if (point == to) {
      return to - from <= SAFE_DIGITS
          ? Kind.WHOLE
          : to - start <= LONG_DIGITS ? Kind.LONG_WHOLE : Kind.WORD;
    }
    if (to - from > SAFE_DIGITS) {
      return kindOf(new String(bytes, from, to - from, StandardCharsets.ISO_8859_1));
    }
    boolean mayBeThousands = to - point == 4 && point - start <= 3 && bytes[start] != '0';
    return mayBeThousands ? Kind.TWO_NUMBERS : Kind.FRACTION;
  }
}
