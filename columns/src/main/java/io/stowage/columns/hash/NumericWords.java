package io.stowage.columns.hash;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.NumericHash;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.Arrays;
import java.util.Optional;

/** Computes {@link NumericHash} for whole vectors. */
final class NumericWords {
  private NumericWords() {}

  static long[] of(NumericVector numbers, DataType keyType) {
    if (keyType.equals(NumericType.PLAIN)) {
      return of(numbers);
    }
    Optional<Vector> unscaled = numbers.unscaledAt(keyType.scale());
    if (unscaled.isPresent()) {
      return RowHashes.words(unscaled.get());
    }
    long[] words = new long[numbers.size()];
    Arrays.setAll(words, row -> NumericHash.word(numbers.number(row), keyType));
    return words;
  }

  static long[] of(NumericVector numbers) {
    int size = numbers.size();
    long[] words = numbers.arena().longs(size);
    LongVector aligned = numbers.isAligned() ? numbers.alignedAt(numbers.greatestScale()) : null;
    if (aligned != null) {
      aligned.copyTo(0, words, 0, size);
      long factor = NumericHash.factor(numbers.greatestScale());
      for (int row = 0; row < size; row++) {
        words[row] = NumericHash.word(words[row], factor);
      }
      return words;
    }
    long[] low = numbers.low();
    long[] high = numbers.high();
    byte[] scales = numbers.scaleOfEachRow();
    for (int row = 0; row < size; row++) {
      if (scales[row] == NumericVector.EXCEPTIONAL) {
        words[row] = NumericHash.word(numbers.number(row));
      } else {
        long factor = NumericHash.factor(scales[row]);
        words[row] =
            high == null
                ? NumericHash.word(low[row], factor)
                : NumericHash.word(high[row], low[row], factor);
      }
    }
    return words;
  }
}
