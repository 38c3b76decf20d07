package io.stowage.columns.row;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.List;

/** DOUBLEs, each as the whole number that has its bits. */
record PackedDoubles(PackedWholes bits) implements PackedColumn {
  static PackedDoubles plan(List<Vector> parts, BitFieldAllocator fields) {
    ValueGrid grid = new ValueGrid();
    if (!parts.stream().allMatch(Vector::isAllNull)) {
      grid.include(Long.MIN_VALUE, Long.MAX_VALUE, 1);
    }
    return new PackedDoubles(PackedWholes.plan(grid, parts, fields));
  }

  @Override
  public void pack(Vector part, long[][] words) {
    if (bits.isAllNull()) {
      return;
    }
    int rows = part.size();
    double[] values = ((DoubleVector) part).values();
    long[] into = words[bits.codes().word()];
    for (int i = 0; i < rows; i++) {
      into[i] = Double.doubleToRawLongBits(values[i]);
    }
    if (bits.nulls().bits() > 0) {
      bits.nulls().packFlags(part.nulls(), rows, words);
      bits.clearWhereNull(bits.codes(), rows, words);
    }
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return bits.weight(rows, type);
  }

  static DoubleVector unpack(ColumnParts<PackedDoubles> parts, VectorArena arena) {
    double[] values = arena.doubles(parts.rows());
    parts.forEach(
        (part, rows, at) -> {
          BitField field = part.bits.codes();
          for (int row = 0; row < rows.count(); row++) {
            values[at + row] = Double.longBitsToDouble(field.get(rows, row));
          }
        });
    boolean[] nulls = PackedWholes.unpackNulls(parts.map(PackedDoubles::bits), arena);
    return new DoubleVector(values, nulls, parts.rows(), arena);
  }
}
