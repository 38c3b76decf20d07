package io.stowage.columns.row;

import org.jspecify.annotations.Nullable;

/** Some bits of one word of a packed row. A field without bits is always zero. */
public record BitField(int word, int shift, int bits) {
  static final BitField NONE = new BitField(0, 0, 0);

  long mask() {
    return bits == Long.SIZE ? -1 : (1L << bits) - 1;
  }

  /** Sets this field to numbers that fit it. */
  void pack(long[] numbers, int rows, long[][] words) {
    long[] into = words[word];
    for (int i = 0; i < rows; i++) {
      into[i] |= numbers[i] << shift;
    }
  }

  /** Sets this field of one bit in the rows that are flagged. */
  void packFlags(boolean @Nullable [] flags, int rows, long[][] words) {
    if (bits > 0 && flags != null) {
      long[] into = words[word];
      for (int i = 0; i < rows; i++) {
        into[i] |= (long) (flags[i] ? 1 : 0) << shift;
      }
    }
  }

  /** This and the next two read {@code words[word][row]}, and write at the same rows. */
  void unpackFlags(long[][] words, int from, int to, boolean[] into) {
    long[] packed = words[word];
    long bit = 1L << shift;
    for (int i = from; i < to; i++) {
      into[i] = (packed[i] & bit) != 0;
    }
  }

  /** Writes {@code base + step * field} for each row. The field must have under 32 bits. */
  void unpack(long[][] words, int from, int to, int base, int step, int[] into) {
    long[] packed = words[word];
    int mask = (int) mask();
    for (int i = from; i < to; i++) {
      into[i] = base + step * ((int) (packed[i] >>> shift) & mask);
    }
  }

  /** Writes {@code base + step * field} for each row. */
  void unpack(long[][] words, int from, int to, long base, long step, long[] into) {
    long[] packed = words[word];
    long mask = mask();
    for (int i = from; i < to; i++) {
      into[i] = base + step * ((packed[i] >>> shift) & mask);
    }
  }

  long get(RowRange rows, int row) {
    return (rows.words()[rows.offset() + row * rows.width() + word] >>> shift) & mask();
  }

  long sum(RowRange rows) {
    long[] words = rows.words();
    long mask = mask();
    int width = rows.width();
    int first = rows.offset() + word;
    int count = bits == 0 ? 0 : rows.count();
    long sum = 0;
    if (width == 1) {
      for (int i = 0; i < count; i++) {
        sum += (words[first + i] >>> shift) & mask;
      }
    } else {
      for (int i = 0; i < count; i++) {
        sum += (words[first + i * width] >>> shift) & mask;
      }
    }
    return sum;
  }
}
