package io.stowage.columns.time;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats TIMESTAMPs by a TO_CHAR pattern. */
public final class TimestampFormatter {
  /** Quoted text, a keyword with its modifiers, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          "(?<quoted>[^"]*)"?
          | (?<bare>FM|fm)? (?:
              (?<name>MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|AM|PM|am|pm|BC|AD|bc|ad)
            | (?<number>(?i:YYYY|YYY|YY|Y|IYYY|IW|ID|CC|Q|MM|WW|W|DDD|DD|D|J
                           |HH24|HH12|HH|MI|SSSSS?|SS|MS|US)) (?<ordinal>TH|th)? )
          | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  /** Full names are padded to the longest: "September" and "Wednesday". */
  private static final int NAME_WIDTH = 9;

  private static final int LONGEST_PATTERN = 10_000;

  private final List<LongFunction<String>> parts = new ArrayList<>();

  public TimestampFormatter(String pattern) {
    if (pattern.length() > LONGEST_PATTERN) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a pattern of to_char may have %d characters at most; use a shorter one"
              .formatted(LONGEST_PATTERN));
    }
    Matcher token = TOKEN.matcher(pattern);
    while (token.find()) {
      boolean padded = token.group("bare") == null;
      if (token.group("name") != null) {
        parts.add(name(token.group("name"), padded));
      } else if (token.group("number") != null) {
        parts.add(number(token.group("number"), padded, token.group("ordinal")));
      } else {
        String literal = Objects.requireNonNullElse(token.group("quoted"), token.group());
        parts.add(_ -> literal);
      }
    }
  }

  public String format(long timestamp) {
    StringBuilder text = new StringBuilder();
    for (LongFunction<String> part : parts) {
      text.append(part.apply(timestamp));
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
      case "YYYY" -> Digits.of(4, "year").then(Math::abs);
      case "YYY" -> Digits.of(3, "year").then(year -> Math.abs(year % 1000));
      case "YY" -> Digits.of(2, "year").then(year -> Math.abs(year % 100));
      case "Y" -> Digits.of(1, "year").then(year -> Math.abs(year % 10));
      case "IYYY" -> Digits.of(4, "isoyear").then(Math::abs);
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
      case "MS" -> Digits.of(3, "milliseconds").then(millis -> millis % 1000);
      case "US" -> Digits.of(6, "second").then(micros -> micros % DateTimeArithmetic.SECOND);
      default ->
          new Digits(
              1, time -> Math.floorMod(time, DateTimeArithmetic.DAY) / DateTimeArithmetic.SECOND);
    };
  }

  private static LongFunction<String> number(
      String keyword, boolean padded, @Nullable String ordinal) {
    Digits digits = digits(keyword.toUpperCase(Locale.ROOT));
    return time -> {
      long value = digits.value().applyAsLong(time);
      String text = Long.toString(value);
      String zeros = padded ? "0".repeat(Math.max(0, digits.width() - text.length())) : "";
      return zeros + text + (ordinal == null ? "" : inCaseOf(ordinal, ordinalSuffix(value)));
    };
  }

  private static LongFunction<String> name(String keyword, boolean padded) {
    String upper = keyword.toUpperCase(Locale.ROOT);
    LongFunction<String> full =
        switch (upper) {
          case "MONTH", "MON" ->
              time -> Month.of(GregorianDateMath.month(DateTimeArithmetic.toDate(time))).name();
          case "DAY", "DY" ->
              time ->
                  DayOfWeek.of(GregorianDateMath.isoWeekday(DateTimeArithmetic.toDate(time)))
                      .name();
          case "AM", "PM" ->
              time ->
                  Math.floorMod(time, DateTimeArithmetic.DAY) < DateTimeArithmetic.DAY / 2
                      ? "AM"
                      : "PM";
          default ->
              time -> GregorianDateMath.year(DateTimeArithmetic.toDate(time)) > 0 ? "AD" : "BC";
        };
    boolean spelledOut = upper.equals("MONTH") || upper.equals("DAY");
    return time -> {
      String name = inCaseOf(keyword, full.apply(time));
      if (!spelledOut) {
        return name.substring(0, Math.min(name.length(), 3));
      }
      return padded ? name + " ".repeat(NAME_WIDTH - name.length()) : name;
    };
  }

  private static String ordinalSuffix(long value) {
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
