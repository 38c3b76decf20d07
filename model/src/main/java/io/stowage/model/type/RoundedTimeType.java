package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** TIME(p), TIMESTAMP(p), TIMESTAMPTZ(p) or INTERVAL(p), whose seconds have so many places. */
public record RoundedTimeType(Kind kind, int places) implements DataType {
  public static final int MOST_PLACES = 6;

  /** PostgreSQL counts timestamps from the year 2000, and rounds a half away from there. */
  private static final long YEAR_2000 = 946_684_800_000_000L;

  public RoundedTimeType {
    if (!hasSeconds(kind) || places < 0 || places > MOST_PLACES) {
      throw new IllegalArgumentException("no type %s(%d)".formatted(kind, places));
    }
  }

  public static boolean hasSeconds(Kind kind) {
    return kind == Kind.TIME
        || kind == Kind.TIMESTAMP
        || kind == Kind.TIMESTAMPTZ
        || kind == Kind.INTERVAL;
  }

  @Override
  public DataType heldAs() {
    return DataType.of(kind);
  }

  @Override
  public DataType unmodified() {
    return heldAs();
  }

  /** Rounds a value of the same kind. */
  public Value fit(Value value) {
    if (value instanceof Value.Whole(long micros)) {
      return new Value.Whole(round(micros));
    }
    Interval interval = Interval.of(value);
    return new Interval(interval.months(), interval.days(), round(interval.micros())).value();
  }

  public long round(long micros) {
    long unit = Math.powExact(10L, MOST_PLACES - places);
    long origin = kind == Kind.TIME || kind == Kind.INTERVAL ? 0 : YEAR_2000;
    long rest = Math.floorMod(micros, unit);
    boolean up = 2 * rest > unit || (2 * rest == unit && micros > origin);
    try {
      return Math.addExact(micros, up ? unit - rest : -rest);
    } catch (ArithmeticException _) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW, "a value is out of range for type " + this);
    }
  }

  @Override
  public String toString() {
    return kind + "(" + places + ")";
  }
}
