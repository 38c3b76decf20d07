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
    if (former != null && !former.isAllNull()) {
      grid.grow(former.base, former.max(), former.step);
    }
    return plan(grid, needsFlag(parts, former), fields);
  }

  /** For numbers on this grid. */
  static PackedWholes plan(ValueGrid grid, boolean nullable, BitFieldAllocator fields) {
    if (grid.isEmpty()) {
      return ALL_NULL;
    }
    BitField codes = fields.allocate(grid.bits());
    return new PackedWholes(
        fields.allocate(nullable ? 1 : 0), codes, grid.min(), grid.step(), grid.maxCode());
  }

  /** Whether a part has a NULL, or else the rows before them had one. */
  static boolean needsFlag(List<? extends Vector> parts, @Nullable PackedWholes former) {
    return (former != null && former.nulls.bits() > 0)
        || parts.stream().anyMatch(part -> NullMasks.ifAny(part.nulls(), part.size()) != null);
  }

  private long max() {
    return base + step * maxCode;
  }

  /** Whether it has a code for each number of a grid, which this changes. */
  boolean holds(ValueGrid grid) {
    if (grid.isEmpty() || isAllNull()) {
      return grid.isEmpty();
    }
    grid.include(base, max(), step);
    return grid.min() == base && grid.max() == max() && grid.maxCode() == maxCode;
  }

  boolean holdsNullsOf(Vector part) {
    return isAllNull() || nulls.bits() > 0 || NullMasks.ifAny(part.nulls(), part.size()) == null;
  }

  boolean isAllNull() {
    return step == 0;
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    ValueGrid grid = new ValueGrid();
    grid.includeLoosely((LongVector) part);
    return pack((LongVector) part, grid, words);
  }

  /** Likewise, given a grid of the part's values, which this changes. */
  boolean pack(LongVector part, ValueGrid grid, long[][] words) {
    if (!holdsNullsOf(part) || !holds(grid)) {
      return false;
    }
    int rows = part.size();
    boolean[] flags = NullMasks.ifAny(part.nulls(), rows);
    nulls.packFlags(flags, rows, words);
    if (codes.bits() > 0 && !grid.isEmpty()) {
      ValueGrid.packCodes(part, base, step, codes.mask(), codes.shift(), words[codes.word()]);
      if (flags != null) {
        clearWhereNull(codes, rows, words);
      }
    }
    return true;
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
          (part, from, to) ->
              part.codes.unpack(
                  parts.words(),
                  from,
                  to,
                  part.isAllNull() ? grid.min() : part.base,
                  part.step,
                  values));
      return LongVector.bounded(values, grid.min(), grid.max(), nulls, size, arena);
    }
    int[] codes = arena.ints(size);
    parts.forEach(
        (part, from, to) -> {
          int first = part.isAllNull() ? 0 : (int) grid.stepsIn(part.base - grid.min());
          part.codes.unpack(parts.words(), from, to, first, (int) grid.stepsIn(part.step), codes);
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
        (part, from, to) -> {
          if (part.nulls.bits() > 0) {
            part.nulls.unpackFlags(parts.words(), from, to, flags);
          } else {
            Arrays.fill(flags, from, to, part.isAllNull());
          }
        });
    return flags;
  }
}
