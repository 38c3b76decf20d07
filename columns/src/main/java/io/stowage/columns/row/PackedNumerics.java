package io.stowage.columns.row;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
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
        excess.include(excessOf(part, VectorArena.HEAP));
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

  private static LongVector excessOf(NumericVector numbers, VectorArena arena) {
    int size = numbers.size();
    long[] high = numbers.high();
    if (high == null) {
      return LongVector.constant(0, size);
    }
    long[] low = numbers.low();
    long[] excess = arena.longs(size);
    for (int row = 0; row < size; row++) {
      excess[row] = (high[row] ^ (low[row] >> 63)) & ((numbers.isNull(row) ? 1 : 0) - 1);
    }
    return new LongVector(excess, null, size, arena);
  }

  /** Each row's scale, and the least for a NULL. */
  private LongVector scalesOf(NumericVector numbers, VectorArena arena) {
    int size = numbers.size();
    int least = (int) scales.base();
    int[] codes = arena.ints(size);
    for (int row = 0; row < size; row++) {
      codes[row] = (numbers.scale(row) - least) & ((numbers.isNull(row) ? 1 : 0) - 1);
    }
    return LongVector.coded(codes, least, 1, (int) scales.maxCode(), null, size, arena);
  }

  @Override
  public boolean pack(Vector part, long[][] words, VectorArena scratch) {
    NumericVector numbers = (NumericVector) part;
    if (numbers.mayHaveExceptions() || !low.pack(lowOf(numbers), words, scratch)) {
      return false;
    }
    if ((excess.maxCode() != 0 || numbers.high() != null)
        && !excess.pack(excessOf(numbers, scratch), words, scratch)) {
      return false;
    }
    ValueGrid own = new ValueGrid();
    includeScales(numbers, own);
    return scales.holds(own)
        && (scales.maxCode() == 0 || scales.pack(scalesOf(numbers, scratch), words, scratch));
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
    long[] lows = low.values();
    long[] high = new long[parts.rows()];
    excess.copyTo(0, high, 0, high.length);
    for (int row = 0; row < high.length; row++) {
      high[row] ^= lows[row] >> 63;
    }
    return new Int128Vector(high, lows, low.nulls(), high.length).narrow();
  }
}
