package io.stowage.columns.time;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads TIMESTAMPs by a pattern of TO_TIMESTAMP or TO_DATE. With {@code DD.MM.YYYY HH24:MI} it
 * reads {@code 1/2/2024}: any punctuation serves for the pattern's, a field needs all its digits
 * only if another follows it directly, and the text may end after any field once it has given the
 * year.
 */
public final class TimestampParser {
  /** The fields that a pattern may have, in the order in which a timestamp is written. */
  public static final List<String> FIELDS = List.of("YYYY", "MM", "DD", "HH24", "MI", "SS");

  private static final int YEAR = 0;
  private static final int MONTH = 1;
  private static final int DAY = 2;
  private static final int HOUR = 3;
  private static final int MINUTE = 4;
  private static final int SECOND = 5;
  private static final int MOST_SEPARATORS = 9;

  private static final Pattern FIELD =
      Pattern.compile(
          "\\G(%s|%s)([-/.:, ]*)"
              .formatted(
                  String.join("|", FIELDS), String.join("|", FIELDS).toLowerCase(Locale.ROOT)));

  /** A field, and how many separators follow it. */
  private record Part(int field, int fewestDigits, int separators) {}

  private final String pattern;
  private final Part[] parts;

  private TimestampParser(String pattern, List<Part> parts) {
    this.pattern = pattern;
    this.parts = parts.toArray(Part[]::new);
  }

  /** Empty unless the pattern has only punctuation and fields, each at most once, with the year. */
  public static Optional<TimestampParser> of(String pattern) {
    List<Part> parts = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    int end = 0;
    for (Matcher found = FIELD.matcher(pattern); found.find(); end = found.end()) {
      int field = FIELDS.indexOf(found.group(1).toUpperCase(Locale.ROOT));
      if (!seen.add(field)) {
        return Optional.empty();
      }
      int separators = Math.min(found.group(2).length(), MOST_SEPARATORS);
      boolean touchesNext = separators == 0 && found.end() < pattern.length();
      parts.add(new Part(field, field == YEAR ? 4 : touchesNext ? 2 : 1, separators));
    }
    return end == pattern.length() && seen.contains(YEAR)
        ? Optional.of(new TimestampParser(pattern, parts))
        : Optional.empty();
  }

  public long parse(String text) {
    int[] values = {-1, 1, 1, 0, 0, 0};
    int at = afterSpaces(text, 0);
    for (int i = 0; i < parts.length; i++) {
      Part part = parts[i];
      int start = at;
      int value = 0;
      while (at - start < Math.max(2, part.fewestDigits()) && isDigit(text, at)) {
        value = 10 * value + text.charAt(at++) - '0';
      }
      if (at - start < part.fewestDigits()
          || ((part.separators() > 0 || i == parts.length - 1) && isDigit(text, at))) {
        throw misfit(text);
      }
      values[part.field()] = value;
      if (values[YEAR] >= 0 && afterSpaces(text, at) == text.length()) {
        break;
      }
      at = part.separators() == 0 ? at : afterSeparators(text, at, part.separators());
    }
    if (values[HOUR] > 23 || values[SECOND] > 59) {
      throw misfit(text);
    }
    return timestampOf(values, text);
  }

  private static long timestampOf(int[] values, String text) {
    if (values[YEAR] < 1
        || values[MONTH] < 1
        || values[MONTH] > 12
        || values[DAY] < 1
        || values[MINUTE] > 59
        || (values[DAY] > 28
            && values[DAY] > GregorianDateMath.monthLength(values[YEAR], values[MONTH]))) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%.200s\"".formatted(text));
    }
    return DateTimeArithmetic.toTimestamp(
            GregorianDateMath.day(values[YEAR], values[MONTH], values[DAY]))
        + TimeUnit.SECONDS.toMicros(3600L * values[HOUR] + 60L * values[MINUTE] + values[SECOND]);
  }

  private static boolean isDigit(String text, int at) {
    return at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
  }

  private static int afterSpaces(String text, int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) == ' ') {
      at++;
    }
    return at;
  }

  private static int afterSeparators(String text, int from, int most) {
    int at = afterSpaces(text, from);
    for (int end = Math.min(text.length(), at + most);
        at < end && isPunctuation(text.charAt(at)); ) {
      at++;
    }
    return afterSpaces(text, at);
  }

  private static boolean isPunctuation(char character) {
    return character > ' ' && character <= '~' && !Character.isLetterOrDigit(character);
  }

  private StowageException misfit(String text) {
    return new StowageException(
        SqlState.INVALID_DATETIME_FORMAT,
        "\"%.200s\" does not fit the pattern %s".formatted(text, pattern));
  }
}
