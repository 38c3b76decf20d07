package io.stowage.storage.read;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.Literal;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The values that one of a scan's columns has in one row group, page by page. */
interface ColumnPages {
  MinMaxStatistics bounds(int page);

  /** Decodes a page. Its arrays may be lent by the arena. */
  Vector read(int page, VectorArena arena);

  /** Says which pages may be read from now on, and returns the parts of the file that they need. */
  default List<ChecksummedRange> restrictTo(int[] pages) {
    return List.of();
  }

  default long retainedBytes() {
    return 0;
  }

  /**
   * A field that was added to the table after the file was written.
   *
   * @param starts the first row of each page, and the row after the last
   */
  record Added(Literal initialValue, IntToLongFunction starts) implements ColumnPages {
    @Override
    public MinMaxStatistics bounds(int page) {
      return MinMaxStatistics.of(initialValue.value());
    }

    @Override
    public Vector read(int page, VectorArena arena) {
      return Vector.constant(initialValue.type(), initialValue.value(), rowsOf(page, starts));
    }
  }

  /**
   * The ids of the rows, which follow from their positions.
   *
   * @param starts the id of each page's first row, and of the row after the last
   */
  record RowIds(IntToLongFunction starts) implements ColumnPages {
    @Override
    public MinMaxStatistics bounds(int page) {
      return MinMaxStatistics.unknown(0, rowsOf(page, starts));
    }

    @Override
    public Vector read(int page, VectorArena arena) {
      long start = starts.applyAsLong(page);
      return LongVector.generate(rowsOf(page, starts), row -> start + row);
    }
  }

  private static int rowsOf(int page, IntToLongFunction starts) {
    return (int) (starts.applyAsLong(page + 1) - starts.applyAsLong(page));
  }
}
