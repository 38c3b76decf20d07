package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.RowBitmap;
import io.stowage.columns.vector.VectorArena;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the window partition, or the peer group, of each row of the current page starts and
 * ends. Arrays hold positions in the page, which are negative before it, and are cut off at {@link
 * #FAR}. Single rows are given by their numbers in the whole input.
 */
final class WindowGroupBoundaries {
  /** An unlimited look-ahead. Adding a row number to it does not overflow. */
  static final long ALL_THE_WAY = 1L << 61;

  /** Beyond any page. A sum of three such distances does not overflow. */
  static final int FAR = 1 << 29;

  private static final int LONG_GROUP = 32;

  private final WindowRowBuffer pages;
  private final WindowRowBuffer.BoundaryFlag mark;

  private long pageStart;
  private int rows;
  private int[] marks = new int[0];
  private VectorArena arena = VectorArena.HEAP;
  private int @Nullable [] starts;
  private int @Nullable [] ends;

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
  void advance(WindowRowBuffer.Page page, Batch batch, VectorArena lender) {
    // The marks of a page that ended with its partition were lent, and are gone.
    int last = page.firstPartition() > 0 ? IntArrays.lastOne(marks, rows) : -1;
    carriedStart = last < 0 ? carriedStart : pageStart + last;
    pageStart = page.start();
    rows = page.rows();
    marks = mark.marksOf(batch);
    arena = lender;
    starts = null;
    ends = null;
    if (reach < page.end()) {
      reach = page.end();
      endsAtReach = !page.endsOpen();
    }
  }

  /** 1 at each group's first row, and otherwise 0. */
  int[] marks() {
    return marks;
  }

  /** The position of the first row of each row's group. */
  int[] starts() {
    if (starts == null) {
      starts = arena.ints(rows);
      if (!tryFillByGroup(position(carriedStart), 0, starts)) {
        latestMarks(marks, rows, position(carriedStart), starts);
      }
    }
    return starts;
  }

  /**
   * If groups are long, gives each one's rows its start, or with a side of 1 its end.
   *
   * @param outer the start of the first group, or the end of the last
   */
  private boolean tryFillByGroup(int outer, int side, int[] positions) {
    RowBitmap firstRows = RowBitmap.within(marks, rows, 1, 0);
    int count = firstRows.count();
    if (count > rows / LONG_GROUP) {
      return false;
    }
    int[] listed = arena.ints(count + Byte.SIZE);
    firstRows.list(listed);
    for (int group = -1; group < count; group++) {
      int bound = group + side;
      Arrays.fill(
          positions,
          group < 0 ? 0 : listed[group],
          group + 1 == count ? rows : listed[group + 1],
          bound < 0 || bound == count ? outer : listed[bound]);
    }
    return true;
  }

  private static void latestMarks(int[] marks, int rows, int before, int[] latest) {
    int start = before;
    for (int i = 0; i < rows; i++) {
      start = Math.max(start, i | ((marks[i] - 1) << 31));
      latest[i] = start;
    }
  }

  long startOf(int position) {
    int start = starts()[position];
    return start < 0 ? carriedStart : pageStart + start;
  }

  /**
   * The position after each row's group. The last group is followed at least {@code ahead} rows
   * beyond the page; if it goes on after that, it may seem to end there.
   */
  int[] ends(long ahead) {
    long known = reach;
    follow(pageStart + rows + Math.min(ahead, ALL_THE_WAY));
    if (ends == null || reach != known) {
      ends = arena.ints(rows);
      if (!tryFillByGroup(position(reach), 1, ends)) {
        nextMarks(marks, rows, position(reach), ends);
      }
    }
    return ends;
  }

  private static void nextMarks(int[] marks, int rows, int after, int[] next) {
    int end = after;
    for (int i = rows - 1; i >= 0; i--) {
      next[i] = end;
      end = Math.min(end, i | ((marks[i] - 1) >>> 1));
    }
  }

  long endOf(int position, long ahead) {
    int end = ends(ahead)[position];
    return end >= rows ? reach : pageStart + end;
  }

  private int position(long row) {
    return Math.clamp(row - pageStart, -FAR, FAR);
  }

  private void follow(long limit) {
    while (!endsAtReach && reach < limit) {
      WindowRowBuffer.Page page = Objects.requireNonNull(pages.at(reach));
      reach = page.first(mark);
      endsAtReach = reach < page.end() || !page.endsOpen();
    }
  }
}
