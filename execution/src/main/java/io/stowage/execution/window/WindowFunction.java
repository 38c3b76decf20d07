package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;

/** Computes one window function, a page of input rows at a time. */
interface WindowFunction {
  /** The function's values for a page. They are requested in consecutive ranges of rows. */
  interface Values {
    Vector between(int from, int to);

    static Values of(Vector all) {
      return (from, to) -> from == 0 ? all.head(to) : all.slice(from, to);
    }
  }

  /** Reads as far ahead as the page's values need. Text is not copied until it is asked for. */
  Values evaluate(CurrentWindowPage page);

  /** The memory that it holds beside pages. */
  default long bytes() {
    return 0;
  }

  /** The earliest row that it may read for later pages. */
  default long firstRowNeeded() {
    return Long.MAX_VALUE;
  }
}
