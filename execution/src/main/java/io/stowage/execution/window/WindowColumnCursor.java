package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Reads one column of the buffered window input by row number. It keeps one page loaded, so it is
 * fast as long as it moves forward.
 */
final class WindowColumnCursor {
  private final WindowRowBuffer pages;
  private final Function<Batch, Vector> column;
  private Vector vector = LongVector.of();
  private long start;
  private long end;

  WindowColumnCursor(WindowRowBuffer pages, Function<Batch, Vector> column) {
    this.pages = pages;
    this.column = column;
  }

  /** Loads the page that contains a row, and returns the row's position in {@link #vector}. */
  int seek(long row) {
    if (row >= end || row < start) {
      turnTo(row);
    }
    return (int) (row - start);
  }

  Vector vector() {
    return vector;
  }

  /** The number of the page's first row. */
  long start() {
    return start;
  }

  long end() {
    return end;
  }

  /** The values at rows that never descend, with a NULL for each negative row. */
  Vector gather(long[] rows, int from, int to, DataType type, VectorArena arena) {
    int first = from;
    while (first < to && rows[first] < 0) {
      first++;
    }
    if (first == to) {
      return Vector.allNull(type, to - from);
    }
    // The page in hand may have been lent, so not even the padding is read from it.
    seek(rows[first]);
    List<Vector> parts = new ArrayList<>();
    int[] chosen = arena.ints(to - from);
    for (int i = from; i < to; ) {
      int taken = 0;
      for (; i < to && rows[i] < end; i++) {
        chosen[taken++] = (int) ((rows[i] - start) | (rows[i] >> 63));
      }
      Vector part = vector.gatherOrNull(chosen, taken, arena);
      // Text would keep its whole page alive, and every row may come from another page.
      parts.add(i < to && part instanceof TextVector ? part.compact() : part);
      if (i < to) {
        turnTo(rows[i]);
      }
    }
    return Vector.concat(parts, arena);
  }

  private void turnTo(long row) {
    RowSizeAndCancellationGuard.checkCancelled();
    WindowRowBuffer.Page page = Objects.requireNonNull(pages.at(row));
    vector = column.apply(pages.load(page));
    start = page.start();
    end = page.end();
  }
}
