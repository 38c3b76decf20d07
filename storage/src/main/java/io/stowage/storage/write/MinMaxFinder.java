package io.stowage.storage.write;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.compare.ValueComparators;
import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the least and the greatest value of a vector without NULLs, in SQL's order. */
final class MinMaxFinder {
  private static final int LONGEST_TEXT = 128;

  private MinMaxFinder() {}

  static MinMaxStatistics of(DataType type, Vector present, int nulls, int values) {
    if (values == 0 || (present instanceof NumericVector numbers && numbers.mayHaveExceptions())) {
      return MinMaxStatistics.unknown(nulls, values);
    }
    Vector ends =
        switch (present) {
          case LongVector longs -> ofLongs(longs);
          case DoubleVector doubles -> ofDoubles(doubles.values(), doubles.size());
          case NumericVector numbers -> ofNumbers(numbers);
          case Int128Vector _ ->
              throw new IllegalArgumentException("unscaled values are no column");
          case TextVector text -> ofTexts(text);
        };
    if (ends instanceof TextVector text
        && Math.max(text.length(0), text.length(1)) > LONGEST_TEXT) {
      return MinMaxStatistics.unknown(nulls, values);
    }
    return new MinMaxStatistics(nulls, values, ends.value(0, type), ends.value(1, type));
  }

  private static LongVector ofLongs(LongVector longs) {
    int count = longs.size();
    int[] codes = longs.codes();
    if (codes != null) {
      CodeRange range = CodeRange.of(codes, count);
      return LongVector.of(
          longs.base() + longs.step() * range.least(), longs.base() + longs.step() * range.most());
    }
    long[] values = longs.values();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    return LongVector.of(min, max);
  }

  /** Comparisons with NaN are false, so it never becomes the minimum unless it is all there is. */
  private static Vector ofDoubles(double[] values, int count) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    int nans = 0;
    for (int i = 0; i < count; i++) {
      double value = values[i];
      if (value < min) {
        min = value;
      }
      if (value > max) {
        max = value;
      }
      if (Double.isNaN(value)) {
        nans++;
      }
    }
    return DoubleVector.of(nans == count ? Double.NaN : min, nans > 0 ? Double.NaN : max);
  }

  private static Vector ofNumbers(NumericVector numbers) {
    if (numbers.isNarrow()) {
      return NumericVector.of(ofLongs((LongVector) numbers.unscaled()), numbers.scale());
    }
    LongVector aligned = numbers.alignedAt(numbers.greatestScale());
    if (aligned != null) {
      LongVector ends = ofLongs(aligned);
      return numbers.gather(
          new int[] {rowOf(ends.get(0), aligned), rowOf(ends.get(1), aligned)}, 2);
    }
    long[] low = numbers.low();
    long[] high = numbers.high();
    byte[] scales = numbers.scaleOfEachRow();
    // For each scale, its least and its greatest row, plus one. Those compare without shifting.
    int[] ends = new int[2 * (NumericVector.MAX_INLINE_SCALE + 1)];
    for (int row = 0; row < numbers.size(); row++) {
      int at = 2 * scales[row];
      if (ends[at] == 0 || isLess(high, low, row, ends[at] - 1)) {
        ends[at] = row + 1;
      }
      if (ends[at + 1] == 0 || isLess(high, low, ends[at + 1] - 1, row)) {
        ends[at + 1] = row + 1;
      }
    }
    int min = 0;
    int max = 0;
    for (int row :
        IntStream.of(ends).filter(end -> end > 0).map(end -> end - 1).sorted().toArray()) {
      min = NumericOrder.compare(numbers, row, numbers, min) < 0 ? row : min;
      max = NumericOrder.compare(numbers, row, numbers, max) > 0 ? row : max;
    }
    return numbers.gather(new int[] {min, max}, 2);
  }

  private static int rowOf(long value, LongVector numbers) {
    int row = 0;
    while (numbers.get(row) != value) {
      row++;
    }
    return row;
  }

  private static boolean isLess(long @Nullable [] high, long[] low, int a, int b) {
    return high == null
        ? low[a] < low[b]
        : ValueComparators.compare(high[a], low[a], high[b], low[b]) < 0;
  }

  /**
   * For most texts, the first eight bytes show that they are neither the minimum nor the maximum.
   */
  private static Vector ofTexts(TextVector text) {
    int min = 0;
    int max = 0;
    long minPrefix = prefix(text.bytes(), text.start(0), text.end(0));
    long maxPrefix = minPrefix;
    byte[] bytes = text.bytes();
    int[] offsets = text.entries().offsets();
    int[] codes = text.codes();
    for (int i = 1, rows = text.size(); i < rows; i++) {
      int entry = codes == null ? i : codes[i];
      long prefix = prefix(bytes, offsets[entry], offsets[entry + 1]);
      if (prefix > maxPrefix || (prefix == maxPrefix && isLess(text, max, i))) {
        max = i;
        maxPrefix = prefix;
      } else if (prefix < minPrefix || (prefix == minPrefix && isLess(text, i, min))) {
        min = i;
        minPrefix = prefix;
      }
    }
    return text.gather(new int[] {min, max}, 2);
  }

  private static long prefix(byte[] bytes, int from, int to) {
    return Long.reverseBytes(FastTextHash.head(bytes, from, to)) ^ Long.MIN_VALUE;
  }

  private static boolean isLess(TextVector text, int a, int b) {
    byte[] bytes = text.bytes();
    return Arrays.compareUnsigned(
            bytes, text.start(a), text.end(a), bytes, text.start(b), text.end(b))
        < 0;
  }
}
