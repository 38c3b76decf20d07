package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats dates, times and timestamps in PostgreSQL's ISO style. */
final class DateTimeTextFormat {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** The form that PostgreSQL writes, with the greatest digit that each place may have. */
  private static final String USUAL = "9999-19-39 29:59:59.999999";

  private static final int DATE_END = USUAL.indexOf(' ');
  private static final int SECONDS_END = USUAL.indexOf('.');

  /**
   * Only a TIMESTAMPTZ takes notice of the zone. SAT looks like one, but is the day of the week.
   */
  private static final Pattern MOMENT =
      Pattern.compile(
          """
          (?<year>\\d{4,9}) (?<mark>[-/]) (?<month>\\d\\d?) \\k<mark> (?<day>\\d\\d?+) (?!\\k<mark>)
          (?: (?:T|\\s+) (?<hour>\\d\\d?) : (?<minute>\\d\\d?)
              (?: : (?<second>\\d\\d?) (?<fraction>\\.\\d*)? )? (?: \\s* (?<half>AM|PM) \\b )? )?
          (?: \\s* (?<early>BC|AD) )?
          (?: \\s* (?: SAT | (?<zone> Z | ZULU | UTC? | GMT | MSK | [A-Z]{2,3}T | [A-Z]+ / [A-Z_/-]+ )
                     | (?<sign>[+-]) (?<hours>\\d\\d?) (?: :? (?<minutes>\\d\\d) (?: : (?<seconds>\\d\\d) )? )?
                     ) )?
          (?: \\s+ (?<late>BC|AD) )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final Pattern COMPACT_DATE =
      Pattern.compile("^(\\d{4}|\\d\\d)(\\d\\d)(\\d\\d)(?![\\d/.-])");

  private static final Pattern COMPACT_TIME =
      Pattern.compile("^(\\d\\d)(\\d\\d)(\\d\\d)?(?![\\d:/])(?!-\\d\\d?-)");
  private static final Pattern CLOCK = Pattern.compile("^[Tt]?(?=\\d\\d?:)");

  private DateTimeTextFormat() {}

  /** A date and a time of day. The match is kept for the sake of any zone that followed them. */
  private record Moment(long day, long microOfDay, Optional<Matcher> parts) {
    Moment(long day, long microOfDay) {
      this(day, microOfDay, Optional.empty());
    }
  }

  static long parseDate(String text) {
    return withoutZone("date", text, text).day();
  }

  static long parseTimestamp(String text) {
    return microsOf(withoutZone("timestamp", text, text), text);
  }

  /** A date before the time of day has no effect. */
  static long parseTime(String text) {
    if (text.trim().equalsIgnoreCase("allballs")) {
      return 0;
    }
    String clock =
        COMPACT_TIME
            .matcher(text.trim())
            .replaceFirst(time -> time.group(3) == null ? "$1:$2" : "$1:$2:$3");
    if (!clock.contains(":")) {
      throw invalid("time", text);
    }
    return withoutZone("time", CLOCK.matcher(clock).replaceFirst("1970-01-01 "), text).microOfDay();
  }

  /** A zone or an offset has no effect, but must be one. */
  private static Moment withoutZone(String type, String written, String text) {
    Moment moment = parse(type, written, text);
    moment
        .parts()
        .filter(parts -> parts.group("sign") != null)
        .ifPresent(parts -> offsetOf(parts, text));
    moment
        .parts()
        .map(parts -> parts.group("zone"))
        .filter(zone -> zone.contains("/"))
        .ifPresent(SqlTimeZone::named);
    return moment;
  }

  /** A text without a zone or an offset is a time in the zone that is given. */
  static long parseInstant(String text, SqlTimeZone zone) {
    Moment moment = parse("timestamp with time zone", text, text);
    long local = microsOf(moment, text);
    Optional<Matcher> withOffset = moment.parts().filter(parts -> parts.group("sign") != null);
    if (withOffset.isPresent()) {
      return SqlTimeZone.shifted(local, -offsetOf(withOffset.get(), text));
    }
    return text.trim().equalsIgnoreCase("epoch")
        ? 0
        : moment
            .parts()
            .map(parts -> parts.group("zone"))
            .map(SqlTimeZone::named)
            .orElse(zone)
            .fromLocal(local);
  }

  private static int offsetOf(Matcher parts, String text) {
    int hours = number(parts, "hours");
    int minutes = number(parts, "minutes");
    int seconds = number(parts, "seconds");
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw new StowageException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT,
          "time zone displacement out of range: \"%s\"".formatted(text));
    }
    return (parts.group("sign").equals("-") ? -1 : 1) * ((hours * 60 + minutes) * 60 + seconds);
  }

  private static long microsOf(Moment moment, String text) {
    try {
      return Math.addExact(Math.multiplyExact(moment.day(), MICROS_PER_DAY), moment.microOfDay());
    } catch (ArithmeticException _) {
      throw overflow(text);
    }
  }

  /** Errors quote {@code text}. */
  private static Moment parse(String type, String written, String text) {
    String moment = written.trim();
    if (isUsual(moment)) {
      return parseUsual(moment, text);
    }
    if (moment.equalsIgnoreCase("epoch")) {
      return new Moment(0, 0);
    }
    Matcher parts =
        MOMENT.matcher(
            COMPACT_DATE
                .matcher(moment)
                .replaceFirst(date -> centuryOf(date.group(1), moment) + "$1-$2-$3"));
    if (!parts.matches()
        || (parts.group("early") != null && parts.group("late") != null)
        || isUnknownWord(parts.group("zone"))) {
      throw invalid(type, text);
    }
    int year = number(parts, "year");
    if (year == 0) {
      throw overflow(text);
    }
    if ("BC".equalsIgnoreCase(parts.group("early")) || "BC".equalsIgnoreCase(parts.group("late"))) {
      year = 1 - year;
    }
    long day = epochDay(year, number(parts, "month"), number(parts, "day"), text);
    return new Moment(day, microOfDay(parts, text), Optional.of(parts));
  }

  private static boolean isUnknownWord(@Nullable String zone) {
    return zone != null && !zone.contains("/") && !SqlTimeZone.isAbbreviation(zone);
  }

  /**
   * The digits to put before a year. As in PostgreSQL, one of two digits lies from 1970 to 2069,
   * unless it is BC.
   */
  private static String centuryOf(String year, String moment) {
    if (year.length() > 2) {
      return "";
    }
    if (moment.toUpperCase(Locale.ROOT).contains("BC")) {
      return "00";
    }
    return Integer.parseInt(year) < 70 ? "20" : "19";
  }

  /** Whether the text is {@link #USUAL}, up to its date or its seconds or any later digit. */
  private static boolean isUsual(String moment) {
    int length = moment.length();
    if (length != DATE_END && (length < SECONDS_END || length > USUAL.length())) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      char limit = USUAL.charAt(i);
      char c = moment.charAt(i);
      if (Character.isDigit(limit) ? c < '0' || c > limit : c != limit) {
        return false;
      }
    }
    return !moment.startsWith("0000") && (length == DATE_END || digits(moment, 11, 13) < 24);
  }

  /** A fast path that avoids the regular expression for the usual format. */
  private static Moment parseUsual(String moment, String text) {
    long day = epochDay(digits(moment, 0, 4), digits(moment, 5, 7), digits(moment, 8, 10), text);
    long seconds =
        (digits(moment, 11, 13) * 60L + digits(moment, 14, 16)) * 60 + digits(moment, 17, 19);
    return new Moment(day, seconds * MICROS_PER_SECOND + digits(moment, 20, USUAL.length()));
  }

  private static long epochDay(int year, int month, int dayOfMonth, String text) {
    long day;
    try {
      day = LocalDate.of(year, month, dayOfMonth).toEpochDay();
    } catch (DateTimeException _) {
      throw overflow(text);
    }
    if (day < FIRST_DAY || day > LAST_DAY) {
      throw overflow(text);
    }
    return day;
  }

  /** Accepts a leap second and 24:00:00, which both carry into what follows. */
  private static long microOfDay(Matcher parts, String text) {
    int hour = number(parts, "hour");
    int minute = number(parts, "minute");
    int second = number(parts, "second");
    String half = parts.group("half");
    if (minute > 59 || second > 60 || (half != null && hour > 12)) {
      throw overflow(text);
    }
    if (half != null) {
      hour = hour % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0);
    }
    long micros = ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND;
    String fraction = parts.group("fraction");
    if (fraction != null) {
      micros += (long) Math.rint(Double.parseDouble("0" + fraction) * MICROS_PER_SECOND);
    }
    if (micros > MICROS_PER_DAY) {
      throw overflow(text);
    }
    return micros;
  }

  static String formatDate(long day) {
    return format(day, "");
  }

  static String formatTimestamp(long micros) {
    return formatTimestamp(micros, "");
  }

  static String formatInstant(long micros, SqlTimeZone zone) {
    return formatTimestamp(zone.toLocal(micros), formatOffset(zone.offsetAt(micros)));
  }

  /** Minutes and seconds are written only where there are any, as in +05:30. */
  static String formatOffset(long offset) {
    long seconds = Math.abs(offset);
    return (offset < 0 ? "-" : "+")
        + padded(seconds / 3600, 2)
        + (seconds % 3600 == 0 ? "" : ":" + padded(seconds / 60 % 60, 2))
        + (seconds % 60 == 0 ? "" : ":" + padded(seconds % 60, 2));
  }

  private static String formatTimestamp(long micros, String offset) {
    return format(
        Math.floorDiv(micros, MICROS_PER_DAY),
        " " + formatTime(Math.floorMod(micros, MICROS_PER_DAY)) + offset);
  }

  static String formatTime(long micros) {
    return formatClock(micros / Interval.MICROS_PER_HOUR, micros % Interval.MICROS_PER_HOUR);
  }

  static String formatClock(long hours, long microOfHour) {
    long seconds = microOfHour / MICROS_PER_SECOND;
    String time = padded(hours, 2) + ":" + padded(seconds / 60, 2) + ":" + padded(seconds % 60, 2);
    long fraction = microOfHour % MICROS_PER_SECOND;
    if (fraction == 0) {
      return time;
    }
    int places = 6;
    for (; fraction % 10 == 0; fraction /= 10) {
      places--;
    }
    return time + "." + padded(fraction, places);
  }

  private static String format(long day, String time) {
    LocalDate date = LocalDate.ofEpochDay(day);
    boolean commonEra = date.getYear() > 0;
    String year = padded(commonEra ? date.getYear() : 1 - date.getYear(), 4);
    String rest = "-" + padded(date.getMonthValue(), 2) + "-" + padded(date.getDayOfMonth(), 2);
    return year + rest + time + (commonEra ? "" : " BC");
  }

  private static String padded(long number, int width) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }

  private static int number(Matcher parts, String name) {
    String digits = parts.group(name);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  /** The number in {@code text[from, to)}, as if the text went on with zeros. */
  private static int digits(String text, int from, int to) {
    int number = 0;
    for (int i = from; i < to; i++) {
      number = number * 10 + (i < text.length() ? text.charAt(i) - '0' : 0);
    }
    return number;
  }

  private static StowageException overflow(String text) {
    return new StowageException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"%s\"".formatted(text));
  }

  private static StowageException invalid(String type, String text) {
    return new StowageException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type %s: \"%s\"".formatted(type, text));
  }
}
