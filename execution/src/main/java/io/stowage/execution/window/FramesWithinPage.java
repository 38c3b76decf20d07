package io.stowage.execution.window;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.aggregate.AggregateArgumentReader;
import io.stowage.execution.aggregate.RangeAggregates;
import io.stowage.execution.aggregate.RowRanges;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link RangeAggregates} at once for all the frames that lie within the current page, or
 * that run on from the start of a partition in an earlier page.
 */
final class FramesWithinPage {
  private final AggregateCall call;
  private final boolean runsFromStart;
  private final WindowFrame frame;
  private final AggregateArgumentReader argument;
  private final WindowFrameBounds frames;

  /** The results for consecutive rows of a page. */
  record Results(int firstRow, Vector values) {}

  FramesWithinPage(
      WindowCall.FramedAggregate framed, WindowFrameBounds frames, List<Column> columns) {
    this.call = framed.aggregate();
    this.frame = framed.frame();
    this.runsFromStart = frame.start().isEmpty();
    this.argument = new AggregateArgumentReader(call, columns);
    this.frames = frames;
  }

  /**
   * Returns the results of as many rows as it can compute, or null if none.
   *
   * @param ofFirstRow the result for the page's first row, if its partition began earlier
   */
  @Nullable Results compute(CurrentWindowPage page, @Nullable Vector ofFirstRow) {
    if (!RangeAggregates.computes(call)) {
      return null;
    }
    int[] from = frames.fromPositions();
    int[] to = frames.toPositions();
    int end = page.rows();
    while (end > 0 && Math.max(from[end - 1], to[end - 1]) > page.rows()) {
      end--;
    }
    // A sum of DOUBLEs has been rounded, so it cannot stand in for its terms.
    boolean isExact = !call.output().type().isFloatingPoint();
    Vector carried = runsFromStart && isExact && to[0] > 0 ? ofFirstRow : null;
    int first = ofFirstRow == null ? 0 : 1;
    while (carried == null && first < end && from[first] < 0) {
      first++;
    }
    if (first >= end) {
      return null;
    }
    RowRanges ranges = ranges(page, first, end);
    Vector values;
    if (carried == null) {
      values = RangeAggregates.of(call, argument, page.batch(), ranges);
    } else {
      values = RangeAggregates.of(ofResults(), withFirstRowsAs(carried, to[0], page), ranges);
    }
    return values == null ? null : new Results(first, values);
  }

  /** Some rows' frames, without what is in earlier pages. */
  private RowRanges ranges(CurrentWindowPage page, int first, int end) {
    int size = end - first;
    int[] from = page.arena().copyOf(frames.fromPositions(), first, end);
    int[] to = page.arena().copyOf(frames.toPositions(), first, end);
    for (int i = 0; i < size && from[i] < 0; i++) {
      from[i] = 0;
    }
    for (int i = 0; i < size; i++) {
      to[i] = Math.max(to[i], from[i]);
    }
    return new RowRanges(from, to, size, shape(page, first), page.arena());
  }

  private RowRanges.Shape shape(CurrentWindowPage page, int first) {
    if (runsFromStart) {
      return new RowRanges.Shape.Running(page.partitions().marks());
    }
    if (frame.unit() == WindowFrame.Unit.ROWS
        && frame.start().orElse(null) instanceof Literal(Value.Whole(long start), _)
        && frame.end().orElse(null) instanceof Literal(Value.Whole(long last), _)
        && Math.min(start, last) > -page.rows()
        && Math.max(start, last) < page.rows()) {
      return new RowRanges.Shape.Sliding(first + (int) start, (int) (last - start + 1));
    }
    return new RowRanges.Shape.Any();
  }

  /** The call that combines results of this one. */
  private AggregateCall ofResults() {
    return call.function() == AggregateFunction.COUNT
        ? new AggregateCall(
            call.output(), AggregateFunction.SUM, Optional.of(call.output()), Optional.empty())
        : call;
  }

  /**
   * Each row's own result, but one that includes earlier pages stands in for so many first rows.
   */
  private Vector withFirstRowsAs(Vector result, int replaced, CurrentWindowPage page) {
    int rows = page.rows();
    Vector terms = argument.read(page.batch()).drawingFrom(page.arena());
    if (call.function() == AggregateFunction.COUNT) {
      boolean[] nulls = terms.nulls();
      terms =
          nulls == null
              ? LongVector.constant(1, rows)
              : LongVector.truths(
                  NullMasks.present(nulls, rows, page.arena()), null, rows, page.arena());
    }
    List<Vector> parts = new ArrayList<>(List.of(result, terms.slice(replaced, rows)));
    if (replaced > 1) {
      parts.add(1, Vector.allNull(call.output().type(), replaced - 1));
    }
    if (result instanceof NumericVector) {
      parts.replaceAll(part -> part instanceof LongVector ? NumericVector.of(part, 0) : part);
    }
    return Vector.concat(parts, page.arena());
  }
}
