package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;

/**
 * Computes an aggregate over each row's window frame. Consecutive rows that have the same frame
 * share one result.
 */
final class WindowAggregateFunction implements WindowFunction {
  private final WindowFrameBounds frames;
  private final SlidingFrameAggregator state;
  private final boolean concatenates;

  /** {@code concatenates} tells whether a result has all the values of its frame in it. */
  WindowAggregateFunction(
      WindowFrameBounds frames, SlidingFrameAggregator state, boolean concatenates) {
    this.concatenates = concatenates;
    this.frames = frames;
    this.state = state;
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    frames.advance(page);
    return this::between;
  }

  @Override
  public int endOfRange(int first, int end, long operands) {
    long taken = 0;
    for (int i = first; concatenates && i < end; i++) {
      if (i == first || startsFrame(i)) {
        taken += Math.max(0, frames.to()[i] - frames.from()[i]);
        if (i > first && taken > operands) {
          return i;
        }
      }
    }
    return end;
  }

  private boolean startsFrame(int row) {
    return frames.from()[row] != frames.from()[row - 1] || frames.to()[row] != frames.to()[row - 1];
  }

  private Vector between(int first, int end) {
    long[] from = frames.from();
    long[] to = frames.to();
    int[] resultOf = new int[end - first];
    int results = 0;
    for (int i = first; i < end; i++) {
      if (i == first || startsFrame(i)) {
        state.slideTo(from[i], to[i]);
        state.noteResult();
        results++;
      }
      resultOf[i - first] = results - 1;
    }
    Vector distinct = state.takeResults();
    return results == resultOf.length ? distinct : distinct.gather(resultOf, resultOf.length);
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
