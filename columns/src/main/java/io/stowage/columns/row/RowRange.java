package io.stowage.columns.row;

import java.util.Objects;

/** Consecutive packed rows, of {@code width} words each, beginning with row {@code first}. */
@SuppressWarnings("ArrayRecordComponent")
record RowRange(long[] words, int width, PackedColumn[] columns, int first, int count) {
  /** Where the first row begins among the words. */
  int offset() {
    return first * width;
  }

  /** About what these rows take as vectors. */
  long expandedBytes(int from, int to) {
    long bytes = (long) Long.BYTES * Math.max(width, columns.length) * (to - from);
    for (PackedColumn column : columns) {
      bytes += column instanceof HeapColumn heap ? heap.bytes(first + from, first + to) : 0;
    }
    return bytes;
  }

  /** True only if the layouts are equal: see {@link SharedLayouts}. */
  @SuppressWarnings("ReferenceEquality")
  boolean sharesLayoutWith(RowRange other) {
    return columns == other.columns && width == other.width;
  }

  RowRange slice(int from, int to) {
    Objects.checkFromToIndex(from, to, count);
    return new RowRange(words, width, columns, first + from, to - from);
  }
}
