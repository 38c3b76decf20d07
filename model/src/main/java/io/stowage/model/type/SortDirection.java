package io.stowage.model.type;

/** Which way values sort, and where NULLs go. */
public record SortDirection(boolean descending, boolean nullsFirst) {
  public static final SortDirection ASC = new SortDirection(false, false);
  public static final SortDirection DESC = new SortDirection(true, true);

  public int compare(Value a, Value b) {
    if (a instanceof Value.Null || b instanceof Value.Null) {
      int nullsLast = Boolean.compare(a instanceof Value.Null, b instanceof Value.Null);
      return nullsFirst ? -nullsLast : nullsLast;
    }
    return descending ? Value.compare(b, a) : Value.compare(a, b);
  }

  /** What follows a column's name in ORDER BY, leaving out the defaults. */
  public String suffix() {
    String nulls = nullsFirst ? " NULLS FIRST" : " NULLS LAST";
    return (descending ? " DESC" : "") + (nullsFirst == descending ? "" : nulls);
  }
}
