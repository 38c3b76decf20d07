package io.stowage.bench.reference;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether two values count as equal. Those that the reference gives as DOUBLE, which
 * include its quotients, may differ by one part in 10^9 or in the last decimal place kept. All
 * others must be exactly equal.
 */
final class FloatingPointTolerance {
  private static final double RELATIVE = 1e-9;

  /**
   * A decimal with fewer places than this gets no tolerance in its last place: 0 must not pass as a
   * rounded 0.9.
   */
  private static final int FEWEST_PLACES = 6;

  private FloatingPointTolerance() {}

  static boolean isApproximate(@Nullable Object expected) {
    return expected instanceof Double || expected instanceof Float;
  }

  static boolean close(double expected, Number actual) {
    double value = actual.doubleValue();
    if (!Double.isFinite(expected) || !Double.isFinite(value)) {
      return Double.compare(expected, value) == 0;
    }
    double lastPlace =
        actual instanceof BigDecimal decimal && decimal.scale() >= FEWEST_PLACES
            ? decimal.ulp().doubleValue()
            : 0;
    return Math.abs(expected - value) <= Math.max(lastPlace, RELATIVE * Math.abs(expected));
  }

  /** {@link #close} in DuckDB's SQL, where NaN equals NaN already. The actual value is text. */
  static String closeInSql(String expected, String actual) {
    return """
        coalesce(%1$s IS NOT DISTINCT FROM CAST(%2$s AS DOUBLE)
          OR isfinite(%1$s) AND abs(%1$s - CAST(%2$s AS DOUBLE)) <= greatest(%3$s * abs(%1$s),
               power(0.1, nullif(length(regexp_extract(%2$s, '\\.(\\d{%4$s,})$', 1)), 0))), false)"""
        .formatted(expected, actual, RELATIVE, FEWEST_PLACES);
  }

  /** A form in which equal values are {@code equals}, whatever their class and scale. */
  static @Nullable Object canonical(@Nullable Object value) {
    return value instanceof Number number && Double.isFinite(number.doubleValue())
        ? new BigDecimal(number.toString()).stripTrailingZeros()
        : value;
  }
}
