package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;

/** Computes one window call, page after page. */
interface WindowFunction {
  /** A value for each row of the page. */
  Vector evaluate(Current page);

  /** The memory that it holds beside pages. */
  default long bytes() {
    return 0;
  }

  /** The earliest row that it may read for later pages. */
  default long firstRowNeeded() {
    return Long.MAX_VALUE;
  }
}
