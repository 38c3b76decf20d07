package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads an INTERVAL such as {@code 1 year 2.5 days 03:00}, or with {@code ago} its opposite, and
 * the standard's forms {@code 1-6} and {@code 1 12:00:00}, and ISO 8601's {@code P1Y2DT3H}. As in
 * PostgreSQL, no unit may be given twice.
 */
final class IntervalParser {
  private static final Pattern PART =
      Pattern.compile(
"""
\\s* (?<sign>[+-]?) \\s*
(?: (?<first>\\d{1,10}) : (?<second>\\d\\d?) (?: : (?<third>\\d\\d?) )? (?<fraction>\\.\\d{1,19})? (?=\\s|$)
  | (?<years>\\d{1,9}) - (?<months>\\d\\d?) (?=\\s|$)
  | (?<amount>\\d{1,19}+(?:\\.\\d{0,19}+)?+|\\.\\d{1,19}+) (?: \\s* (?<unit>[a-z]++) (?![-.]) | (?=\\s|$) )
) \\s*
""",
          Pattern.COMMENTS);

  private static final Pattern ISO_8601 =
      Pattern.compile(
          "P(?=.)(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?"
              .replace("#", "(-?\\d{1,19}(?:\\.\\d{1,19})?)"));

  /** The unit of each group of {@link #ISO_8601}. */
  private static final List<Unit> ISO_UNITS =
      List.of(Unit.YEAR, Unit.MONTH, Unit.WEEK, Unit.DAY, Unit.HOUR, Unit.MINUTE, Unit.SECOND);

  private enum Unit {
    MILLENNIUM("mil mils millennium millennia"),
    CENTURY("c cent century centuries"),
    DECADE("dec decs decade decades"),
    YEAR("y yr yrs year years"),
    MONTH("mon mons month months"),
    WEEK("w week weeks"),
    DAY("d day days"),
    HOUR("h hr hrs hour hours"),
    MINUTE("m min mins minute minutes"),
    SECOND("s sec secs second seconds"),
    MILLISECOND("ms msec msecs msecond mseconds millisecond milliseconds"),
    MICROSECOND("us usec usecs usecond useconds microsecond microseconds");

    private final String names;

    Unit(String names) {
      this.names = " " + names + " ";
    }

    static Optional<Unit> named(String name) {
      return Stream.of(values()).filter(unit -> unit.names.contains(" " + name + " ")).findAny();
    }
  }

  private final String text;
  private final Set<Unit> given = EnumSet.noneOf(Unit.class);
  private BigDecimal months = BigDecimal.ZERO;
  private BigDecimal micros = BigDecimal.ZERO;
  private BigDecimal days = BigDecimal.ZERO;

  private IntervalParser(String text) {
    this.text = text;
  }

  static Interval parse(String text) {
    Matcher iso = ISO_8601.matcher(text);
    return iso.matches() ? parseIso(iso, text) : parseWords(text);
  }

  private static Interval parseIso(MatchResult amounts, String text) {
    IntervalParser sum = new IntervalParser(text);
    for (int i = 0; i < ISO_UNITS.size(); i++) {
      if (amounts.group(i + 1) != null) {
        sum.add(ISO_UNITS.get(i), amounts.group(i + 1), 1);
      }
    }
    return sum.toInterval();
  }

  private static Interval parseWords(String text) {
    String lower = text.replace('@', ' ').replace(',', ' ').strip().toLowerCase(Locale.ROOT);
    boolean ago = lower.endsWith(" ago");
    String rest = ago ? lower.substring(0, lower.length() - " ago".length()) : lower;
    IntervalParser sum = new IntervalParser(text);
    List<MatchResult> parts = new ArrayList<>();
    Matcher part = PART.matcher(rest);
    do {
      if (!part.lookingAt() || parts.size() == Unit.values().length) {
        throw sum.invalid();
      }
      parts.add(part.toMatchResult());
      part.region(part.end(), rest.length());
    } while (part.regionStart() < rest.length());
    for (int i = 0; i < parts.size(); i++) {
      sum.add(
          parts.get(i),
          parts.get(i).group("sign").equals("-") != ago ? -1 : 1,
          parts.subList(i + 1, parts.size()));
    }
    return sum.toInterval();
  }

  private void add(MatchResult part, int sign, List<MatchResult> following) {
    if (part.group("first") != null) {
      addTime(part, sign);
    } else if (part.group("years") != null) {
      int extra = below(12, part.group("months"));
      add(Unit.MONTH, Long.toString(12 * Long.parseLong(part.group("years")) + extra), sign);
    } else {
      add(
          part.group("unit") == null ? impliedUnit(following) : unitOf(part),
          part.group("amount"),
          sign);
    }
  }

