package io.stowage.model.external;

/** Says how to read a value of CSV that has two readings, such as 1,234 or 04/03/2026. */
public enum ValueConvention {
  /** Such a value is an error. */
  UNDECIDED,
  /** Nothing shows a comma between thousands, so 1.234 is a fraction, and 1,234 is an error. */
  PRESUMED_POINT,
  /** Nothing shows a point between thousands, so 1,234 is a fraction, and 1.234 is an error. */
  PRESUMED_COMMA,
  DECIMAL_POINT,
  DECIMAL_COMMA,
  DAY_FIRST,
  MONTH_FIRST,
  YEAR_FIRST;

  /** The same, without its doubt about the mark between thousands. */
  public ValueConvention mark() {
    return this == PRESUMED_POINT ? DECIMAL_POINT : this == PRESUMED_COMMA ? DECIMAL_COMMA : this;
  }
}
