package io.stowage.columns.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The text of a vector's rows, read eight bytes at a time and one column of chunks after the other,
 * so that no loop depends on a row's length. A chunk's first byte is its lowest.
 *
 * @param lengths zero for a NULL
 * @param shortest of the rows that are not NULL. It exceeds {@code longest} if there is none.
 */
@SuppressWarnings("ArrayRecordComponent")
public record TextChunks(
    byte[] bytes,
    int[] starts,
    int[] lengths,
    int rows,
    int shortest,
    int longest,
    boolean hasNulls) {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The mask of each count of bytes. Its length spares a check of the bounds. */
  private static final long[] FIRST_BYTES =
      IntStream.range(0, 16).mapToLong(TextChunks::firstBytes).toArray();

  /** The lengths are the caller's own, but the starts may be the vector's. */
  public static TextChunks of(TextVector text, VectorArena arena) {
    int rows = text.size();
    int[] offsets = text.entries().offsets();
    int[] codes = text.codes();
    int[] starts = offsets;
    int[] lengths = arena.ints(rows);
    if (codes == null) {
      System.arraycopy(offsets, 1, lengths, 0, rows);
      subtract(lengths, starts, rows);
    } else {
      starts = arena.ints(rows);
      locate(offsets, codes, rows, starts, lengths);
    }
    boolean[] nulls = NullMasks.ifAny(text.nulls(), rows);
    if (nulls != null) {
      for (int row = 0; row < rows; row++) {
        lengths[row] |= -(nulls[row] ? 1 : 0);
      }
    }
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      int length = lengths[row];
      shortest = Math.min(shortest, length & Integer.MAX_VALUE);
      longest = Math.max(longest, length);
      lengths[row] = Math.max(length, 0);
    }
    return new TextChunks(text.bytes(), starts, lengths, rows, shortest, longest, nulls != null);
  }

  private static void subtract(int[] ends, int[] starts, int rows) {
    for (int row = 0; row < rows; row++) {
      ends[row] -= starts[row];
    }
  }

  private static void locate(int[] offsets, int[] codes, int rows, int[] starts, int[] lengths) {
    for (int row = 0; row < rows; row++) {
      int code = codes[row];
      int start = offsets[code];
      int end = offsets[code + 1];
      starts[row] = start;
      lengths[row] = end - start;
    }
  }

  /** Whether no row is NULL, and all have one length. */
  public boolean areEquallyLong() {
    return shortest == longest && !hasNulls;
  }

  /** Writes each row's eight bytes after the first {@code skipped}, with zeros beyond its end. */
  public void read(int skipped, long[] into) {
    load(bytes, starts, skipped, rows, into);
    if (areEquallyLong()) {
      long kept = firstBytes(longest - skipped);
      for (int row = 0; row < rows; row++) {
        into[row] &= kept;
      }
    } else if (hasNulls || shortest < skipped + Long.BYTES) {
      cut(lengths, skipped, rows, into);
    }
  }

  /** It calls nothing within the loop, which would keep the compiler from unrolling that. */
  private static void load(byte[] bytes, int[] starts, int skipped, int rows, long[] into) {
    byte[] source = bytes.length < Long.BYTES ? Arrays.copyOf(bytes, Long.BYTES) : bytes;
    int last = source.length - Long.BYTES - skipped;
    int row = 0;
    for (; row < rows && starts[row] <= last; row++) {
      into[row] = (long) LONGS.get(source, starts[row] + skipped);
    }
    for (; row < rows; row++) {
      int start = Math.min(starts[row], last);
      into[row] = (long) LONGS.get(source, start + skipped) >>> (Byte.SIZE * (starts[row] - start));
    }
  }

  private static void cut(int[] lengths, int skipped, int rows, long[] chunks) {
    for (int row = 0; row < rows; row++) {
      chunks[row] &= FIRST_BYTES[Math.min(Math.max(lengths[row] - skipped, 0), Long.BYTES) & 15];
    }
  }

  private static long firstBytes(int count) {
    int halfBits = 4 * Math.max(0, Math.min(count, Long.BYTES));
    return ~(-1L << halfBits << halfBits);
  }

  /**
   * The inverse of {@link #read}: the text of rows that run from each offset to the next.
   *
   * @param chunks {@code chunks[c][row]}, for one to four chunks
   */
  public static byte[] join(long[][] chunks, int[] offsets, int rows) {
    // Chunks are written whole, and the next row overwrites what was too much.
    byte[] bytes = new byte[offsets[rows] + 4 * Long.BYTES];
    int last = chunks.length - 1;
    if (last < 2) {
      joinTwo(chunks[0], chunks[last], offsets, rows, bytes);
    } else {
      joinFour(chunks, offsets, rows, bytes);
    }
    return bytes;
  }

  private static void joinTwo(long[] first, long[] second, int[] offsets, int rows, byte[] bytes) {
    for (int row = 0; row < rows; row++) {
      int start = offsets[row];
      LONGS.set(bytes, start, first[row]);
      LONGS.set(bytes, start + Long.BYTES, second[row]);
    }
  }

  private static void joinFour(long[][] chunks, int[] offsets, int rows, byte[] bytes) {
    long[] first = chunks[0];
    long[] second = chunks[1];
    long[] third = chunks[2];
    long[] fourth = chunks[chunks.length - 1];
    for (int row = 0; row < rows; row++) {
      int start = offsets[row];
      LONGS.set(bytes, start, first[row]);
      LONGS.set(bytes, start + Long.BYTES, second[row]);
      LONGS.set(bytes, start + 2 * Long.BYTES, third[row]);
      LONGS.set(bytes, start + 3 * Long.BYTES, fourth[row]);
    }
  }
}
