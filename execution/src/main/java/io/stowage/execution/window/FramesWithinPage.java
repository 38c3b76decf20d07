package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.aggregate.AggregateArgumentReader;
import io.stowage.execution.aggregate.RangeExtremes;
import io.stowage.execution.aggregate.RangeTotals;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.WindowCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes COUNT, SUM, MIN or MAX at once for all the frames that lie within the current page, or
 * that run on from the start of a partition in an earlier page.
 */
final class FramesWithinPage {
  /** MIN and MAX of a sliding frame take a pass for each of its rows, up to this many. */
  private static final int LONGEST_SCANNED_FRAME = 16;

  private final AggregateCall call;
  private final boolean runsFromStart;
  private final AggregateArgumentReader argument;
  private final WindowFrameBounds frames;

  /** The results for consecutive rows of a page. */
  record Results(int firstRow, Vector values) {}

  FramesWithinPage(
      WindowCall.FramedAggregate framed, WindowFrameBounds frames, List<Column> columns) {
    this.call = framed.aggregate();
    this.runsFromStart = framed.frame().start().isEmpty();
    this.argument = new AggregateArgumentReader(call, columns);
    this.frames = frames;
  }

  /**
   * Returns the results of as many rows after the first as it can compute, or null if none.
   *
   * @param ofFirstRow the result for the page's first row
   */
  @Nullable Results compute(CurrentWindowPage page, Vector ofFirstRow) {
    int end = page.rows();
    while (end > 1 && frames.to()[end - 1] > page.end()) {
      end--;
    }
    VectorArena arena = page.arena();
    RangeTotals totals = end == 1 ? null : RangeTotals.of(call, argument, page.batch(), arena);
    boolean carries =
        totals != null
            && runsFromStart
            && frames.from()[0] < page.start()
            && frames.to()[0] > page.start()
            && totals.tryCarry(ofFirstRow, (int) (frames.to()[0] - page.start()));
    int first = 1;
    while (!carries && first < end && frames.from()[first] < page.start()) {
      first++;
    }
    int size = end - first;
    if (size == 0) {
      return null;
    }
    int[] from = positions(frames.from(), first, size, page);
    int[] to = positions(frames.to(), first, size, page);
    Vector values =
        totals != null ? totals.between(from, to, 0, size) : extremes(page, from, to, size);
    return values == null ? null : new Results(first, values);
  }

  private @Nullable Vector extremes(CurrentWindowPage page, int[] from, int[] to, int size) {
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int i = 0; i < size; i++) {
      shortest = Math.min(shortest, to[i] - from[i]);
      longest = Math.max(longest, to[i] - from[i]);
    }
    boolean isRunning = runsFromStart && shortest > 0;
    RangeExtremes extremes =
        isRunning || longest <= LONGEST_SCANNED_FRAME
            ? RangeExtremes.of(call, argument, page.batch(), page.arena())
            : null;
    if (extremes == null) {
      return null;
    }
    if (!isRunning) {
      return extremes.between(from, to, size, longest);
    }
    int[] marks = page.arena().copyOf(WindowRowBuffer.marksOf(page.batch()), 0, page.rows());
    for (int row = 0; row < page.rows(); row++) {
      marks[row] &= WindowRowBuffer.BoundaryFlag.PARTITION.bit;
    }
    return extremes.fromRunStart(marks, to, 0, size);
  }

  /** Where rows are in the page. Those of earlier pages are at 0. */
  private static int[] positions(long[] rows, int first, int size, CurrentWindowPage page) {
    int[] positions = page.arena().ints(size);
    long start = page.start();
    for (int i = 0; i < size; i++) {
      positions[i] = (int) Math.max(rows[first + i] - start, 0);
    }
    return positions;
  }
}
