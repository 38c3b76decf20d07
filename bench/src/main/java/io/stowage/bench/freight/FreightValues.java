package io.stowage.bench.freight;

/**
 * Fills the placeholders for the values that the wide variant of the night replaces by ones that
 * pack badly: random 63-bit ids, long text, times to the microsecond, DOUBLEs and many NULLs.
 */
record FreightValues(boolean wide, RandomSqlExpressions draws) {
  private static final long MICROS_PER_MINUTE = 60_000_000;

  /** Costs are multiples of one over this, so their sums are exact in any order, in any system. */
  private static final long COST_STEPS = 1 << 20;

  /** Different numbers get different ids. */
  String id(String number) {
    return wide ? draws.scattered("id", number) : number;
  }

  /** An item of a select list that gives a column's numbers as ids, under the same name. */
  String idColumn(String name) {
    return wide ? id(name) + " AS " + name : name;
  }

  /** Equal texts stay equal. */
  String text(String text) {
    return ownText(text, text);
  }

  /** Texts of different keys differ. */
  String ownText(String key, String text) {
    return wide
        ? "(%s || '/' || MD5(CAST(%2$s AS VARCHAR)) || UPPER(MD5(CAST(%2$s AS VARCHAR) || '.')))"
            .formatted(text, key)
        : text;
  }

  /** A time within the minute that starts at a timestamp. */
  String moment(String key, String timestamp) {
    return wide
        ? "(%s + %s * INTERVAL '1 microsecond')"
            .formatted(timestamp, draws.uniform("micros", key, MICROS_PER_MINUTE))
        : timestamp;
  }

  String cost(String key, String decimal) {
    return wide
        ? "(CAST(FLOOR(%s) * %s + %s AS DOUBLE PRECISION) / %2$s)"
            .formatted(decimal, COST_STEPS, draws.uniform("fraction", key, COST_STEPS))
        : decimal;
  }

  /** The percentage of rows that are not NULL. */
  long present(long percent) {
    return wide ? percent / 2 : percent;
  }
}
