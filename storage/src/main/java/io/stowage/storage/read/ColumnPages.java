package io.stowage.storage.read;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Literal;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDescriptor;
import java.util.List;

/** The values that one of a scan's columns has in one row group, page by page. */
interface ColumnPages {
  MinMaxStatistics bounds(int page);

  Vector read(int page);

  /** Tells it that nobody reads a result of {@link #read} any more. */
  default void recycle(Vector values) {}

  default long retainedBytes() {
    return 0;
  }

  /**
   * A field that was added to the table after the file was written.
   *
   * @param pages those of any column that the file has, since all are cut at the same rows
   */
  record Added(Literal initialValue, List<PageDescriptor> pages) implements ColumnPages {
    @Override
    public MinMaxStatistics bounds(int page) {
      return MinMaxStatistics.of(initialValue.value());
    }

    @Override
    public Vector read(int page) {
      return Vector.constant(initialValue.type(), initialValue.value(), pages.get(page).rows());
    }
  }

  /** The ids of the rows, which follow from their positions. */
  record RowIds(long first, List<PageDescriptor> pages) implements ColumnPages {
    @Override
    public MinMaxStatistics bounds(int page) {
      return MinMaxStatistics.unknown(0, pages.get(page).rows());
    }

    @Override
    public Vector read(int page) {
      long start = first + pages.subList(0, page).stream().mapToLong(PageDescriptor::rows).sum();
      return LongVector.generate(pages.get(page).rows(), row -> start + row);
    }
  }
}
