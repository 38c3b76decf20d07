package io.stowage.columns.time;

import io.stowage.columns.time.ParsedTimeFields.Part;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads TIMESTAMPs by a pattern of TO_TIMESTAMP or TO_DATE, as leniently as PostgreSQL. With {@code
 * DD.MM.YYYY HH24:MI} it reads {@code 1/2/2024}: any punctuation serves for the pattern's, a field
 * needs all its digits only if another follows it directly, and the text may end after any field.
 */
public final class TimestampParser {
  private static final List<String> MONTHS = Stream.of(Month.values()).map(Month::name).toList();
  private static final List<String> DAYS =
      IntStream.range(0, 7).mapToObj(day -> DayOfWeek.SUNDAY.plus(day).name()).toList();
  private static final List<String> ROMAN_MONTHS = TimestampFormatter.ROMAN_MONTHS.reversed();
  private static final List<String> HALVES = List.of("AM", "PM", "A.M.", "P.M.");
  private static final List<String> ERAS = List.of("AD", "BC", "A.D.", "B.C.");
  private static final int WHOLE = Integer.MAX_VALUE;

  /**
   * A keyword in upper case, or else one character of the pattern.
   *
   * @param isFree whether a number may have any count of digits, whatever follows it
   */
  private record Step(
      String text,
      Kind kind,
      boolean isFree,
      boolean hasSuffix,
      boolean isIso,
      boolean isGregorian) {}

  private enum Kind {
    NUMBER,
    NAME,
    SEPARATOR,
    TEXT
  }

  private final String pattern;
  private final Step[] steps;
  private final ParsedTimeFields fields = new ParsedTimeFields();

  // The text that is being read.
  private String text = "";
  private int at;
  private int step;
  private boolean isExact;
  private int zoneSign;
  private int places;

  /** How many more characters have been skipped since the last field than the pattern had. */
  private int skipped;

  public TimestampParser(String pattern) {
    this.pattern = pattern;
    List<Step> all = new ArrayList<>();
    for (Matcher token = TimestampFormatter.tokensOf(pattern); token.find(); ) {
      Optional<String> keyword =
          Stream.of("number", "name", "zone").map(token::group).filter(Objects::nonNull).findAny();
      if (keyword.isPresent()) {
        all.add(keyword(keyword.get().toUpperCase(Locale.ROOT), token));
      } else {
        for (char character : TimestampFormatter.literalOf(token).toCharArray()) {
          Kind kind =
              token.group("quoted") == null && isSeparator(character) ? Kind.SEPARATOR : Kind.TEXT;
          all.add(new Step(String.valueOf(character), kind, false, false, false, false));
        }
      }
    }
    steps = all.toArray(Step[]::new);
  }

