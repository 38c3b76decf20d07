package io.stowage.model.external;

/** Says how to read a value of CSV that has two readings, such as 1,234 or 04/03/2026. */
public enum ValueConvention {
  /** Such a value is an error. */
  UNDECIDED,
  /** Nothing shows the decimal mark, so 1.234 is read as in a clean file, and 1,234 is an error. */
  PRESUMED_POINT,
  DECIMAL_POINT,
  DECIMAL_COMMA,
  DAY_FIRST,
  MONTH_FIRST,
  YEAR_FIRST
}
