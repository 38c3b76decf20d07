package io.stowage.columns.number;

import java.math.RoundingMode;

/** How the fraction of a quotient is rounded. */
public enum RoundingRule {
  HALF_AWAY(RoundingMode.HALF_UP),
  TOWARD_ZERO(RoundingMode.DOWN),
  FLOOR(RoundingMode.FLOOR),
  CEILING(RoundingMode.CEILING);

  final RoundingMode mode;

  RoundingRule(RoundingMode mode) {
    this.mode = mode;
  }

  /** Whether a truncated quotient moves away from zero. The magnitudes are unsigned. */
  boolean goesAway(long remainder, long divisor, boolean negative) {
    return switch (this) {
      case HALF_AWAY -> Long.compareUnsigned(remainder, divisor - remainder) >= 0;
      case TOWARD_ZERO -> false;
      case FLOOR -> negative && remainder != 0;
      case CEILING -> !negative && remainder != 0;
    };
  }

  /** What to add to a dividend that is not negative, so that truncating rounds by this rule. */
  long carry(long positiveDivisor) {
    return switch (this) {
      case FLOOR, TOWARD_ZERO -> 0;
      case HALF_AWAY -> positiveDivisor / 2;
      case CEILING -> positiveDivisor - 1;
    };
  }
}
