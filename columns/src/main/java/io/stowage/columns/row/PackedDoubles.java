package io.stowage.columns.row;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DOUBLEs, each as the whole number that has its bits. */
record PackedDoubles(PackedWholes bits) implements PackedColumn {
  static PackedDoubles plan(
      List<Vector> parts, @Nullable PackedWholes former, BitFieldAllocator fields) {
    ValueGrid grid = new ValueGrid();
    if ((former != null && !former.isAllNull()) || !parts.stream().allMatch(Vector::isAllNull)) {
      grid.include(Long.MIN_VALUE, Long.MAX_VALUE, 1);
    }
    return new PackedDoubles(
        PackedWholes.plan(grid, PackedWholes.needsFlag(parts, former), fields));
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    if (bits.isAllNull()) {
      return part.isAllNull();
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
    return bits.holdsNullsOf(part);
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return bits.weight(rows, type);
  }

  static DoubleVector unpack(ColumnParts<PackedDoubles> parts, VectorArena arena) {
    double[] values = arena.doubles(parts.rows());
    parts.forEach(
        (part, from, to) -> {
          long[] packed = parts.words()[part.bits.codes().word()];
          long mask = part.bits.codes().mask();
          for (int row = from; row < to; row++) {
            values[row] = Double.longBitsToDouble(packed[row] & mask);
          }
        });
    boolean[] nulls = PackedWholes.unpackNulls(parts.map(PackedDoubles::bits), arena);
    return new DoubleVector(values, nulls, parts.rows(), arena);
  }
}
