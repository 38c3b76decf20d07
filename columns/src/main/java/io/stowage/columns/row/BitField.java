package io.stowage.columns.row;

import org.jspecify.annotations.Nullable;

/** Some bits of one word of a packed row. A field without bits is always zero. */
public record BitField(int word, int shift, int bits) {
  static final BitField NONE = new BitField(0, 0, 0);

  long mask() {
    return bits == Long.SIZE ? -1 : (1L << bits) - 1;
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

  void unpackFlags(RowRange rows, boolean[] into, int at) {
    long[] words = rows.words();
    long bit = 1L << shift;
    int width = rows.width();
    int end = at + rows.count();
    for (int i = at, from = rows.offset() + word; i < end; i++, from += width) {
      into[i] = (words[from] & bit) != 0;
    }
  }

  /** Writes {@code base + step * field} for each row. The field must have under 32 bits. */
  void unpack(RowRange rows, int base, int step, int[] into, int at) {
    long[] words = rows.words();
    int mask = (int) mask();
    int width = rows.width();
    int end = at + rows.count();
    for (int i = at, from = rows.offset() + word; i < end; i++, from += width) {
      into[i] = base + step * ((int) (words[from] >>> shift) & mask);
    }
  }

  /** Writes {@code base + step * field} for each row. */
  void unpack(RowRange rows, long base, long step, long[] into, int at) {
    long[] words = rows.words();
    long mask = mask();
    int width = rows.width();
    int end = at + rows.count();
    for (int i = at, from = rows.offset() + word; i < end; i++, from += width) {
      into[i] = base + step * ((words[from] >>> shift) & mask);
    }
  }

  long get(RowRange rows, int row) {
    return (rows.words()[rows.offset() + row * rows.width() + word] >>> shift) & mask();
  }

  long sum(RowRange rows) {
    long sum = 0;
    for (int row = 0; bits > 0 && row < rows.count(); row++) {
      sum += get(rows, row);
    }
    return sum;
  }
}
