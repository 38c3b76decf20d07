package io.stowage.columns.hash;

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
    long[] words = new long[numbers.size()];
    long[] low = numbers.low();
    if (numbers.isNarrow()) {
      long factor = NumericHash.factor(numbers.scale());
      for (int row = 0; row < words.length; row++) {
        words[row] = NumericHash.word(low[row], factor);
      }
      return words;
    }
    for (int row = 0; row < words.length; row++) {
      words[row] =
          numbers.isExceptional(row)
              ? NumericHash.word(numbers.number(row))
              : NumericHash.word(
                  numbers.high(row), low[row], NumericHash.factor(numbers.scale(row)));
    }
    return words;
  }
}
