package io.stowage.storage.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parquet's hybrid of repeated and bit-packed runs, for NULL flags and dictionary codes. A page is
 * always one run, of either kind, so decoding never branches on the data.
 */
public final class RleBitPackingHybrid {
  private RleBitPackingHybrid() {}

  /** Writes definition levels: one for a value, zero for a NULL. */
  public static void encodeLevels(boolean @Nullable [] nulls, int rows, ByteSink out) {
    if (nulls == null) {
      out.putVarint((long) rows << 1);
      out.putByte(1);
      return;
    }
    int groups = BitPacking.groups(rows);
    out.putVarint((long) groups << 1 | 1);
    for (int first = 0; first < rows; first += Byte.SIZE) {
      int levels = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, rows - first); bit++) {
        levels |= (nulls[first + bit] ? 0 : 1) << bit;
      }
      out.putByte(levels);
    }
  }

  /** Reads the levels of a page that has NULLs. */
  public static boolean[] decodeNulls(ByteSource in, int rows) {
    boolean[] nulls = new boolean[(in.takeCount() >>> 1) * Byte.SIZE];
    for (int first = 0; first < rows; first += Byte.SIZE) {
      int levels = in.takeByte();
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        nulls[first + bit] = (levels >>> bit & 1) == 0;
      }
    }
    return nulls;
  }

  /** Writes the first {@code count} codes into a dictionary of {@code entries}. */
  public static void encodeCodes(long[] codes, int count, int entries, ByteSink out) {
    int width = Math.max(1, BitPacking.widthOf(entries - 1));
    out.putByte(width);
    if (Arrays.equals(codes, 0, count - 1, codes, 1, count)) {
      out.putVarint((long) count << 1);
      for (int shift = 0; shift < width; shift += Byte.SIZE) {
        out.putByte((int) (codes[0] >>> shift));
      }
    } else {
      out.putVarint((long) BitPacking.groups(count) << 1 | 1);
      BitPacking.pack(codes, 0, count, width, out);
    }
  }

  /** Decodes {@code count} codes into the start of {@code codes}. */
  public static void decodeCodes(ByteSource in, int[] codes, int count) {
    int width = in.takeByte();
    if ((in.takeVarint() & 1) == 0) {
      Arrays.fill(codes, 0, count, in.takeInt() & (1 << width) - 1);
    } else {
      BitPacking.unpack(in, width, codes, count);
    }
  }
}
