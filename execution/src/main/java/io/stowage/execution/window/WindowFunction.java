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

  /**
   * Where a range of the current page's rows should end, at {@code to} or earlier, if each value
   * can be as long as many of its operand's together.
   *
   * @param operands how many operands all its values may have in them
   */
  default int endOfRange(int from, int to, long operands) {
    return to;
  }

  /** The memory that it holds beside pages. */
  default long bytes() {
    return 0;
  }

  /** The earliest row that it may read for later pages. */
  default long firstRowNeeded() {
    return Long.MAX_VALUE;
  }
}
