package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;

/**
 * Computes an aggregate over each row's window frame. Consecutive rows that have the same frame
 * share one result.
 */
final class WindowAggregateFunction implements WindowFunction {
  private final WindowFrameBounds frames;
  private final SlidingFrameAggregator state;

  WindowAggregateFunction(WindowFrameBounds frames, SlidingFrameAggregator state) {
    this.frames = frames;
    this.state = state;
  }

  @Override
  public Values evaluate(CurrentWindowPage page) {
    frames.advance(page);
    return this::between;
  }

  private Vector between(int first, int end) {
    long[] from = frames.from();
    long[] to = frames.to();
    int[] resultOf = new int[end - first];
    int results = 0;
    for (int i = first; i < end; i++) {
      if (i == first || from[i] != from[i - 1] || to[i] != to[i - 1]) {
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
