package io.stowage.columns.row;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * NUMERICs that are not exceptional, as three whole numbers. The last two usually take no bits.
 *
 * @param excess how the high 64 bits of the unscaled value differ from the sign of the low ones
 */
record PackedNumerics(PackedWholes low, PackedWholes excess, PackedWholes scales)
    implements PackedColumn {
  static Optional<PackedColumn> plan(
      List<NumericVector> parts, @Nullable PackedWholes formerLow, BitFieldAllocator fields) {
    if (parts.stream().anyMatch(NumericVector::mayHaveExceptions)) {
      return Optional.empty();
    }

    ValueGrid excess = new ValueGrid();
    ValueGrid scales = new ValueGrid();
    excess.include(0, 0, 1);
    for (NumericVector part : parts) {

      if (part.high() != null) {
        excess.include(excessOf(part));
      }
      includeScales(part, scales);
    }
    return Optional.of(
        new PackedNumerics(
            PackedWholes.plan(
                parts.stream().map(PackedNumerics::lowOf).toList(), formerLow, fields),
            PackedWholes.plan(excess, false, fields),
            PackedWholes.plan(scales.fillGaps(), false, fields)));
  }

  private static LongVector lowOf(NumericVector numbers) {
    return numbers.unscaled() instanceof LongVector narrow
        ? narrow
        : new LongVector(numbers.low(), numbers.nulls(), numbers.size());
  }

  private static LongVector excessOf(NumericVector numbers) {
    long[] low = numbers.low();
    return LongVector.generate(
        numbers.size(), row -> numbers.isNull(row) ? 0 : numbers.high(row) ^ (low[row] >> 63));
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    NumericVector numbers = (NumericVector) part;
    if (numbers.mayHaveExceptions() || !low.pack(lowOf(numbers), words, scratch)) {
      return false;
    }
    if ((excess.maxCode() != 0 || numbers.high() != null)
        && !excess.pack(excessOf(numbers), words, scratch)) {
      return false;
    }
    ValueGrid own = new ValueGrid();
    includeScales(numbers, own);
    return scales.holds(own)
        && (scales.maxCode() == 0
            || scales.pack(
                LongVector.generate(
                    part.size(), row -> part.isNull(row) ? scales.base() : numbers.scale(row)),
                words,
                scratch));
  }

  private static void includeScales(NumericVector numbers, ValueGrid grid) {
    ScaleRange range = numbers.scaleRange();
    if (range.fewest() <= range.most()) {
      grid.include(range.fewest(), range.most(), 1);
    }
  }

  @Override
  public long weight(RowRange rows, DataType type) {
    boolean oneWord =
        excess.maxCode() == 0 && scales.base() + scales.maxCode() <= UnscaledRegister.LONG_DIGITS;
    if (oneWord) {
      return low.weight(rows, type);
    }
    long[][] words = new long[rows.width()][rows.count()];
    rows.transpose(0, rows.count(), words, 0);
    return unpack(ColumnParts.of(this, words, rows.count()), VectorArena.HEAP).weight(type);
  }

  static NumericVector unpack(ColumnParts<PackedNumerics> parts, VectorArena arena) {
    boolean wide = false;
    ValueGrid scales = new ValueGrid();
    for (PackedNumerics part : parts.columns()) {
      wide |= part.excess.maxCode() != 0;
      if (!part.scales.isAllNull()) {
        scales.include(part.scales.base(), part.scales.base() + part.scales.maxCode(), 1);
      }
    }
    Vector unscaled =
        wide ? unpackWide(parts) : PackedWholes.unpack(parts.map(PackedNumerics::low), arena);
    if (scales.maxCode() == 0) {
      return NumericVector.of(unscaled, scales.isEmpty() ? 0 : (int) scales.min());
    }
    byte[] ofRow = new byte[parts.rows()];
    int[] wider = arena.ints(ofRow.length);
    parts.forEach(
        (part, from, to) ->
            part.scales
                .codes()
                .unpack(parts.words(), from, to, (int) part.scales.base(), 1, wider));
    for (int row = 0; row < ofRow.length; row++) {
      ofRow[row] = (byte) wider[row];
    }
    return NumericVector.of(unscaled, ofRow);
  }

  private static Vector unpackWide(ColumnParts<PackedNumerics> parts) {
    LongVector low = PackedWholes.unpack(parts.map(PackedNumerics::low), VectorArena.HEAP);
    LongVector excess = PackedWholes.unpack(parts.map(PackedNumerics::excess), VectorArena.HEAP);
    long[] high = new long[parts.rows()];
    Arrays.setAll(high, row -> excess.get(row) ^ (low.get(row) >> 63));
    return new Int128Vector(high, low.values(), low.nulls(), high.length).narrow();
  }
}
