package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DAY_FIRST;
import static io.stowage.model.external.ValueConvention.MONTH_FIRST;
import static io.stowage.model.external.ValueConvention.UNDECIDED;
import static io.stowage.model.external.ValueConvention.YEAR_FIRST;

import io.stowage.model.external.ValueConvention;
import io.stowage.model.type.DataType;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates in any order of their parts, with or without a time of day and a zone. */
final class CsvDateSpelling {
  private static final Pattern MOMENT =
      Pattern.compile(
          """
          (?: (?:mon|tue|wed|thu|fri|sat|sun)[a-z]*+ ,?\\x20 )?
          (?: (?<a>\\d{1,4}+) (?<mark>[-/.]) (?<b>\\d\\d?+) \\k<mark> (?<c>\\d{1,4}+)
            | (?<day>\\d\\d?+) (?:st|nd|rd|th|\\.)? [-/\\x20]? (?<month>[a-z]{3,9}+) \\.?,? [-/\\x20]? (?<year>\\d{4}|\\d\\d)
            | (?<month2>[a-z]{3,9}+) \\.? \\x20 (?<day2>\\d\\d?+) (?:st|nd|rd|th)? ,? \\x20 (?<year2>\\d{4}) )
          (?: (?:T|,?\\h++) (?<time> \\d\\d?:\\d\\d (?::\\d\\d (?:[.,]\\d++)? )? (?:\\h?[AP]M\\b)? )
              \\x20? (?: (?<zone> Z | UTC | GMT | [+-]\\d\\d(?::?\\d\\d){0,2} | [a-z]++/[a-z_/-]++ )
                       | (?<abbreviation>[a-z]{3,4}) )? )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** Eight digits end with the year if the fifth and sixth can be no month, unlike in 20260304. */
  private static final Pattern DIGITS =
      Pattern.compile("(\\d\\d)(\\d\\d)((?:1[3-9]|[2-9]\\d)?\\d\\d)((?:\\D.*)?)", Pattern.DOTALL);

  /** In 08:00-12:00, as in 22:00-06:00, what looks like a zone may be the end of a slot. */
  private static final Pattern SPAN_OF_TIMES =
      Pattern.compile(
          "\\h\\d\\d?:\\d\\d(?:\\x20?-\\d\\d:\\d\\d|:\\d\\d\\x20?-\\d\\d:\\d\\d:\\d\\d)$");

  private static final String PADDED = "31.01.2024";
  private static final Pattern SPACE = Pattern.compile("\\h");

  /** As in PostgreSQL, a year of two digits lies from 1970 to 2069. */
  private static final int FIRST_SHORT_YEAR = 70;

  private final Map<ValueConvention, String> readings = new EnumMap<>(ValueConvention.class);
  private final String rest;
  private Optional<ValueConvention> usual = Optional.empty();

  private CsvDateSpelling(String rest) {
    this.rest = rest;
  }

  static Optional<CsvSpelling> of(String text) {
    Matcher parts = MOMENT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String time = parts.group("time");
    String zone = parts.group("zone") != null ? parts.group("zone") : parts.group("abbreviation");
    String rest = time == null ? "" : " " + SPACE.matcher(time.replace(',', '.')).replaceAll(" ");
    CsvDateSpelling date = new CsvDateSpelling(zone == null ? rest : rest + " " + zone);
    Kind kind =
        time == null
            ? Kind.DATE
            : zone == null
                ? Kind.TIMESTAMP
                : parts.group("zone") == null || SPAN_OF_TIMES.matcher(text).find()
                    ? Kind.ABBREVIATED_ZONE
                    : Kind.INSTANT;
    if (parts.group("month") != null) {
      date.addAroundMonth(parts.group("day"), monthOf(parts.group("month")), parts.group("year"));
    } else if (parts.group("month2") != null) {
      date.add(
          UNDECIDED, parts.group("year2"), monthOf(parts.group("month2")), parts.group("day2"));
    } else if (!date.addNumeric(
        parts.group("a"), parts.group("mark"), parts.group("b"), parts.group("c"))) {
      kind = Kind.SHORT_DATE;
    } else if (parts.group("mark").equals(".") && text.length() < PADDED.length()) {
      kind = Kind.DATE_OR_VERSION;
    }
    boolean isValid =
        !date.readings.isEmpty()
            && (time == null
                || CsvSpelling.parses(
                    DataType.TIMESTAMPTZ, date.readings.values().iterator().next()));
    return isValid
        ? Optional.of(new CsvSpelling(kind, date.readings, date.usual))
        : Optional.empty();
  }

  /**
   * Gives what {@link #of} would for a date such as 04.03.2026 or 04/03/2026, without a pattern.
   * Empty for any other text.
   */
  static Optional<CsvSpelling> ofPaddedDate(String text) {
    if (text.length() != PADDED.length() || "-/.".indexOf(text.charAt(2)) < 0) {
      return Optional.empty();
    }
    for (int at = 0; at < PADDED.length(); at++) {
      char own = text.charAt(at);
      if (PADDED.charAt(at) == '.' ? own != text.charAt(2) : own < '0' || own > '9') {
        return Optional.empty();
      }
    }
    CsvDateSpelling date = new CsvDateSpelling("");
    var _ =
        date.addNumeric(
            text.substring(0, 2), text.substring(2, 3), text.substring(3, 5), text.substring(6));
    return date.readings.isEmpty()
        ? Optional.empty()
        : Optional.of(new CsvSpelling(Kind.DATE, date.readings, date.usual));
  }

  /**
   * Reads 040326 as 04/03/26, and 04032026 as 04/03/2026, for a column that is known to hold dates.
   * It has no readings if no order suits it. Empty for any other text.
   */
  static Optional<CsvSpelling> ofDigits(String text) {
    Matcher parts = DIGITS.matcher(text.strip());
    if (!parts.matches()) {
      return Optional.empty();
    }
    CsvDateSpelling date = new CsvDateSpelling(parts.group(4));
    boolean hasCentury = date.addNumeric(parts.group(1), "/", parts.group(2), parts.group(3));
    return Optional.of(new CsvSpelling(hasCentury ? Kind.DATE : Kind.SHORT_DATE, date.readings));
  }

  /** As in PostgreSQL, only the order 'ymd' makes the 26 of 26-Mar-04 a year. */
  private void addAroundMonth(String before, String month, String after) {
    if (after.length() == 4) {
      add(UNDECIDED, after, month, before);
      return;
    }
    usual = Optional.of(DAY_FIRST);
    add(DAY_FIRST, after, month, before);
    add(MONTH_FIRST, after, month, before);
    add(YEAR_FIRST, before, month, after);
  }

  /** Returns whether the year has all its digits. */
  private boolean addNumeric(String a, String mark, String b, String c) {
    boolean dotted = mark.equals(".");
    if (a.length() == 4 && c.length() <= 2) {
      // 2024.1.3 is more often the name of a release.
      if (!dotted || (b.length() == 2 && c.length() == 2)) {
        add(UNDECIDED, a, b, c);
      }
    } else if (a.length() <= 2 && c.length() == 4) {
      if (Integer.parseInt(a) == Integer.parseInt(b)) {
        add(UNDECIDED, c, b, a);
      } else {
        usual = Optional.of(DAY_FIRST).filter(_ -> dotted);
        add(DAY_FIRST, c, b, a);
        add(MONTH_FIRST, c, a, b);
      }
    } else if (a.length() <= 2
        && c.length() == 2
        && (mark.equals("/") || (a.length() == 2 && b.length() == 2))) {
      add(DAY_FIRST, c, b, a);
      add(MONTH_FIRST, c, a, b);
      add(YEAR_FIRST, a, b, c);
      return false;
    }
    return true;
  }

  private void add(ValueConvention order, String yearText, String monthText, String dayText) {
    int year = Integer.parseInt(yearText);
    int month = Integer.parseInt(monthText);
    int day = Integer.parseInt(dayText);
    if (yearText.length() <= 2) {
      year += year < FIRST_SHORT_YEAR ? 2000 : 1900;
    }
    if (year > 0
        && month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(year))) {
      readings.put(order, LocalDate.of(year, month, day) + rest);
    }
  }

  /** The number of a month's English name or of its start, and otherwise 0. */
  private static String monthOf(String name) {
    String upper = name.toUpperCase(Locale.ROOT);
    for (Month month : Month.values()) {
      if (month.name().startsWith(upper)) {
        return Integer.toString(month.getValue());
      }
    }
    return "0";
  }
}
