package io.stowage.execution.aggregate;

import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import org.jspecify.annotations.Nullable;

/**
 * COUNT and SUM over {@link RowRanges}. A row counts if it has a 1, or if there is no such array.
 */
final class RangeTotals {
  private RangeTotals() {}

  static int[] counts(int @Nullable [] counted, int rows, RowRanges ranges) {
    return counted == null ? ranges.lengths() : ranges.sums(counted, rows, 0);
  }

  /** Returns null unless the terms' bounds prove that no range overflows the type. */
  static @Nullable Vector sums(
      Vector argument, int @Nullable [] counted, DataType type, RowRanges ranges) {
    if (argument instanceof DoubleVector doubles) {
      double[] sums = RangeDoubleSums.of(doubles.values(), counted, doubles.size(), ranges);
      return sums == null
          ? null
          : new DoubleVector(
              sums, emptyRanges(counted, doubles.size(), ranges), ranges.size, ranges.arena);
    }
    NumericVector numbers =
        argument instanceof NumericVector own ? own : NumericVector.of(argument, 0);
    int scale = numbers.greatestScale();
    byte[] scales = numbers.scales();
    LongVector loose = scales == null || ranges.findsGreatest() ? numbers.alignedAt(scale) : null;
    if (loose == null) {
      return null;
    }
    long limit = largest(type) / Math.max(ranges.longest(), 1);
    LongVector terms = loose.min() < -limit || loose.max() > limit ? loose.tight() : loose;
    if (terms.min() < -limit || terms.max() > limit) {
      return null;
    }
    LongVector sums =
        sums(terms, counted, ranges).withNulls(emptyRanges(counted, terms.size(), ranges));
    if (scales != null) {
      return NumericVector.ofAligned(
          sums, scale, greatestScales(scales, counted, terms.size(), ranges));
    }
    return type instanceof NumericType ? NumericVector.of(sums, scale) : sums;
  }

  private static LongVector sums(LongVector terms, int @Nullable [] counted, RowRanges ranges) {
    VectorArena arena = ranges.arena;
    int rows = terms.size();
    long least = Math.min(0, terms.min()) * ranges.longest();
    long most = Math.max(0, terms.max()) * ranges.longest();
    int[] codes = terms.codes();
    // Every term is a multiple of the unit, and so is every sum.
    long unit = CodeFrame.gcd(terms.step(), Math.floorMod(terms.base(), terms.step()));
    CodeFrame frame = CodeFrame.spanning(least, most, unit);
    if (codes != null && frame != null) {
      int[] units =
          IntArrays.linear(
              (int) (terms.base() / unit), (int) (terms.step() / unit), codes, rows, arena);
      for (int row = 0; counted != null && row < rows; row++) {
        units[row] &= -counted[row];
      }
      return frame.vector(
          ranges.sums(units, rows, (int) (-least / unit)), null, ranges.size, arena);
    }
    long[] values = terms.values();
    if (counted != null) {
      long[] all = values;
      values = arena.longs(rows);
      for (int row = 0; row < rows; row++) {
        values[row] = all[row] & -counted[row];
      }
    }
    return LongVector.bounded(ranges.sums(values, rows), least, most, null, ranges.size, arena);
  }

  private static boolean @Nullable [] emptyRanges(
      int @Nullable [] counted, int rows, RowRanges ranges) {
    return NullMasks.atZeros(counts(counted, rows, ranges), ranges.size, ranges.arena);
  }

  /** A sum shows as many places as the term that has most. */
  private static byte[] greatestScales(
      byte[] scales, int @Nullable [] counted, int rows, RowRanges ranges) {
    int[] ranks = ranges.arena.ints(rows);
    for (int row = 0; row < rows; row++) {
      ranks[row] = counted == null ? scales[row] : scales[row] * counted[row];
    }
    int[] best = ranges.greatest(ranks, rows);
    byte[] greatest = new byte[ranges.size];
    for (int i = 0; i < greatest.length; i++) {
      greatest[i] = (byte) Math.max(best[i], 0);
    }
    return greatest;
  }

  private static long largest(DataType type) {
    if (type instanceof NumericType numeric) {
      return numeric.declared().isPresent() && type.precision() <= UnscaledRegister.LONG_DIGITS
          ? UnscaledRegister.powerOfTen(type.precision()) - 1
          : Long.MAX_VALUE;
    }
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.width());
  }
}
