package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.List;

/**
 * A column that is too wide for the rows: long text, or NUMERICs beyond 128 bits. It lies beside
 * them in the same order, so a row needs no pointer, and a bucket's bytes are contiguous.
 */
record HeapColumn(Vector values) implements PackedColumn {
  /** Stands for such a column in a layout, until the places of its rows are known. */
  static final HeapColumn UNFILLED = new HeapColumn(LongVector.of());

  /** {@code places} says where each row of the parts lies in the page. */
  static HeapColumn of(List<Vector> parts, int[] places) {
    if (parts.getFirst() instanceof TextVector) {
      return ofText(parts.stream().map(TextVector.class::cast).toList(), places);
    }
    Vector all = Vector.concat(parts);
    int[] order = new int[all.size()];
    for (int row = 0; row < order.length; row++) {
      order[places[row]] = row;
    }
    return new HeapColumn(all.gather(order, order.length).compact());
  }

  private static HeapColumn ofText(List<TextVector> parts, int[] places) {
    int size = parts.stream().mapToInt(Vector::size).sum();
    int[] offsets = new int[size + 1];
    boolean[] nulls = new boolean[size];
    int next = 0;
    for (TextVector part : parts) {
      for (int row = 0; row < part.size(); row++, next++) {
        nulls[places[next]] = part.isNull(row);
        offsets[places[next] + 1] = part.isNull(row) ? 0 : part.length(row);
      }
    }
    for (int row = 0; row < size; row++) {
      offsets[row + 1] = Math.addExact(offsets[row + 1], offsets[row]);
    }
    byte[] bytes = new byte[offsets[size]];
    next = 0;
    for (TextVector part : parts) {
      for (int row = 0; row < part.size(); row++, next++) {
        int start = offsets[places[next]];
        int length = offsets[places[next] + 1] - start;
        System.arraycopy(part.bytes(), part.start(row), bytes, start, length);
      }
    }
    return new HeapColumn(TextVector.flat(bytes, offsets, NullMasks.ifAny(nulls, size), size));
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    return true;
  }

  static boolean isAmong(PackedColumn[] columns) {
    for (PackedColumn column : columns) {
      if (column instanceof HeapColumn) {
        return true;
      }
    }
    return false;
  }

  long bytes(int from, int to) {
    if (values instanceof TextVector text && text.codes() == null) {
      return (long) text.entries().offsets()[to] - text.entries().offsets()[from];
    }
    return Batch.of(to - from, values.slice(from, to)).expandedBytes();
  }

  Vector slice(RowRange rows) {
    return values.slice(rows.first(), rows.first() + rows.count());
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return slice(rows).weight(type);
  }
}
