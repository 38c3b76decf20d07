package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;

/** An aggregate over a frame. Neighbours that have the same frame share one result. */
final class FramedAggregate implements WindowFunction {
  private final Frames frames;
  private final SlidingState state;

  FramedAggregate(Frames frames, SlidingState state) {
    this.frames = frames;
    this.state = state;
  }

  @Override
  public Vector evaluate(Current page) {
    frames.advance(page);
    long[] from = frames.from();
    long[] to = frames.to();
    int[] resultOf = new int[page.rows()];
    int results = 0;
    for (int i = 0; i < resultOf.length; i++) {
      if (i == 0 || from[i] != from[i - 1] || to[i] != to[i - 1]) {
        state.slideTo(from[i], to[i]);
        state.noteResult();
        results++;
      }
      resultOf[i] = results - 1;
    }
    Vector distinct = state.takeResults();
    return results == page.rows() ? distinct : distinct.gather(resultOf, page.rows());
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
