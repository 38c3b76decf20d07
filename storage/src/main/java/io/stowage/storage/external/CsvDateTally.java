package io.stowage.storage.external;

import static io.stowage.model.external.ValueConvention.DAY_FIRST;
import static io.stowage.model.external.ValueConvention.MONTH_FIRST;
import static io.stowage.model.external.ValueConvention.UNDECIDED;
import static io.stowage.model.external.ValueConvention.YEAR_FIRST;

import io.stowage.model.external.ValueConvention;
import io.stowage.storage.external.CsvSpelling.Kind;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The orders of day, month and year that suit all dates of a CSV column. {@code 11/2/26} allows all
 * three, and {@code 9/24/26} leaves one.
 */
final class CsvDateTally {
  private static final Set<ValueConvention> ALL = EnumSet.of(DAY_FIRST, MONTH_FIRST, YEAR_FIRST);

  /** A year from 40 to 69 is as likely that of a birth as that of a loan's end. */
  private static final Pattern EITHER_CENTURY = Pattern.compile("20[4-6]");

  private final Set<ValueConvention> orders = EnumSet.copyOf(ALL);

  /** The orders under which a year of two digits may be in either century. */
  private final Set<ValueConvention> centuryInDoubt = EnumSet.noneOf(ValueConvention.class);

  private boolean needsOrder;
  private boolean needsOption;
  private boolean hasShortYears;

  void add(String text, CsvSpelling spelling) {
    if (spelling.usual().isPresent()) {
      needsOption |= spelling.under(spelling.usual().get()).isEmpty();
    } else if (!spelling.readings().containsKey(UNDECIDED)) {
      needsOrder = true;
      orders.retainAll(spelling.readings().keySet());
    }
    if (spelling.kind() == Kind.SHORT_DATE) {
      hasShortYears = true;
      needsOption |= mayBeCode(text);
      spelling.readings().entrySet().stream()
          .filter(reading -> EITHER_CENTURY.matcher(reading.getValue()).lookingAt())
          .forEach(reading -> centuryInDoubt.add(reading.getKey()));
    }
  }

  /** Whether a date with a year of two digits, and this reading, keeps its column TEXT. */
  static boolean isInDoubt(String shortDate, String reading) {
    return mayBeCode(shortDate) || EITHER_CENTURY.matcher(reading).lookingAt();
  }

  /** 10.13.16 may be a version, and 10-13-16 a code. */
  private static boolean mayBeCode(String shortDate) {
    return !shortDate.contains("/");
  }

  void addAll(CsvDateTally other) {
    orders.retainAll(other.orders);
    centuryInDoubt.addAll(other.centuryInDoubt);
    needsOrder |= other.needsOrder;
    needsOption |= other.needsOption;
    hasShortYears |= other.hasShortYears;
  }

  /** Undecided unless exactly one suits all dates. */
  ValueConvention order() {
    return orders.size() == 1 ? orders.iterator().next() : UNDECIDED;
  }

  boolean isOrderInDoubt() {
    return needsOption || (needsOrder && order() == UNDECIDED);
  }

  boolean isCenturyInDoubt() {
    return centuryInDoubt.contains(order());
  }

  boolean hasShortYears() {
    return hasShortYears;
  }
}
