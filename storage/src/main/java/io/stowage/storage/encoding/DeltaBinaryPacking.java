package io.stowage.storage.encoding;

/**
 * Decodes Parquet's DELTA_BINARY_PACKED encoding: the differences between neighbouring values, less
 * their minimum, are bit-packed.
 */
public final class DeltaBinaryPacking {
  private static final int MINIBLOCK = 128;
  private static final int MINIBLOCKS = 4;

  private DeltaBinaryPacking() {}

  /** Decodes into the start of {@code values}. */
  public static void decode(ByteSource in, long[] values) {
    in.takeVarint();
    in.takeVarint();
    int count = in.takeCount();
    long first = in.takeSignedVarint();
    if (count > 0) {
      values[0] = first;
    }
    for (int from = 1; from < count; ) {
      long least = in.takeSignedVarint();
      int widths = in.takeInt();
      for (int m = 0; m < MINIBLOCKS && from < count; m++, from += MINIBLOCK) {
        int width = widths >>> (m * Byte.SIZE) & 0xFF;
        int start = in.skip(MINIBLOCK / Byte.SIZE * width);
        accumulate(
            in.array(), start, width, least, values, from, Math.min(from + MINIBLOCK, count));
      }
    }
  }

  /** Unpacks and sums in one pass, taking as many deltas from each load as their width allows. */
  private static void accumulate(
      byte[] bytes, int start, int width, long least, long[] values, int from, int to) {
    long mask = (1L << width) - 1;
    long value = values[from - 1];
    int i = from;
    int bit = 0;
    if (width <= BitPacking.MAX_WIDTH / 4) {
      for (; i < to - 3; i += 4, bit += 4 * width) {
        long word = BitPacking.load(bytes, start, bit);
        for (int j = 0; j < 4; j++, word >>>= width) {
          value += (word & mask) + least;
          values[i + j] = value;
        }
      }
    } else if (width <= BitPacking.MAX_WIDTH / 2) {
      for (; i < to - 1; i += 2, bit += 2 * width) {
        long word = BitPacking.load(bytes, start, bit);
        value += (word & mask) + least;
        values[i] = value;
        value += (word >>> width & mask) + least;
        values[i + 1] = value;
      }
    }
    for (; i < to; i++, bit += width) {
      value += (BitPacking.load(bytes, start, bit) & mask) + least;
      values[i] = value;
    }
  }
}
