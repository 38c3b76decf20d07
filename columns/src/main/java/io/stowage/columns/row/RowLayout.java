package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where each column lies in rows of {@code width} words. */
@SuppressWarnings("ArrayRecordComponent")
record RowLayout(PackedColumn[] columns, int width) {
  /** The tightest layout that holds these batches. */
  static RowLayout of(List<Batch> batches) {
    return plan(batches, null);
  }

  /**
   * A layout for these batches, and probably for the next ones: this one, with room to spare where
   * they went beyond it. If that would cost a word, it is the tightest for the batches alone.
   */
  RowLayout grownFor(List<Batch> batches) {
    RowLayout grown = plan(batches, this);
    RowLayout tightest = grown.width > 1 ? of(batches) : grown;
    return tightest.width < grown.width ? tightest : grown;
  }

  private static RowLayout plan(List<Batch> batches, @Nullable RowLayout former) {
    BitFieldAllocator fields = new BitFieldAllocator();
    PackedColumn[] columns = new PackedColumn[batches.getFirst().width()];
    for (int c = 0; c < columns.length; c++) {
      columns[c] =
          PackedColumn.plan(column(batches, c), former == null ? null : former.columns[c], fields);
    }
    return new RowLayout(SharedLayouts.intern(columns), fields.words());
  }

  private static List<Vector> column(List<Batch> batches, int position) {
    List<Vector> parts = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      parts.add(batch.column(position));
    }
    return parts;
  }

  /** The columns of a page that has these batches' rows at these places. */
  PackedColumn[] withHeapColumnsOf(List<Batch> batches, int[] places) {
    PackedColumn[] filled = new PackedColumn[columns.length];
    Arrays.setAll(
        filled,
        c ->
            columns[c] instanceof HeapColumn
                ? HeapColumn.of(column(batches, c), places)
                : columns[c]);
    return filled;
  }
}
