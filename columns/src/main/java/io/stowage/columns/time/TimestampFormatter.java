package io.stowage.columns.time;

import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats TIMESTAMPs by a TO_CHAR pattern. */
public final class TimestampFormatter {
  private static final String NAMES =
      "MONTH|MON|DAY|DY|A\\.M\\.|P\\.M\\.|AM|PM|B\\.C\\.|A\\.D\\.|BC|AD|RM|FX";
  private static final String NUMBERS =
      "Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IDDD|IW|ID|I|CC|Q|MM|WW|W|DDD|DD|D|J|HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]";

  /**
   * A keyword with its modifiers, quoted text, or any other character. These are all of
   * PostgreSQL's keywords.
   */
  private static final Pattern TOKEN =
      Pattern.compile(
"""
(?<prefix>FM|fm|TM|tm)?+
(?: (?: (?<zone>TZ[HM]?|tz[hm]?|OF|of) | (?<name>Month|Mon|Day|Dy|%s|%s) | (?<number>%s|%s) ) (?: (?<ordinal>TH|th) | SP )?
  | "(?<quoted> (?: \\\\. | [^"] )*+ )"?
  | (?: \\\\ (?=") )? (?<other>.)
  | \\z )
"""
              .formatted(
                  NAMES, NAMES.toLowerCase(Locale.ROOT), NUMBERS, NUMBERS.toLowerCase(Locale.ROOT)),
          Pattern.COMMENTS | Pattern.DOTALL);

  static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  /** Full names are padded to the longest: "September" and "Wednesday". */
  private static final int NAME_WIDTH = 9;

  private static final int LONGEST_PATTERN = 10_000;

  private final List<ObjLongConsumer<StringBuilder>> parts = new ArrayList<>();

  /** The seconds by which the zone of the value that is being written is ahead of UTC. */
  private long offset;

