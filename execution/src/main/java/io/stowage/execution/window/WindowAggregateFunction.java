package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes an aggregate over each row's window frame. Consecutive rows that have the same frame
 * share one result.
 */
final class WindowAggregateFunction implements WindowFunction {
  private final WindowFrameBounds frames;
  private final SlidingFrameAggregator state;

  /** Whether a result has all the values of its frame in it. */
  private final boolean concatenates;

  private final boolean isText;
  private final FramesWithinPage withinPage;
  private final WindowCarry carry;

  WindowAggregateFunction(
      WindowFrameBounds frames,
      SlidingFrameAggregator state,
      WindowCall.FramedAggregate call,
      List<Column> columns,
      WindowCarry carry) {
    this.carry = carry;
    this.concatenates = call.aggregate().function() == AggregateFunction.STRING_AGG;
    this.withinPage = new FramesWithinPage(call, frames, columns);
    this.frames = frames;
    this.state = state;
    this.isText = call.output().type().isByteString();
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    frames.advance(page);
    return (first, end) ->
        end - first == page.rows() && !isText && !carry.hasEdgeIn(page)
            ? ofWholePage(page)
            : between(first, end);
  }

  /** Leaves only the frames that reach into other pages to the accumulator, where it can. */
  private Vector ofWholePage(CurrentWindowPage page) {
    List<Vector> parts = new ArrayList<>();
    if (page.startsOpen()) {
      parts.add(between(0, 1).repeat(0, 1));
    }
    int done = parts.size();
    FramesWithinPage.Results inner = withinPage.compute(page, done == 0 ? null : parts.getFirst());
    if (inner != null) {
      if (inner.firstRow() > done) {
        parts.add(between(done, inner.firstRow()));
      }
      parts.add(inner.values());
      done = inner.firstRow() + inner.values().size();
      if (page.endsOpen()) {
        state.slideTo(frames.from(done - 1), frames.to(done - 1));
      }
    }
    if (done < page.rows()) {
      parts.add(between(done, page.rows()));
    }
    return Vector.concat(parts, page.arena());
  }

  @Override
  public int endOfRange(int first, int end, long operands) {
    long taken = 0;
    for (int i = first; concatenates && i < end; i++) {
      if (i == first || startsFrame(i)) {
        taken += Math.max(0, frames.to(i) - frames.from(i));
        if (i > first && taken > operands) {
          return i;
        }
      }
    }
    return end;
  }

  private boolean startsFrame(int row) {
    return frames.from(row) != frames.from(row - 1) || frames.to(row) != frames.to(row - 1);
  }

  private Vector between(int first, int end) {
    int[] resultOf = new int[end - first];
    int results = 0;
    for (int i = first; i < end; results++) {
      long from = frames.from(i);
      long to = frames.to(i);
      state.slideTo(from, to);
      state.noteResult();
      int next = endOfFrame(i, end, from, to);
      Arrays.fill(resultOf, i - first, next - first, results);
      i = next;
    }
    Vector distinct = state.takeResults();
    if (results == resultOf.length) {
      return distinct;
    }
    return results == 1
        ? distinct.repeat(0, resultOf.length)
        : distinct.gather(resultOf, resultOf.length);
  }

  /** The first row after this one that has another frame. No frame returns, so it can leap. */
  private int endOfFrame(int row, int end, long from, long to) {
    int last = row;
    for (int leap = 1; leap > 0; ) {
      boolean same =
          last + leap < end && frames.from(last + leap) == from && frames.to(last + leap) == to;
      last += same ? leap : 0;
      leap = same ? 2 * leap : leap / 2;
    }
    return last + 1;
  }

  @Override
  public long bytes() {
    return state.bytes();
  }

  @Override
  public long firstRowNeeded() {
    return Math.min(state.firstRowNeeded(), frames.firstRowNeeded());
  }
}