  private static Step keyword(String word, Matcher token) {
    if (word.equals("TZ") || word.equals("OF")) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          word + " is only for to_char; read an offset with TZH:TZM");
    }
    return new Step(
        word,
        token.group("number") != null || word.equals("TZM") ? Kind.NUMBER : Kind.NAME,
        "FM".equalsIgnoreCase(token.group("prefix")),
        token.group("ordinal") != null,
        word.startsWith("I"),
        word.matches("Y.*|MM|MON.*|RM|DDD?|WW?|D"));
  }

  /** The time as it is written, whatever offset follows it. */
  public long parse(String written) {
    text = written;
    at = 0;
    skipped = 0;
    zoneSign = 0;
    places = 6;
    isExact = false;
    fields.clear(written);
    for (step = 0; step < steps.length && at < text.length(); step++) {
      take(steps[step]);
    }
    long unit = Math.powExact(10, 6 - places);
    return places == 6
        ? fields.timestamp()
        : Math.floorDiv(fields.timestamp() + unit / 2, unit) * unit;
  }

  /** The offset of the text that was parsed last, in microseconds ahead of UTC, if it had one. */
  public OptionalLong offset() {
    long minutes =
        60L * fields.within(fields.get(Part.ZONE_HOUR), 0, 15)
            + fields.within(fields.get(Part.ZONE_MINUTE), 0, 59);
    return zoneSign == 0
        ? OptionalLong.empty()
        : OptionalLong.of(TimeUnit.MINUTES.toMicros(zoneSign * minutes));
  }

  private void take(Step next) {
    boolean isField = next.kind() == Kind.NUMBER || next.kind() == Kind.NAME;
    isExact |= next.kind() == Kind.NAME && next.text().equals("FX");
    if (!isExact && (isField || step == 0)) {
      skipped += skipSpaces();
    }
    if (isField) {
      fields.isIso |= next.isIso();
      fields.isGregorian |= next.isGregorian();
      readField(next.text());
      at = Math.min(text.length(), at + (next.hasSuffix() ? 2 : 0));
      skipped = isExact ? skipped : skipSpaces();
    } else if (isExact || (next.kind() == Kind.SEPARATOR ? isSeparator(peek()) : skipped <= 0)) {
      at++;
    } else {
      skipped--;
    }
  }

  private void readField(String keyword) {
    switch (keyword) {
      case "YYYY", "IYYY" -> fields.set(Part.YEAR, number(4));
      case "YYY", "YY", "Y", "IYY", "IY", "I" -> shortYear(keyword.length());
      case "Y,YYY" -> {
        int thousands = digits(text.length());
        at++;
        fields.set(Part.YEAR, 1000 * fields.within(thousands, 0, 1000) + digits(at + 3));
      }
      case "CC" -> fields.set(Part.CENTURY, number(2));
      case "MM" -> fields.set(Part.MONTH, number(2));
      case "MONTH" -> fields.set(Part.MONTH, 1 + name(MONTHS, WHOLE));
      case "MON" -> fields.set(Part.MONTH, 1 + name(MONTHS, 3));
      case "RM" -> fields.set(Part.MONTH, 12 - name(ROMAN_MONTHS, WHOLE));
      case "DD" -> fields.set(Part.DAY, number(2));
      case "DDD", "IDDD" -> fields.set(Part.DAY_OF_YEAR, number(3));
      case "DAY" -> fields.set(Part.WEEKDAY, 1 + name(DAYS, WHOLE));
      case "DY" -> fields.set(Part.WEEKDAY, 1 + name(DAYS, 3));
      case "D" -> fields.set(Part.WEEKDAY, number(1));
      case "ID" -> fields.set(Part.WEEKDAY, Math.min(number(1), 7) % 7 + 1);
      case "WW", "IW" -> fields.set(Part.WEEK, number(2));
      case "W" -> fields.set(Part.WEEK_OF_MONTH, number(1));
      case "Q" -> fields.set(Part.QUARTER, number(1));
      case "J" -> fields.set(Part.JULIAN_DAY, number(1));
      case "HH24" -> fields.set(Part.HOUR, number(2));
      case "HH", "HH12" -> ofTwelveHours(Part.HOUR, number(2));
      case "AM", "PM", "A.M.", "P.M." -> ofTwelveHours(Part.PM, name(HALVES, WHOLE) % 2);
      case "AD", "BC", "A.D.", "B.C." -> fields.set(Part.BC, name(ERAS, WHOLE) % 2);
      case "MI" -> fields.set(Part.MINUTE, number(2));
      case "SS" -> fields.set(Part.SECOND, number(2));
      case "SSSS", "SSSSS" -> fields.set(Part.SECOND_OF_DAY, number(keyword.length()));
      case "MS" -> fields.set(Part.MILLISECOND, fraction(3, 3));
      case "US" -> fields.set(Part.MICROSECOND, fraction(6, 6));
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        places = keyword.charAt(2) - '0';
        fields.set(Part.MICROSECOND, fraction(places, 6));
      }
      case "TZH" -> zoneHours();
      case "TZM" -> {
        zoneSign = zoneSign == 0 ? 1 : zoneSign;
        fields.set(Part.ZONE_MINUTE, number(2));
      }
      default -> {}
    }
  }

  private void ofTwelveHours(Part part, int value) {
    fields.hasTwelveHours = true;
    fields.set(part, value);
  }

  /** The year is the one nearest to 2020 that ends in these digits. */
  private void shortYear(int width) {
    int start = at;
    int year = number(width);
    int added = year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
    fields.set(Part.YEAR, at - start < 4 ? year + added : year);
    fields.hasShortYear = width <= 2;
  }

  /** A minus sign may have been taken for a separator. */
  private void zoneHours() {
    boolean isSigned = peek() == '+' || peek() == '-' || peek() == ' ';
    at += isSigned ? 1 : 0;
    zoneSign = (isSigned || skipped > 0) && text.charAt(at - 1) == '-' ? -1 : 1;
    fields.set(Part.ZONE_HOUR, number(2));
  }

  private int fraction(int width, int scale) {
    int start = at;
    int value = number(width);
    return value * Math.powExact(10, Math.max(0, scale - (at - start)));
  }

  private int number(int width) {
    skipSpaces();
    Step own = steps[step];
    boolean touchesNext =
        step + 1 < steps.length
            && (steps[step + 1].kind() == Kind.NUMBER || isDigit(steps[step + 1].text().charAt(0)));
    if (own.isFree() || own.hasSuffix() || !touchesNext) {
      return digits(text.length());
    }
    int end = at + width;
    int value = digits(end);
    if (at < end) {
      throw misfit();
    }
    return value;
  }

  private int digits(int end) {
    int sign = peek() == '-' ? -1 : 1;
    at += peek() == '-' || peek() == '+' ? 1 : 0;
    int start = at;
    long value = 0;
    while (at < end && isDigit(peek())) {
      value = fields.within(10 * value + text.charAt(at++) - '0', 0, Integer.MAX_VALUE);
    }
    if (at == start) {
      throw misfit();
    }
    return sign * (int) value;
  }

  /** The position of the name whose first letters come next. */
  private int name(List<String> names, int letters) {
    for (int i = 0; i < names.size(); i++) {
      int length = Math.min(letters, names.get(i).length());
      if ((peek() & ~' ') == names.get(i).charAt(0)
          && text.regionMatches(true, at, names.get(i), 0, length)) {
        at += length;
        return i;
      }
    }
    throw misfit();
  }

  private int skipSpaces() {
    int start = at;
    while (isSpace(peek())) {
      at++;
    }
    return at - start;
  }

  private char peek() {
    return at < text.length() ? text.charAt(at) : '\0';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isSpace(char character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static boolean isSeparator(char character) {
    return isSpace(character)
        || (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  private StowageException misfit() {
    return fields.invalid("does not fit the pattern " + pattern);
  }
}
