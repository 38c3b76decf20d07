package io.stowage.execution.window;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.time.DateTimeArithmetic;
import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An edge of a RANGE frame at a distance along the sort key, found by one forward pass. */
final class RangeFrameEdge implements WindowFrameBounds.Edge {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);

  private final int position;
  private final SortDirection direction;
  private final boolean isEnd;
  private final boolean precedes;
  private final WindowColumnCursor keys;

  /** What to add to a row's key to reach the edge, in the key's own form. */
  private final BigDecimal step;

  private final double realStep;

  /** The step at the scale of the last keys if it is a long there, and otherwise zero. */
  private long shortStep;

  private int shortStepScale = -1;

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
    BigDecimal units =
        switch (distance) {
          case Value.Whole(long value) -> BigDecimal.valueOf(value);
          case Value.Exact(BigDecimal value) -> value;
          case Value.Real _, Value.Null _, Value.Text _, Value.Binary _ -> BigDecimal.ZERO;
        };
    double real = distance instanceof Value.Real(double value) ? value : 0;
    // With days of uneven length, '1 day -23:30' can lead either way.
    this.precedes =
        days == 0 ? units.signum() < 0 || real < 0 : days < 0 && units.longValue() <= days * DAY;
    this.days = direction.descending() ? -days : days;
    this.zone = zone;
    this.step = direction.descending() ? units.negate() : units;
    this.realStep = direction.descending() ? -real : real;
  }

  @Override
  public WindowFrameBounds.Edges locate(CurrentWindowPage page) {
    Vector own = page.batch().column(position);
    int rows = page.rows();
    // Peers share their edge, so it is found for the first of them.
    int[] firstPeers = page.arena().ints(rows + 1);
    int[] marks = page.arena().copyOf(page.peers().marks(), 0, rows);
    marks[0] = 1;
    int groups = IntArrays.positionsOfOnes(marks, rows, firstPeers);
    long[] edges = page.arena().longs(groups);
    int[] positions = page.arena().ints(groups);
    long[] plain = plainKeys(own);
    for (int group = 0; group < groups; group++) {
      advanceTo(page, firstPeers[group], own, plain);
      edges[group] = edge;
      positions[group] =
          Math.clamp(edge - page.start(), -WindowGroupBoundaries.FAR, WindowGroupBoundaries.FAR);
    }
    int[] groupOfRow = page.arena().ints(rows);
    IntArrays.runningTotals(-1, marks, rows, groupOfRow, 0);
    return new WindowFrameBounds.Edges(
        ArrayGathers.gather(positions, groupOfRow, rows, page.arena()), i -> edges[groupOfRow[i]]);
  }

  /** Moves the edge on to that of the page's row at this position. */
  private void advanceTo(CurrentWindowPage page, int at, Vector own, long @Nullable [] plain) {
    if (own.isNull(at)) {
      edge =
          isEnd
              ? page.peers().endOf(at, WindowGroupBoundaries.ALL_THE_WAY)
              : page.peers().startOf(at);
      return;
    }
    // An edge that precedes its row need not wait for the end of the partition.
    long end =
        (precedes ? page.peers() : page.partitions()).endOf(at, WindowGroupBoundaries.ALL_THE_WAY);
    edge = Math.max(edge, page.partitions().startOf(at));
    if (plain != null && edge >= page.start() && edge < page.end()) {
      int limit = (int) (Math.min(end, page.end()) - page.start());
      edge =
          page.start()
              + firstBeyond(plain, (int) (edge - page.start()), limit, plain[at] + shortStep);
      if (edge < page.end()) {
        return;
      }
    }
    while (edge < end && isBeforeEdge(edge, own, at)) {
      edge++;
    }
  }

  @Override
  public long firstRowNeeded() {
    return edge;
  }

  /** The page's keys, if they are longs without NULLs to which the step can simply be added. */
  private long @Nullable [] plainKeys(Vector own) {
    if (days != 0
        || own.nulls() != null
        || !(NumericOrder.withoutCommonScale(own) instanceof LongVector loose)
        || !hasShortStep(own)) {
      return null;
    }
    LongVector longs = loose.tight();
    long limit = Long.MAX_VALUE / 4;
    return Math.min(longs.min(), shortStep) > -limit && Math.max(longs.max(), shortStep) < limit
        ? longs.values()
        : null;
  }

  /** The first row in a range of the page that is not before the edge at this key. */
  private int firstBeyond(long[] plain, int from, int to, long target) {
    long flip = direction.descending() ? -1 : 0;
    long bound = (target ^ flip) + (isEnd ? 1 : 0);
    int row = from;
    while (row < to && (plain[row] ^ flip) < bound) {
      row++;
    }
    return row;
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
      BigDecimal time = step.subtract(BigDecimal.valueOf(days * DAY));
      return exact(key, index).compareTo(BigDecimal.valueOf(sameTime).add(time));
    }
    if (key instanceof NumericVector a
        && base instanceof NumericVector b
        && (realStep != 0 || !a.isFinite(index) || !b.isFinite(at))) {
      return compareReals(zeroIfFinite(a, index), zeroIfFinite(b, at));
    }
    if (NumericOrder.compareAsLongs(key, base) && hasShortStep(key)) {
      LongVector a = (LongVector) NumericOrder.withoutCommonScale(key);
      long from = ((LongVector) NumericOrder.withoutCommonScale(base)).values()[at];
      long target = from + shortStep;
      boolean overflows = ((from ^ target) & (shortStep ^ target)) < 0;
      return overflows ? -step.signum() : Long.compare(a.values()[index], target);
    }
    return exact(key, index).compareTo(exact(base, at).add(step));
  }

  private boolean hasShortStep(Vector key) {
    int scale = key instanceof NumericVector numbers ? numbers.scale() : 0;
    if (scale != shortStepScale) {
      BigDecimal scaled = step.setScale(scale, RoundingMode.DOWN);
      boolean fits = scaled.compareTo(step) == 0 && scaled.unscaledValue().bitLength() < Long.SIZE;
      shortStep = fits ? scaled.unscaledValue().longValue() : 0;
      shortStepScale = scale;
    }
    return shortStep != 0;
  }

  /** Beside NaN or an infinity, all finite numbers are alike. */
  private static double zeroIfFinite(NumericVector numbers, int row) {
    return numbers.number(row) instanceof Value.Real(double special) ? special : 0;
  }

  /** As in PostgreSQL, every number is within an infinite distance of an infinity. */
  private int compareReals(double key, double base) {
    double target = base + realStep;
    boolean undefined = Double.isNaN(target) && !Double.isNaN(base);
    return undefined && !Double.isNaN(key)
        ? 0
        : Double.compare(key + 0.0, undefined ? 0 : target + 0.0);
  }

  private static BigDecimal exact(Vector vector, int row) {
    return vector instanceof NumericVector numbers
        ? numbers.decimal(row)
        : BigDecimal.valueOf(((LongVector) vector).values()[row]);
  }
}
