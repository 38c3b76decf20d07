package io.stowage.columns.row;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whole numbers, each as the code for which it is {@code base + step * code}. For example, the
 * TIMESTAMPs of whole minutes in one year take 20 bits, and a column of one value takes none.
 *
 * @param maxCode unsigned. A NULL has the code zero.
 * @param step zero if all rows are NULL, which then takes no flag either
 */
record PackedWholes(BitField nulls, BitField codes, long base, long step, long maxCode)
    implements PackedColumn {
  private static final PackedWholes ALL_NULL =
      new PackedWholes(BitField.NONE, BitField.NONE, 0, 0, 0);

  static PackedWholes plan(
      List<LongVector> parts, @Nullable PackedWholes former, BitFieldAllocator fields) {
    ValueGrid grid = new ValueGrid();
    parts.forEach(grid::includeLoosely);
    if (former != null && !former.isAllNull() && !grid.isEmpty()) {
      grid.grow(former.base, former.base + former.step * former.maxCode, former.step);
    }
    return plan(grid, parts, fields);
  }

  /** For numbers on this grid, which are NULL where the parts are. */
  static PackedWholes plan(ValueGrid grid, List<? extends Vector> parts, BitFieldAllocator fields) {
    if (grid.isEmpty()) {
      return ALL_NULL;
    }
    BitField codes = fields.allocate(grid.bits());
    return new PackedWholes(
        nullFlag(parts, fields), codes, grid.min(), grid.step(), grid.maxCode());
  }

  static BitField nullFlag(List<? extends Vector> parts, BitFieldAllocator fields) {
    boolean any = parts.stream().anyMatch(p -> NullMasks.ifAny(p.nulls(), p.size()) != null);
    return fields.allocate(any ? 1 : 0);
  }

  boolean isAllNull() {
    return step == 0;
  }

  @Override
  public void pack(Vector part, long[][] words) {
    int rows = part.size();
    boolean[] flags = part.nulls();
    nulls.packFlags(flags, rows, words);
    if (codes.bits() == 0 || part.isAllNull()) {
      return;
    }
    long[] into = words[codes.word()];
    ValueGrid.packCodes((LongVector) part, base, step, codes.mask(), codes.shift(), into);
    if (flags != null && nulls.bits() > 0) {
      clearWhereNull(codes, rows, words);
    }
  }

  /** Zeroes a field in the rows whose NULL flag has been packed. */
  void clearWhereNull(BitField field, int rows, long[][] words) {
    long[] flagged = words[nulls.word()];
    long[] into = words[field.word()];
    long bits = field.mask() << field.shift();
    int shift = nulls.shift();
    for (int i = 0; i < rows; i++) {
      into[i] &= ~(bits & -((flagged[i] >>> shift) & 1));
    }
  }

  int countPresent(RowRange rows) {
    return isAllNull() ? 0 : rows.count() - (int) nulls.sum(rows);
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    return (long) countPresent(rows) * type.width();
  }

  /** One vector of all the parts, which has narrow codes if their grids allow it. */
  static LongVector unpack(ColumnParts<PackedWholes> parts, VectorArena arena) {
    ValueGrid grid = new ValueGrid();
    for (PackedWholes part : parts.columns()) {
      if (!part.isAllNull()) {
        grid.include(part.base, part.base + part.step * part.maxCode, part.step);
      }
    }
    int size = parts.rows();
    if (grid.isEmpty()) {
      return (LongVector) Vector.allNull(DataType.BIGINT, size);
    }
    boolean[] nulls = unpackNulls(parts, arena);
    if (grid.bits() >= Integer.SIZE) {
      long[] values = arena.longs(size);
      parts.forEach(
          (part, rows, at) ->
              part.codes.unpack(
                  rows, part.isAllNull() ? grid.min() : part.base, part.step, values, at));
      return LongVector.bounded(values, grid.min(), grid.max(), nulls, size, arena);
    }
    int[] codes = arena.ints(size);
    parts.forEach(
        (part, rows, at) -> {
          int first = part.isAllNull() ? 0 : (int) grid.stepsIn(part.base - grid.min());
          part.codes.unpack(rows, first, (int) grid.stepsIn(part.step), codes, at);
        });
    return LongVector.coded(
        codes, grid.min(), grid.step(), (int) grid.maxCode(), nulls, size, arena);
  }

  static boolean @Nullable [] unpackNulls(ColumnParts<PackedWholes> parts, VectorArena arena) {
    boolean any = false;
    for (PackedWholes part : parts.columns()) {
      any |= part.isAllNull() || part.nulls.bits() > 0;
    }
    if (!any) {
      return null;
    }
    boolean[] flags = arena.flags(parts.rows());
    parts.forEach(
        (part, rows, at) -> {
          if (part.nulls.bits() > 0) {
            part.nulls.unpackFlags(rows, flags, at);
          } else {
            Arrays.fill(flags, at, at + rows.count(), part.isAllNull());
          }
        });
    return flags;
  }
}