  /** A number without a unit is seconds at the end, and days before a time or hours. */
  private Unit impliedUnit(List<MatchResult> following) {
    if (following.isEmpty()) {
      return Unit.SECOND;
    }
    MatchResult next = following.getFirst();
    if (next.group("first") != null || (next.group("unit") != null && unitOf(next) == Unit.HOUR)) {
      return Unit.DAY;
    }
    throw invalid();
  }

  private Unit unitOf(MatchResult part) {
    return Unit.named(part.group("unit")).orElseThrow(this::invalid);
  }

  /** Two numbers are hours and minutes, or minutes and seconds if there is a fraction. */
  private void addTime(MatchResult part, int sign) {
    String fraction = Objects.requireNonNullElse(part.group("fraction"), "");
    List<String> numbers =
        part.group("third") == null && !fraction.isEmpty()
            ? List.of("0", part.group("first"), part.group("second"))
            : List.of(
                part.group("first"),
                part.group("second"),
                Objects.requireNonNullElse(part.group("third"), "0"));
    add(Unit.HOUR, numbers.getFirst(), sign);
    add(Unit.MINUTE, Integer.toString(below(60, numbers.get(1))), sign);
    add(Unit.SECOND, Integer.toString(below(61, numbers.getLast())), sign);
    // Only here does half a microsecond go to the even neighbour.
    addMicros(sign * Math.rint(Double.parseDouble("0" + fraction) * Interval.MICROS_PER_SECOND));
    take(Unit.MILLISECOND);
    take(Unit.MICROSECOND);
  }

  /** A fraction takes PostgreSQL's steps in DOUBLEs, so that the last microsecond is the same. */
  private void add(Unit unit, String digits, int sign) {
    take(unit);
    BigDecimal amount = times(new BigDecimal(digits), sign);
    BigDecimal whole = amount.setScale(0, RoundingMode.DOWN);
    double fraction = amount.subtract(whole).doubleValue();
    switch (unit) {
      case MILLENNIUM -> addYears(times(whole, 1000), fraction * 1000);
      case CENTURY -> addYears(times(whole, 100), fraction * 100);
      case DECADE -> addYears(times(whole, 10), fraction * 10);
      case YEAR -> addYears(whole, fraction);
      case MONTH -> {
        months = months.add(whole);
        addDays(BigDecimal.ZERO, fraction * 30);
      }
      case WEEK -> addDays(times(whole, 7), fraction * 7);
      case DAY -> addDays(whole, fraction);
      case HOUR -> addUnits(whole, fraction, Interval.MICROS_PER_HOUR);
      case MINUTE -> addUnits(whole, fraction, Interval.MICROS_PER_MINUTE);
      case SECOND -> addUnits(whole, fraction, Interval.MICROS_PER_SECOND);
      case MILLISECOND -> addUnits(whole, fraction, 1000);
      case MICROSECOND -> addUnits(whole, fraction, 1);
    }
  }

  private void take(Unit unit) {
    if (!given.add(unit)) {
      throw invalid();
    }
  }

  /** A fraction of a year is rounded to months. */
  private void addYears(BigDecimal whole, double rest) {
    months = months.add(times(whole, 12)).add(BigDecimal.valueOf((long) Math.rint(rest * 12)));
  }

  private void addDays(BigDecimal whole, double rest) {
    BigDecimal count = whole.add(BigDecimal.valueOf((long) rest));
    days = days.add(count);
    addMicros(rest % 1 * (double) Interval.MICROS_PER_DAY);
  }

  private void addUnits(BigDecimal whole, double fraction, long unit) {
    micros = micros.add(times(whole, unit));
    addMicros(fraction * (double) unit);
  }

  /** Half a microsecond is dropped. */
  private void addMicros(double amount) {
    micros = micros.add(new BigDecimal(amount).setScale(0, RoundingMode.HALF_DOWN));
  }

  private static BigDecimal times(BigDecimal amount, long factor) {
    return amount.multiply(BigDecimal.valueOf(factor));
  }

  private int below(int limit, String digits) {
    int number = Integer.parseInt(digits);
    if (number >= limit) {
      throw outOfRange(SqlState.INTERVAL_FIELD_OVERFLOW);
    }
    return number;
  }

  private Interval toInterval() {
    try {
      return new Interval(months.intValueExact(), days.intValueExact(), micros.longValueExact());
    } catch (ArithmeticException _) {
      throw outOfRange(SqlState.DATETIME_FIELD_OVERFLOW);
    }
  }

  private StowageException invalid() {
    return new StowageException(
        SqlState.INVALID_DATETIME_FORMAT, "\"%s\" is not an INTERVAL".formatted(text));
  }

  private StowageException outOfRange(SqlState state) {
    return new StowageException(state, "INTERVAL \"%s\" is out of range".formatted(text));
  }
}