  /** Each match has one of the groups of {@link #TOKEN}, or is the empty end. */
  static Matcher tokensOf(String pattern) {
    if (pattern.length() > LONGEST_PATTERN) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a pattern of to_char may have %d characters at most; use a shorter one"
              .formatted(LONGEST_PATTERN));
    }
    return TOKEN.matcher(pattern);
  }

  static String literalOf(Matcher token) {
    return token.group("quoted") == null
        ? Objects.requireNonNullElse(token.group("other"), "")
        : token.group("quoted").replaceAll("(?s)\\\\(.)", "$1");
  }

  /** The pattern with TZ replaced by the abbreviation of a zone, which is asked for only then. */
  public static String withZoneName(String pattern, Supplier<String> name) {
    return tokensOf(pattern)
        .replaceAll(
            token ->
                Matcher.quoteReplacement(
                    "TZ".equalsIgnoreCase(token.group("zone"))
                        ? '"' + inCaseOf(token.group("zone"), name.get()) + '"'
                        : token.group()));
  }

  /** Whether a pattern has TZH, TZM or OF. */
  public static boolean hasOffset(String pattern) {
    return tokensOf(pattern).results().anyMatch(token -> token.group("zone") != null);
  }

  /** The pattern has no TZ. */
  public TimestampFormatter(String pattern) {
    Matcher token = tokensOf(pattern);
    while (token.find()) {
      String prefix =
          Objects.requireNonNullElse(token.group("prefix"), "").toUpperCase(Locale.ROOT);
      if (token.group("zone") != null) {
        String keyword = token.group("zone").toUpperCase(Locale.ROOT);
        parts.add((text, _) -> appendOffset(text, keyword));
      } else if (token.group("name") != null) {
        LongFunction<String> name = name(token.group("name"), prefix);
        parts.add((text, time) -> text.append(name.apply(time)));
      } else if (token.group("number") != null) {
        parts.add(number(token.group("number"), !prefix.equals("FM"), token.group("ordinal")));
      } else {
        String literal = literalOf(token);
        parts.add((text, _) -> text.append(literal));
      }
    }
  }

  private void appendOffset(StringBuilder text, String keyword) {
    long hours = Math.abs(offset) / 3600;
    long minutes = Math.abs(offset) / 60 % 60;
    if (!keyword.equals("TZM")) {
      text.append(offset < 0 ? '-' : '+').append(hours / 10).append(hours % 10);
    }
    if (keyword.equals("TZM") || (keyword.equals("OF") && minutes != 0)) {
      text.append(keyword.equals("OF") ? ":" : "").append(minutes / 10).append(minutes % 10);
    }
  }

  public String format(long timestamp) {
    return format(timestamp, 0);
  }

  public String format(long timestamp, long offsetSeconds) {
    offset = offsetSeconds;
    StringBuilder text = new StringBuilder(32);
    for (ObjLongConsumer<StringBuilder> part : parts) {
      part.accept(text, timestamp);
    }
    return text.toString();
  }

  private record Digits(int width, LongUnaryOperator value) {
    static Digits of(int width, String field) {
      return new Digits(width, DateTimeFields.ofTimestamp(field));
    }

    Digits then(LongUnaryOperator change) {
      return new Digits(width, value.andThen(change));
    }
  }

  private static Digits digits(String keyword) {
    return switch (keyword) {
      case "YYYY", "Y,YYY" -> Digits.of(4, "year").then(Math::abs);
      case "YYY" -> Digits.of(3, "year").then(year -> Math.abs(year % 1000));
      case "YY" -> Digits.of(2, "year").then(year -> Math.abs(year % 100));
      case "Y" -> Digits.of(1, "year").then(year -> Math.abs(year % 10));
      case "IYYY" -> Digits.of(4, "isoyear").then(Math::abs);
      case "IYY", "IY", "I" ->
          Digits.of(keyword.length(), "isoyear")
              .then(year -> Math.abs(year) % Math.powExact(10, keyword.length()));
      case "IDDD" ->
          new Digits(
              3,
              time ->
                  DateTimeFields.ofTimestamp("week").applyAsLong(time) * 7
                      - 7
                      + DateTimeFields.ofTimestamp("isodow").applyAsLong(time));
      case "IW" -> Digits.of(2, "week");
      case "ID" -> Digits.of(1, "isodow");
      case "CC" -> Digits.of(2, "century");
      case "Q" -> Digits.of(1, "quarter");
      case "MM" -> Digits.of(2, "month");
      case "WW" -> Digits.of(2, "doy").then(day -> (day + 6) / 7);
      case "W" -> Digits.of(1, "day").then(day -> (day + 6) / 7);
      case "DDD" -> Digits.of(3, "doy");
      case "DD" -> Digits.of(2, "day");
      case "D" -> Digits.of(1, "dow").then(day -> day + 1);
      case "J" -> Digits.of(1, "julian");
      case "HH24" -> Digits.of(2, "hour");
      case "HH12", "HH" -> Digits.of(2, "hour").then(hour -> (hour + 11) % 12 + 1);
      case "MI" -> Digits.of(2, "minute");
      case "SS" -> Digits.of(2, "second").then(micros -> micros / DateTimeArithmetic.SECOND);
      case "MS" -> fraction(3);
      case "US" -> fraction(6);
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(keyword.charAt(2) - '0');
      default ->
          new Digits(
              1, time -> Math.floorMod(time, DateTimeArithmetic.DAY) / DateTimeArithmetic.SECOND);
    };
  }

  private static Digits fraction(int places) {
    return Digits.of(places, "second")
        .then(micros -> micros % DateTimeArithmetic.SECOND / Math.powExact(10, 6 - places));
  }

  private static ObjLongConsumer<StringBuilder> number(
      String written, boolean padded, @Nullable String ordinal) {
    String keyword = written.toUpperCase(Locale.ROOT);
    Digits digits = digits(keyword);
    int width = padded || keyword.matches("MS|US|FF.|Y,YYY") ? digits.width() : 0;
    boolean hasComma = keyword.equals("Y,YYY");
    return (text, time) -> {
      long value = digits.value().applyAsLong(time);
      if (value < 0) {
        text.append('-');
      }
      for (int length = Math.max(1, UnscaledRegister.digitsIn(Math.abs(value)));
          length < width;
          length++) {
        text.append('0');
      }
      text.append(Math.abs(value));
      if (hasComma) {
        text.insert(text.length() - 3, ',');
      }
      if (ordinal != null) {
        text.append(inCaseOf(ordinal, ordinalSuffix(Math.abs(value))));
      }
    };
  }

  private static LongFunction<String> name(String written, String prefix) {
    String keyword = written.replace(".", "");
    String upper = keyword.toUpperCase(Locale.ROOT);
    LongFunction<String> full =
        switch (upper) {
          case "MONTH", "MON" ->
              time -> Month.of(GregorianDateMath.month(DateTimeArithmetic.toDate(time))).name();
          case "DAY", "DY" ->
              time ->
                  DayOfWeek.of(GregorianDateMath.isoWeekday(DateTimeArithmetic.toDate(time)))
                      .name();
          case "RM" ->
              time ->
                  ROMAN_MONTHS.get(GregorianDateMath.month(DateTimeArithmetic.toDate(time)) - 1);
          case "FX" -> _ -> "";
          case "AM", "PM" ->
              time ->
                  Math.floorMod(time, DateTimeArithmetic.DAY) < DateTimeArithmetic.DAY / 2
                      ? "AM"
                      : "PM";
          default ->
              time -> GregorianDateMath.year(DateTimeArithmetic.toDate(time)) > 0 ? "AD" : "BC";
        };
    LongFunction<String> name = time -> inCaseOf(keyword, full.apply(time));
    return switch (upper) {
      case "MONTH", "DAY" -> prefix.isEmpty() ? padded(name, NAME_WIDTH) : name;
      case "MON", "DY" -> time -> name.apply(time).substring(0, 3);
      case "RM" -> prefix.equals("FM") ? name : padded(name, "VIII".length());
      default -> written.contains(".") ? time -> name.apply(time).replaceAll("\\w", "$0.") : name;
    };
  }

  private static LongFunction<String> padded(LongFunction<String> name, int width) {
    return time -> {
      String text = name.apply(time);
      return text + " ".repeat(width - text.length());
    };
  }

  /** ST, ND, RD or TH, for a number that is not negative. */
  public static String ordinalSuffix(long value) {
    int last = value / 10 % 10 == 1 ? 0 : (int) (value % 10);
    return switch (last) {
      case 1 -> "ST";
      case 2 -> "ND";
      case 3 -> "RD";
      default -> "TH";
    };
  }

  /** An upper-case word, written as the keyword is: MON, Mon or mon. */
  private static String inCaseOf(String keyword, String word) {
    if (Character.isUpperCase(keyword.charAt(1))) {
      return word;
    }
    String lower = word.toLowerCase(Locale.ROOT);
    return Character.isUpperCase(keyword.charAt(0)) ? word.charAt(0) + lower.substring(1) : lower;
  }
}
