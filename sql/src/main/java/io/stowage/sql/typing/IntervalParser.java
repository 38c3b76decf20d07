package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads an INTERVAL such as {@code 1 year 2.5 days 03:00}, or with {@code ago} its opposite. */
final class IntervalParser {
  private static final Pattern PART =
      Pattern.compile(
          "\\s*([+-]?)\\s*(?:(\\d{1,9}):(\\d\\d?)(?::(\\d\\d?(?:\\.\\d{1,9})?))?"
              + "|(\\d{1,19}\\.?\\d{0,19}|\\.\\d{1,19})\\s*([a-z]*))\\s*");

  private BigDecimal months = BigDecimal.ZERO;
  private BigDecimal micros = BigDecimal.ZERO;
  private long days;

  private IntervalParser() {}

  static BoundExpression.Interval parse(String text) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    boolean ago = lower.endsWith(" ago");
    String parts = ago ? lower.substring(0, lower.length() - " ago".length()) : lower;
    IntervalParser sum = new IntervalParser();
    Matcher part = PART.matcher(parts);
    do {
      if (!part.lookingAt() || !sum.add(part, part.group(1).equals("-") != ago ? -1 : 1)) {
        throw new StowageException(
            SqlState.INVALID_DATETIME_FORMAT, "\"%s\" is not an INTERVAL".formatted(text));
      }
      part.region(part.end(), parts.length());
    } while (part.regionStart() < parts.length());
    return sum.toInterval(text);
  }

  private boolean add(Matcher part, int sign) {
    if (part.group(2) != null) {
      addMicros(part.group(2), sign * IntervalArithmetic.HOUR);
      addMicros(part.group(3), sign * IntervalArithmetic.MINUTE);
      addMicros(part.group(4) == null ? "0" : part.group(4), sign * IntervalArithmetic.SECOND);
      return true;
    }
    String amount = part.group(5);
    switch (part.group(6)) {
      case "century", "centuries" -> addYears(amount, sign * 100L);
      case "decade", "decades" -> addYears(amount, sign * 10L);
      case "y", "yr", "yrs", "year", "years" -> addYears(amount, sign);
      case "mon", "mons", "month", "months" -> addMonths(amount, sign);
      case "w", "week", "weeks" -> addDays(amount, sign * 7L);
      case "d", "day", "days" -> addDays(amount, sign);
      case "h", "hr", "hrs", "hour", "hours" -> addMicros(amount, sign * IntervalArithmetic.HOUR);
      case "m", "min", "mins", "minute", "minutes" ->
          addMicros(amount, sign * IntervalArithmetic.MINUTE);
      case "", "s", "sec", "secs", "second", "seconds" ->
          addMicros(amount, sign * IntervalArithmetic.SECOND);
      case "ms", "millisecond", "milliseconds" -> addMicros(amount, sign * 1000L);
      case "us", "microsecond", "microseconds" -> addMicros(amount, sign);
      default -> {
        return false;
      }
    }
    return true;
  }

  /** A fraction of a year is rounded to months. */
  private void addYears(String amount, long unit) {
    months =
        months.add(
            new BigDecimal(amount)
                .multiply(BigDecimal.valueOf(12 * unit))
                .setScale(0, RoundingMode.HALF_EVEN));
  }

  private void addMonths(String amount, long unit) {
    months = months.add(new BigDecimal(amount).multiply(BigDecimal.valueOf(unit)));
  }

  private void addDays(String amount, long unit) {
    days += new BigDecimal(amount).multiply(BigDecimal.valueOf(unit)).longValue();
    addMicros(amount, unit * IntervalArithmetic.DAY);
  }

  private void addMicros(String amount, long unit) {
    micros = micros.add(new BigDecimal(amount).multiply(BigDecimal.valueOf(unit)));
  }

  private BoundExpression.Interval toInterval(String text) {
    addDays(months.remainder(BigDecimal.ONE).toPlainString(), 30);
    try {
      return new BoundExpression.Interval(
              Literal.bigint(months.toBigInteger().intValueExact()),
              Literal.bigint(micros.setScale(0, RoundingMode.HALF_EVEN).longValueExact()))
          .withDays(Literal.bigint(days));
    } catch (ArithmeticException e) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW, "INTERVAL \"%s\" is out of range".formatted(text), e);
    }
  }
}
