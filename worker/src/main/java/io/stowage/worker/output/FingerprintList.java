package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Fingerprints in ascending order, which may repeat. They are sent as differences: 30,000 of them
 * below 32 million take under 12 bits each.
 */
public final class FingerprintList {
  private static final BlockCodec CODEC = new BlockCodec(List.of(DataType.INTEGER));
  private static final int SIEVE_BITS_PER_ENTRY = 128;
  private static final int DIGIT_BITS = 11;

  /**
   * Lists are compared through bitmaps of so many fingerprints, which fit the processor's cache.
   */
  private static final int WINDOW = 1 << 19;

  private final int[] values;

  private FingerprintList(int[] values) {
    this.values = values;
  }

  /** Collects fingerprints in any order. */
  static final class Builder {
    private int[] values;
    private int size;

    Builder(long expected) {
      values = new int[Math.toIntExact(expected)];
    }

    void add(int fingerprint) {
      if (size == values.length) {
        values = Arrays.copyOf(values, size + size / 2 + Long.SIZE);
      }
      values[size++] = fingerprint;
    }

    FingerprintList build() {
      return of(size == values.length ? values : Arrays.copyOf(values, size));
    }
  }

  /** Takes over an array in any order. */
  static FingerprintList of(int[] values) {
    if (values.length < 1 << DIGIT_BITS) {
      Arrays.sort(values);
      return new FingerprintList(values);
    }
    int[] sorted = new int[values.length];
    sortByDigit(values, sorted, 0);
    sortByDigit(sorted, values, DIGIT_BITS);
    sortByDigit(values, sorted, 2 * DIGIT_BITS);
    return new FingerprintList(sorted);
  }

  private static void sortByDigit(int[] from, int[] into, int shift) {
    int[] starts = new int[(1 << DIGIT_BITS) + 1];
    int mask = (1 << DIGIT_BITS) - 1;
    for (int value : from) {
      starts[((value >>> shift) & mask) + 1]++;
    }
    for (int digit = 0; digit < mask; digit++) {
      starts[digit + 1] += starts[digit];
    }
    for (int value : from) {
      into[starts[(value >>> shift) & mask]++] = value;
    }
  }

  public static FingerprintList decode(byte[] blocks) {
    int[] values = new int[0];
    for (int at = 0; at < blocks.length; at += BlockCodec.length(blocks, at)) {
      var part = (LongVector) CODEC.decode(blocks, at, BlockCodec.length(blocks, at)).column(0);
      values = Arrays.copyOf(values, values.length + part.size());
      System.arraycopy(part.ints(), 0, values, values.length - part.size(), part.size());
    }
    return new FingerprintList(values);
  }

  public byte[] encode(CodingLevel level) {
    ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    for (int from = 0; from < values.length; from += BlockCodec.MAX_ROWS) {
      int count = Math.min(BlockCodec.MAX_ROWS, values.length - from);
      int[] part = Arrays.copyOfRange(values, from, from + count);
      LongVector column =
          LongVector.coded(part, 0, 1, part[count - 1], null, count, VectorArena.HEAP);
      blocks.writeBytes(CODEC.encode(Batch.of(count, column), level));
    }
    return blocks.toByteArray();
  }

  public int size() {
    return values.length;
  }

  /** For each list, those of its fingerprints that occur more than once in all of them together. */
  public static List<FingerprintList> repeatedOfEach(List<FingerprintList> lists) {
    List<Cursor> cursors = lists.stream().map(list -> new Cursor(list.values)).toList();
    int end =
        lists.stream()
            .filter(list -> list.size() > 0)
            .mapToInt(list -> list.values[list.size() - 1])
            .max()
            .orElse(-1);
    long[] once = new long[Math.min(WINDOW - 1, Math.max(0, end)) / Long.SIZE + 1];
    long[] twice = new long[once.length];
    for (long start = 0; start <= end; start += WINDOW) {
      for (Cursor cursor : cursors) {
        cursor.mark(start + WINDOW, once, twice);
      }
      cursors.forEach(cursor -> cursor.collect(twice));
      Arrays.fill(once, 0);
      Arrays.fill(twice, 0);
    }
    return cursors.stream()
        .map(cursor -> new FingerprintList(cursor.repeated.build().toArray()))
        .toList();
  }

  /** Goes through one list, a window at a time. */
  private static final class Cursor {
    private final int[] values;
    private final IntStream.Builder repeated = IntStream.builder();
    private int from;
    private int to;

    Cursor(int[] values) {
      this.values = values;
    }

    void mark(long end, long[] once, long[] twice) {
      from = to;
      for (; to < values.length && values[to] < end; to++) {
        int word = (values[to] & (WINDOW - 1)) >>> 6;
        long bit = 1L << values[to];
        twice[word] |= once[word] & bit;
        once[word] |= bit;
      }
    }

    void collect(long[] twice) {
      for (int i = from; i < to; i++) {
        if (isSet(twice, values[i] & (WINDOW - 1))) {
          repeated.add(values[i]);
        }
      }
    }
  }

  public FingerprintList plus(FingerprintList other) {
    return other.size() == 0
        ? this
        : of(IntStream.concat(Arrays.stream(values), Arrays.stream(other.values)).toArray());
  }

  /** An exact test for this list's fingerprints, which is quickest for those that it lacks. */
  IntPredicate membership() {
    int mask =
        Integer.highestOneBit(
                Math.clamp((long) SIEVE_BITS_PER_ENTRY * values.length, Long.SIZE, 1 << 24))
            - 1;
    long[] sieve = new long[mask / Long.SIZE + 1];
    for (int value : values) {
      sieve[(value & mask) >>> 6] |= 1L << value;
    }
    return value -> isSet(sieve, value & mask) && contains(value);
  }

  /** A binary search without branches, since nothing could predict them. */
  private boolean contains(int value) {
    int low = 0;
    for (int count = values.length; count > 1; count -= count / 2) {
      low += (count / 2) & ~((value - values[low + count / 2]) >> 31);
    }
    return values[low] == value;
  }

  private static boolean isSet(long[] bitmap, int bit) {
    return (bitmap[bit >>> 6] & (1L << bit)) != 0;
  }
}
