package io.stowage.execution.window;

import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** An edge of a RANGE frame at a distance along the sort key, found by one forward pass. */
final class RangeFrameEdge implements WindowFrameBounds.Edge {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  private final int position;
  private final SortDirection direction;
  private final boolean isEnd;
  private final boolean precedes;
  private final WindowColumnCursor keys;

  /** What to add to a row's key to reach the edge, in the key's own form. */
  private final BigInteger step;

  private final double realStep;

  /** The step if it fits a long, and otherwise zero. */
  private final long shortStep;

  /** The days of the zone's calendar that are in the step, as 24 hours each. */
  private final long days;

  private final SqlTimeZone zone;

  private long edge;

  RangeFrameEdge(
      SortKey key,
      Value distance,
      long days,
      SqlTimeZone zone,
      boolean isEnd,
      WindowRowBuffer pages,
      List<Column> columns) {
    this.position = ColumnPositions.position(key.column(), columns);
    this.direction = key.direction();
    this.isEnd = isEnd;
    this.keys = new WindowColumnCursor(pages, batch -> batch.column(position));
    BigInteger units =
        switch (distance) {
          case Value.Whole(long value) -> BigInteger.valueOf(value);
          case Value.Exact(BigDecimal value) -> value.unscaledValue();
          case Value.Real _, Value.Null _, Value.Text _, Value.Binary _ -> BigInteger.ZERO;
        };
    double real = distance instanceof Value.Real(double value) ? value : 0;
    // With days of uneven length, '1 day -23:30' can lead either way.
    this.precedes =
        days == 0 ? units.signum() < 0 || real < 0 : days < 0 && units.longValue() <= days * DAY;
    this.days = direction.descending() ? -days : days;
    this.zone = zone;
    this.step = direction.descending() ? units.negate() : units;
    this.shortStep = step.bitLength() < Long.SIZE ? step.longValue() : 0;
    this.realStep = direction.descending() ? -real : real;
  }

  @Override
  public void locate(CurrentWindowPage page, long[] edges) {
    Vector own = page.batch().column(position);
    long[] starts = page.partitions().starts();
    // An edge that precedes its row need not wait for the end of the partition.
    long[] ends =
        (precedes ? page.peers() : page.partitions()).ends(WindowGroupBoundaries.ALL_THE_WAY);
    long[] peers =
        isEnd ? page.peers().ends(WindowGroupBoundaries.ALL_THE_WAY) : page.peers().starts();
    for (int i = 0; i < page.rows(); i++) {
      edge = own.isNull(i) ? peers[i] : Math.max(edge, starts[i]);
      while (!own.isNull(i) && edge < ends[i] && isBeforeEdge(edge, own, i)) {
        edge++;
      }
      edges[i] = edge;
    }
  }

  @Override
  public long firstRowNeeded() {
    return edge;
  }

  private boolean isBeforeEdge(long row, Vector own, int at) {
    int index = keys.seek(row);
    if (keys.vector().isNull(index)) {
      return direction.nullsFirst();
    }
    int ascending = compareToStepped(keys.vector(), index, own, at);
    int order = direction.descending() ? -ascending : ascending;
    return isEnd ? order <= 0 : order < 0;
  }

  /** Compares a key with another one plus the step, as if numbers had no limits. */
  private int compareToStepped(Vector key, int index, Vector base, int at) {
    if (key instanceof DoubleVector reals) {
      return compareReals(reals.values()[index], ((DoubleVector) base).values()[at]);
    }
    if (days != 0) {
      long local = zone.toLocal(((LongVector) base).values()[at]);
      long sameTime = zone.fromLocal(DateTimeArithmetic.addDaysToTimestamp(local, days));
      BigInteger time = step.subtract(BigInteger.valueOf(days * DAY));
      return unscaled(key, index).compareTo(BigInteger.valueOf(sameTime).add(time));
    }
    if (key instanceof LongVector a && base instanceof LongVector b && shortStep != 0) {
      long from = b.values()[at];
      long target = from + shortStep;
      boolean overflows = ((from ^ target) & (shortStep ^ target)) < 0;
      return overflows ? -step.signum() : Long.compare(a.values()[index], target);
    }
    return unscaled(key, index).compareTo(unscaled(base, at).add(step));
  }

  /** As in PostgreSQL, every number is within an infinite distance of an infinity. */
  private int compareReals(double key, double base) {
    double target = base + realStep;
    boolean undefined = Double.isNaN(target) && !Double.isNaN(base);
    return undefined && !Double.isNaN(key)
        ? 0
        : Double.compare(key + 0.0, undefined ? 0 : target + 0.0);
  }

  private static BigInteger unscaled(Vector vector, int row) {
    return vector instanceof Int128Vector wide
        ? wide.unscaled(row)
        : BigInteger.valueOf(((LongVector) vector).values()[row]);
  }
}
