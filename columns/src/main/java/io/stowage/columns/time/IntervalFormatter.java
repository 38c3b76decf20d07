package io.stowage.columns.time;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;

/** Formats INTERVALs by a pattern of {@code to_char}. Hours are never carried into days. */
public final class IntervalFormatter {
  private final List<Function<Interval, String>> parts = new ArrayList<>();

  public IntervalFormatter(String pattern) {
    for (Matcher token = TimestampFormatter.tokensOf(pattern); token.find(); ) {
      if (token.group("name") != null || token.group("zone") != null) {
        throw notOfIntervals(token.group());
      }
      if (token.group("number") == null) {
        String literal = TimestampFormatter.literalOf(token);
        parts.add(_ -> literal);
      } else {
        parts.add(
            number(
                token.group("number").toUpperCase(Locale.ROOT),
                token.group("prefix") == null ? 1 : 0));
      }
    }
  }

  /** {@code padded} is 1, or 0 after FM. */
  private static Function<Interval, String> number(String keyword, int padded) {
    return switch (keyword) {
      case "YYYY" -> digits(4 * padded, it -> it.months() / 12);
      case "YYY", "YY", "Y" ->
          digits(
              keyword.length() * padded,
              it -> it.months() / 12 % Math.powExact(10, keyword.length()));
      case "MM" -> digits(2 * padded, it -> it.months() % 12);
      case "DDD" -> digits(3 * padded, it -> 30L * it.months() + it.days());
      // Only here does PostgreSQL count the sign as one of the places.
      case "DD" -> it -> digits(it.days() < 0 ? 0 : 2 * padded, Interval::days).apply(it);
      case "HH24" -> digits(2 * padded, it -> seconds(it) / 3600);
      case "HH", "HH12" ->
          digits(2 * padded, it -> seconds(it) / 3600 % 12 == 0 ? 12 : seconds(it) / 3600 % 12);
      case "MI" -> digits(2 * padded, it -> seconds(it) / 60 % 60);
      case "SS" -> digits(2 * padded, it -> seconds(it) % 60);
      case "SSSS", "SSSSS" -> digits(0, IntervalFormatter::seconds);
      case "MS", "FF3" -> digits(3, it -> it.micros() % Interval.MICROS_PER_SECOND / 1000);
      case "US", "FF6" -> digits(6, it -> it.micros() % Interval.MICROS_PER_SECOND);
      default -> throw notOfIntervals(keyword);
    };
  }

  private static long seconds(Interval interval) {
    return interval.micros() / Interval.MICROS_PER_SECOND;
  }

  private static Function<Interval, String> digits(int width, ToLongFunction<Interval> field) {
    return interval -> {
      long value = field.applyAsLong(interval);
      String digits = Long.toString(Math.abs(value));
      return (value < 0 ? "-" : "") + "0".repeat(Math.max(0, width - digits.length())) + digits;
    };
  }

  private static StowageException notOfIntervals(String keyword) {
    return new StowageException(
        SqlState.INVALID_DATETIME_FORMAT,
        "an INTERVAL has no %s, since it is not tied to a date".formatted(keyword));
  }

  public String format(Interval interval) {
    StringBuilder text = new StringBuilder();
    parts.forEach(part -> text.append(part.apply(interval)));
    return text.toString();
  }
}
