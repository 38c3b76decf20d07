package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;

/**
 * Finds where the window partition, or the peer group, of each row of the current page starts and
 * ends.
 */
final class WindowGroupBoundaries {
  /** An unlimited look-ahead. Adding a row number to it does not overflow. */
  static final long ALL_THE_WAY = 1L << 61;

  private final WindowRowBuffer pages;
  private final WindowRowBuffer.BoundaryFlag mark;
  private long pageStart;
  private int rows;
  private int[] marks = new int[0];
  private long[] starts = new long[0];
  private long[] ends = new long[0];
  private boolean hasStarts;
  private boolean hasEnds;

  /** The start of the last group of the pages before this one. */
  private long carriedStart = -1;

  /** The group of the page's last row is known to reach this far. */
  private long reach;

  private boolean endsAtReach;

  WindowGroupBoundaries(WindowRowBuffer pages, WindowRowBuffer.BoundaryFlag mark) {
    this.pages = pages;
    this.mark = mark;
  }

  /** Moves on to the next page. */
  void advance(WindowRowBuffer.Page page, Batch batch) {
    for (int i = rows - 1; i >= 0 && carriedStart < pageStart; i--) {
      carriedStart = (marks[i] & mark.bit) != 0 ? pageStart + i : carriedStart;
    }
    pageStart = page.start();
    rows = page.rows();
    marks = WindowRowBuffer.marksOf(batch);
    hasStarts = false;
    hasEnds = false;
    if (starts.length < rows) {
      starts = new long[rows];
      ends = new long[rows];
    }

    if (reach < page.end()) {
      reach = page.end();
      endsAtReach = false;
    }
  }

  /** The first row of each row's group. */
  long[] starts() {
    if (!hasStarts) {
      long start = carriedStart;
      int shift = Integer.numberOfTrailingZeros(mark.bit);
      for (int i = 0; i < rows; i++) {
        start = Math.max(start, (pageStart + i) & -(marks[i] >> shift & 1));
        starts[i] = start;
      }
      hasStarts = true;
    }
    return starts;
  }

  /**
   * The row after each row's group. The last group is followed at least {@code ahead} rows beyond
   * the page; if it goes on after that, it may seem to end there.
   */
  long[] ends(long ahead) {
    long known = reach;
    follow(pageStart + rows + Math.min(ahead, ALL_THE_WAY));
    if (!hasEnds || reach != known) {
      long end = reach;
      int shift = Integer.numberOfTrailingZeros(mark.bit);
      for (int i = rows - 1; i >= 0; i--) {
        ends[i] = end;
        end = Math.min(end, pageStart + i + ALL_THE_WAY * (~marks[i] >> shift & 1));
      }
      hasEnds = true;
    }
    return ends;
  }

  private void follow(long limit) {
    while (!endsAtReach && reach < limit) {
      WindowRowBuffer.Page page = pages.at(reach);
      if (page != null) {
        reach = page.first(mark);
      }
      endsAtReach = page == null || reach < page.end();
    }
  }
}
