package io.stowage.columns.compare;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.SortDirection;

/**
 * Maps sort keys to signed 64-bit prefixes (also known as abbreviated keys). If two prefixes
 * differ, they order as their keys do; if they are equal, the keys may still differ. Prefixes are
 * comparable across batches, so sorting and merging read the keys themselves only on a tie.
 */
public record SortKeyPrefixes(SortDirection direction) {
  /**
   * A text's prefix holds its first seven bytes. The eighth byte is the text's length plus one,
   * capped at this value.
   */
  private static final int TRUNCATED = Long.BYTES + 1;

  public long[] of(Vector key) {
    long[] prefixes = new long[key.size()];
    fill(key, prefixes, 0);
    return prefixes;
  }

  /** Writes each row's prefix, starting at {@code prefixes[at]}. */
  public void fill(Vector key, long[] prefixes, int at) {
    int size = key.size();
    switch (key) {
      case LongVector longs -> longs.copyTo(0, prefixes, at, size);
      case DoubleVector doubles -> {
        for (int i = 0; i < size; i++) {
          prefixes[at + i] = ValueComparators.rank(doubles.values()[i]);
        }
      }
      case Int128Vector _ -> throw new IllegalArgumentException("unscaled values are no key");
      case NumericVector numbers -> {
        for (int i = 0; i < size; i++) {
          prefixes[at + i] = NumericOrder.prefix(numbers, i);
        }
      }
      case TextVector text -> {
        for (int i = 0; i < size; i++) {
          prefixes[at + i] = abbreviate(text.bytes(), text.start(i), text.end(i));
        }
      }
    }
    if (direction.descending()) {
      for (int i = 0; i < size; i++) {
        prefixes[at + i] = ~prefixes[at + i];
      }
    }
    boolean[] nulls = key.nulls();
    if (nulls != null) {
      long end = direction.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      for (int i = 0; i < size; i++) {
        prefixes[at + i] = nulls[i] ? end : prefixes[at + i];
      }
    }
  }

  private static long abbreviate(byte[] bytes, int from, int to) {
    long sevenBytes = ValueComparators.head(bytes, from, to) & ~0xFFL;
    return (sevenBytes | Math.min(to - from + 1, TRUNCATED)) ^ Long.MIN_VALUE;
  }
}
