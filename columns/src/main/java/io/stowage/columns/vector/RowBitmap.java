package io.stowage.columns.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * A bit for each row, the first in the lowest bit of the first byte. Listing the rows that pass a
 * test takes a third of the time by way of a bitmap, since the compiler vectorizes the test, and
 * rows that fail cost nothing afterwards.
 */
public final class RowBitmap {
  /** Rows are tested this many at a time, so that their flags stay in the fastest cache. */
  private static final int STRIDE = 2048;

  /** Each row's bit in its byte. */
  private static final int[] BITS =
      IntStream.range(0, STRIDE).map(row -> 1 << (row % Byte.SIZE)).toArray();

  private static final ThreadLocal<byte[]> FLAGS =
      ThreadLocal.withInitial(() -> new byte[Integer.BYTES * STRIDE]);

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Whole words, without a bit beyond the last row. */
  private final byte[] bytes;

  private final int size;

  private RowBitmap(int size) {
    this.size = size;
    this.bytes = new byte[Math.ceilDiv(size, Long.SIZE) * Long.BYTES];
  }

  /**
   * The rows whose values are from {@code least} to {@code least + span}, which may wrap around.
   * The span is not negative.
   */
  public static RowBitmap within(int[] values, int size, int least, int span) {
    RowBitmap outside = new RowBitmap(size);
    byte[] flags = FLAGS.get();
    for (int from = 0; from < size; from += STRIDE) {
      int count = Math.min(STRIDE, size - from);
      flagOutside(values, from, count, least, span, flags);
      collect(flags, Math.ceilDiv(count, Byte.SIZE), outside.bytes, from / Byte.SIZE);
    }
    return outside.invert();
  }

  private static void flagOutside(
      int[] values, int from, int count, int least, int span, byte[] flags) {
    for (int i = 0; i < count; i++) {
      int distance = values[from + i] - least;
      INTS.set(flags, Integer.BYTES * i, ((distance | (span - distance)) >> 31) & BITS[i]);
    }
  }

  private static void collect(byte[] flags, int count, byte[] bytes, int at) {
    for (int i = 0; i < count; i++) {
      long pair =
          load(flags, 32 * i)
              | load(flags, 32 * i + 8)
              | load(flags, 32 * i + 16)
              | load(flags, 32 * i + 24);
      bytes[at + i] = (byte) (pair | pair >>> Integer.SIZE);
    }
  }

  /**
   * The rows whose numbers have their bits set in {@code set}. No store's address depends on a
   * load, so the loads overlap.
   */
  public static RowBitmap ofMembers(long[] set, int[] numbers, int size) {
    RowBitmap members = new RowBitmap(size);
    byte[] bytes = members.bytes;
    for (int i = 0; i < size / Byte.SIZE; i++) {
      bytes[i] = (byte) (fourBits(set, numbers, 8 * i) + 16 * fourBits(set, numbers, 8 * i + 4));
    }
    for (int row = size & -Byte.SIZE; row < size; row++) {
      bytes[row / Byte.SIZE] |= (byte) (bit(set, numbers[row]) << (row % Byte.SIZE));
    }
    return members;
  }

  private static int fourBits(long[] set, int[] numbers, int at) {
    return bit(set, numbers[at])
        + 2 * bit(set, numbers[at + 1])
        + 4 * (bit(set, numbers[at + 2]) + 2 * bit(set, numbers[at + 3]));
  }

  private static int bit(long[] set, int number) {
    return (int) (set[number >>> 6] >>> number) & 1;
  }

  /** The rows whose flags are set. */
  public static RowBitmap of(boolean[] flags, int size) {
    RowBitmap set = new RowBitmap(size);
    byte[] bytes = set.bytes;
    for (int i = 0; i < size / Byte.SIZE; i++) {
      bytes[i] = (byte) (fourBits(flags, 8 * i) + 16 * fourBits(flags, 8 * i + 4));
    }
    for (int row = size & -Byte.SIZE; row < size; row++) {
      bytes[row / Byte.SIZE] |= (byte) ((flags[row] ? 1 : 0) << (row % Byte.SIZE));
    }
    return set;
  }

  private static int fourBits(boolean[] flags, int at) {
    return (flags[at] ? 1 : 0)
        + 2 * (flags[at + 1] ? 1 : 0)
        + 4 * (flags[at + 2] ? 1 : 0)
        + 8 * (flags[at + 3] ? 1 : 0);
  }

  /** Copies a bitmap from its bytes. */
  public static RowBitmap copyOf(byte[] bytes, int at, int size) {
    RowBitmap copy = new RowBitmap(size);
    System.arraycopy(bytes, at, copy.bytes, 0, Math.ceilDiv(size, Byte.SIZE));
    return copy.trim();
  }

  /** The caller must not change them. */
  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Flips every row's bit, and returns this bitmap. */
  public RowBitmap invert() {
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      store(bytes, at, ~load(bytes, at));
    }
    return trim();
  }

  /**
   * The rows whose bits differ from the one before. The first row follows a bit that is not set.
   */
  public RowBitmap changes() {
    RowBitmap changes = new RowBitmap(size);
    long carry = 0;
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      long word = load(bytes, at);
      store(changes.bytes, at, word ^ (word << 1 | carry));
      carry = word >>> 63;
    }
    return changes.trim();
  }

  private RowBitmap trim() {
    if (size > 0) {
      int last = bytes.length - Long.BYTES;
      store(bytes, last, load(bytes, last) & (-1L >>> -size));
    }
    return this;
  }

  /** The number of rows whose bits are set. */
  public int count() {
    int count = 0;
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      count += Long.bitCount(load(bytes, at));
    }
    return count;
  }

  /**
   * Lists the rows whose bits are set, and returns their number. It writes eight at a time, which
   * spares most mispredicted branches, so the array must have room for eight more.
   */
  public int list(int[] rows) {
    int count = 0;
    for (int at = 0; at < bytes.length; at += Long.BYTES) {
      long word = load(bytes, at);
      int first = Byte.SIZE * at;
      int next = count;
      count += Long.bitCount(word);
      for (; word != 0; next += 8) {
        rows[next] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 1] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 2] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 3] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 4] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 5] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 6] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
        rows[next + 7] = first + Long.numberOfTrailingZeros(word);
        word &= word - 1;
      }
    }
    return count;
  }

  private static long load(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  private static void store(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }
}
