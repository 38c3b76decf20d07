package io.stowage.storage.external;

import io.stowage.columns.text.FastValueParser;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ValueConvention;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueTextFormat;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the text of one CSV cell may mean. {@code 1.249,90} is the number 1249.90, and shows that
 * the decimal mark is a comma. {@code 1,249} is 1249 with a decimal point and 1.249 with a decimal
 * comma, so the rest of its column must decide.
 *
 * @param readings the value as PostgreSQL spells it, under each convention that allows it. One that
 *     is the same under all is under {@link ValueConvention#UNDECIDED} alone.
 * @param usual the convention that this form has unless an option says otherwise, as the day comes
 *     first in 04.03.2026
 */
record CsvSpelling(
    Kind kind, Map<ValueConvention, String> readings, Optional<ValueConvention> usual) {
  CsvSpelling(Kind kind, Map<ValueConvention, String> readings) {
    this(kind, readings, Optional.empty());
  }

  /** The sorts of text. */
  enum Kind {
    BLANK,
    BOOLEAN,
    /** A DOUBLE holds it exactly. */
    WHOLE,
    /** Only a BIGINT does. */
    LONG_WHOLE,
    /** Only a DECIMAL does. */
    WIDE_WHOLE,
    FRACTION,
    /** A DOUBLE would lose digits. */
    LONG_FRACTION,
    NOT_FINITE,
    /** A whole number or a fraction, such as 1,249. */
    TWO_NUMBERS,
    /** Such as 123 456 789 or 10.100.200.123, which phone numbers and addresses look like too. */
    GROUPED_DIGITS,
    /** Such as 103,104,105. */
    NUMBER_OR_LIST,
    /** Such as 12 kg or $12. */
    NUMBER_WITH_UNIT,
    /** Such as 007 or +4930123456, which a number would not keep. */
    CODE,
    DATE,
    TIMESTAMP,
    INSTANT,
    /** A time whose zone has several meanings, as IST has, or may be none, as in 08:00-12:00. */
    ABBREVIATED_ZONE,
    /** Such as 1.2.2019. */
    DATE_OR_VERSION,
    /** A date with a year of two digits, which could be any of its parts. */
    SHORT_DATE,
    /** Such as n/a or #DIV/0!. */
    MISSING,
    WORD;

    static final Set<Kind> NUMBERS = EnumSet.range(WHOLE, NUMBER_WITH_UNIT);
    static final Set<Kind> MOMENTS = EnumSet.range(DATE, SHORT_DATE);

    /** Whether it is unlike the name of a column. */
    boolean isValue() {
      return this != BLANK && this != MISSING && this != WORD && this != NOT_FINITE;
    }

    boolean isLike(Kind other) {
      return this == other
          || (hasDigitsAlone() && other.hasDigitsAlone())
          || (MOMENTS.contains(this) && MOMENTS.contains(other));
    }

    private boolean hasDigitsAlone() {
      return NUMBERS.contains(this) || this == CODE;
    }
  }

  private static final CsvSpelling WORD = new CsvSpelling(Kind.WORD, Map.of());
  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int LONGEST_VALUE = 400;
  private static final Set<String> TRUTHS = Set.of("true", "false", "t", "f");
  private static final Pattern NOT_FINITE = Pattern.compile("[+-]?(?:nan|inf|infinity)");
  private static final Pattern MISSING =
      Pattern.compile(
          "n/?a|n\\.a\\.|null|none|nil|\\\\n|[-\u2013\u2014?.]|--+|#[a-z/0]++[!?]|#n/[av]|##+",
          Pattern.CASE_INSENSITIVE);

  static CsvSpelling plain(Kind kind, String text) {
    return new CsvSpelling(kind, Map.of(ValueConvention.UNDECIDED, text));
  }

  static CsvSpelling of(String cell) {
    String text = cell.strip();
    if (text.isEmpty()) {
      return new CsvSpelling(Kind.BLANK, Map.of());
    }
    if (text.length() > LONGEST_VALUE) {
      return WORD;
    }
    if (hasDigit(text)) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      Kind usual = plainKindOf(bytes, 0, bytes.length);
      if (usual == Kind.FRACTION) {
        return new CsvSpelling(usual, Map.of(ValueConvention.DECIMAL_POINT, text));
      }
      if (usual == Kind.WHOLE || Kind.MOMENTS.contains(usual)) {
        return plain(Objects.requireNonNull(usual), text);
      }
      Optional<CsvSpelling> common =
          CsvNumberSpelling.ofCommaFraction(text).or(() -> CsvDateSpelling.ofPaddedDate(text));
      if (common.isPresent()) {
        return common.get();
      }
      // 04.03.26 has a leading zero too.
      Optional<CsvSpelling> number = CsvNumberSpelling.of(text);
      Optional<CsvSpelling> value =
          number
              .filter(it -> it.kind != Kind.CODE)
              .or(() -> CsvDateSpelling.of(text))
              .or(() -> number);
      if (value.isPresent()) {
        return value.get();
      }
    }
    String lower = text.toLowerCase(Locale.ROOT);
    // PostgreSQL writes t and f, whereas T and F are codes.
    if (TRUTHS.contains(text.length() == 1 ? text : lower)) {
      return plain(Kind.BOOLEAN, text);
    }
    if (NOT_FINITE.matcher(lower).matches()) {
      return plain(Kind.NOT_FINITE, text);
    }
    return isMarker(text) ? new CsvSpelling(Kind.MISSING, Map.of()) : WORD;
  }

  /** Whether it stands for NULL among numbers and dates. */
  static boolean isMarker(String text) {
    return !text.isEmpty() && !Character.isDigit(text.charAt(0)) && MISSING.matcher(text).matches();
  }

  private static boolean hasDigit(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= '0' && text.charAt(at) <= '9') {
        return true;
      }
    }
    return false;
  }

  /**
   * The kind of a cell that is written as PostgreSQL would, found without making a string of it.
   * Null for any other cell.
   */
  static @Nullable Kind plainKindOf(byte[] bytes, int from, int to) {
    Kind number = CsvNumberSpelling.plainKindOf(bytes, from, to);
    if (number != Kind.WORD) {
      return number;
    }
    if (to - from < DATE_LENGTH) {
      boolean isCapital = to - from == 1 && bytes[from] < 'a';
      return !isCapital && isPlain(DataType.BOOLEAN, bytes, from, to) ? Kind.BOOLEAN : null;
    }
    if (isPlain(DataType.TIMESTAMP, bytes, from, to)) {
      return to - from == DATE_LENGTH ? Kind.DATE : Kind.TIMESTAMP;
    }
    boolean isInstant =
        bytes[to - 1] == 'Z'
            ? to - 1 - from > DATE_LENGTH && isPlain(DataType.TIMESTAMP, bytes, from, to - 1)
            : isPlain(DataType.TIMESTAMPTZ, bytes, from, to);
    return isInstant ? Kind.INSTANT : null;
  }

  private static boolean isPlain(DataType type, byte[] bytes, int from, int to) {
    return FastValueParser.read(type, bytes, from, to) != FastValueParser.NOT_PARSED;
  }

  static boolean parses(DataType type, String text) {
    try {
      var _ = ValueTextFormat.parse(type, text);
      return true;
    } catch (StowageException _) {
      return false;
    }
  }

  /** The convention that it proves, since no other allows it. */
  Optional<ValueConvention> evidence() {
    return readings.size() == 1 && usual.isEmpty() && kind != Kind.SHORT_DATE
        ? readings.keySet().stream().filter(it -> it != ValueConvention.UNDECIDED).findAny()
        : Optional.empty();
  }

  /** Empty if the convention does not allow it, or does not choose among its readings. */
  Optional<String> under(ValueConvention convention) {
    String same = readings.get(ValueConvention.UNDECIDED);
    return same != null
        ? Optional.of(same)
        : (convention == ValueConvention.UNDECIDED ? evidence() : Optional.of(convention))
            .map(readings::get);
  }
}
