package io.stowage.storage.write;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.compare.NumericOrder;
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

  private static Vector ofLongs(LongVector longs) {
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
    int min = 0;
    int max = 0;
    for (int i = 1; i < numbers.size(); i++) {
      min = NumericOrder.compare(numbers, i, numbers, min) < 0 ? i : min;
      max = NumericOrder.compare(numbers, i, numbers, max) > 0 ? i : max;
    }
    return numbers.gather(new int[] {min, max}, 2);
  }

  /**
   * For most texts, the first eight bytes show that they are neither the minimum nor the maximum.
   */
  private static Vector ofTexts(TextVector text) {
    int min = 0;
    int max = 0;
    long minPrefix = prefix(text, 0);
    long maxPrefix = minPrefix;
    for (int i = 1; i < text.size(); i++) {
      long prefix = prefix(text, i);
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

  private static long prefix(TextVector text, int row) {
    return Long.reverseBytes(FastTextHash.head(text.bytes(), text.start(row), text.end(row)))
        ^ Long.MIN_VALUE;
  }

  private static boolean isLess(TextVector text, int a, int b) {
    byte[] bytes = text.bytes();
    return Arrays.compareUnsigned(
            bytes, text.start(a), text.end(a), bytes, text.start(b), text.end(b))
        < 0;
  }
}
