package io.stowage.execution.window;

/**
 * Finds rows by counting only those that have a value, for IGNORE NULLS. One cursor counts the
 * values before a row, and another walks to the value with a given number. Neither ever goes back,
 * so a long run of NULLs is read once by each.
 */
final class NonNullRowFinder {
  private final CountingCursor anchor;
  private final CountingCursor found;

  NonNullRowFinder(WindowRowBuffer pages, int column) {
    anchor = new CountingCursor(new WindowColumnCursor(pages, batch -> batch.column(column)));
    found = new CountingCursor(new WindowColumnCursor(pages, batch -> batch.column(column)));
  }

  /** Forgets all rows before a page that starts a partition, since they may be gone. */
  void advance(CurrentWindowPage page) {
    if (!page.startsOpen()) {
      anchor.restartAt(page.start());
      found.restartAt(page.start());
    }
  }

  /**
   * The row of the first value at or after {@code row} for a distance of 0, of the last one before
   * it for -1, and so on. Returns -1 unless that lies from {@code from} up to {@code to}. No
   * argument may be less than in the call before.
   */
  long find(long row, long distance, long from, long to) {
    anchor.advance(row, Long.MAX_VALUE);
    long wanted = anchor.values + distance;
    found.advance(from, Long.MAX_VALUE);
    if (wanted < found.values) {
      return -1;
    }
    found.advance(to, wanted);
    return found.row < to ? found.row : -1;
  }

  long firstRowNeeded() {
    return Math.min(anchor.row, found.row);
  }

  private static final class CountingCursor {
    private final WindowColumnCursor column;
    private long row;

    /** How many rows before {@link #row} have a value. */
    private long values;

    CountingCursor(WindowColumnCursor column) {
      this.column = column;
    }

    void restartAt(long first) {
      row = first;
      values = 0;
    }

    /** Stops at the row {@code end}, or earlier at the value that has so many before it. */
    void advance(long end, long valuesBefore) {
      for (; row < end; row++) {
        int position = column.seek(row);
        if (!column.vector().isNull(position)) {
          if (values == valuesBefore) {
            return;
          }
          values++;
        }
      }
    }
  }
}
