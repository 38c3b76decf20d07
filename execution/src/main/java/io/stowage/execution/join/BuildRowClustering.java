package io.stowage.execution.join;

import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.row.ValueGrid;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a large build side roughly into the order of its first key. A probe side that is sorted by
 * that key then reads the index and every column from front to back, and not at random. Rows with
 * equal keys keep their order.
 */
final class BuildRowClustering {
  /** Fewer rows stay in the cache anyway. */
  private static final int FEWEST_ROWS = 1 << 16;

  /** Two copies of such rows take about the memory that is reserved for their index. */
  private static final int WIDEST_ROW = 64;

  private static final int RANGE_BITS = 8;

  private BuildRowClustering() {}

  static boolean suits(List<Batch> batches) {
    long rows = batches.stream().mapToLong(Batch::rows).sum();
    return batches.getFirst().column(0) instanceof LongVector
        && rows >= FEWEST_ROWS
        && batches.stream().mapToLong(Batch::expandedBytes).sum() <= WIDEST_ROW * rows;
  }

  /** One batch of all the rows. */
  static Batch concat(List<DataType> types, List<Batch> batches) {
    ValueGrid keys = new ValueGrid();
    int ascending = 0;
    for (Batch batch : batches) {
      ValueGrid own = new ValueGrid();
      own.include((LongVector) batch.column(0));
      ascending += own.min() >= keys.max() ? 1 : 0;
      if (!own.isEmpty()) {
        keys.include(own.min(), own.max(), 1);
      }
    }
    if (2 * ascending > batches.size()) {
      return Batch.concat(batches);
    }
    List<RowPage> pages = new ArrayList<>();
    RowPacker packer = new RowPacker(types, RANGE_BITS, RowPacker.BUFFER_BYTES, pages::add);
    VectorArena scratch = VectorArena.reusing();
    for (Batch batch : batches) {
      RowSizeAndCancellationGuard.checkCancelled();
      packer.add(batch, ranges((LongVector) batch.column(0), keys.fillGaps(), scratch));
      scratch.recycle();
    }
    packer.flush();
    RowUnpacker unpacker = new RowUnpacker(types);
    for (int range = 0; range < 1 << RANGE_BITS; range++) {
      for (RowPage page : pages) {
        unpacker.add(page, page.start(range), page.start(range + 1));
      }
    }
    Batch all = unpacker.take(VectorArena.HEAP);
    pages.forEach(RowPage::close);
    return all;
  }

  private static int[] ranges(LongVector key, ValueGrid all, VectorArena arena) {
    int rows = key.size();
    long[] values = key.drawingFrom(arena).values();
    long least = all.min();
    int dropped = Math.max(0, all.bits() - RANGE_BITS);
    int[] ranges = arena.ints(rows);
    for (int row = 0; row < rows; row++) {
      ranges[row] = (int) ((values[row] - least) >>> dropped);
    }
    boolean[] nulls = key.nulls();
    for (int row = 0; nulls != null && row < rows; row++) {
      ranges[row] = nulls[row] ? 0 : ranges[row];
    }
    return ranges;
  }
}
