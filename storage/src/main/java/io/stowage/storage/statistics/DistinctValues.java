package io.stowage.storage.statistics;

import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.WideVector;
import io.stowage.model.layout.KeyHash;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.TextWord;
import java.util.Arrays;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.TgtHllType;

/**
 * HyperLogLog registers, filled by a hash much cheaper than the one DataSketches insists on, and
 * handed to it as an image. Such sketches merge only with each other.
 */
final class DistinctValues {
  private static final int LOG_BUCKETS = 9;
  private static final int BUCKETS = 1 << LOG_BUCKETS;

  private static final int STRIDE = 1024;

  // The published layout of an HLL_8 image.
  private static final int PREAMBLE_INTS = 10;
  private static final int SERIAL_VERSION = 1;
  private static final int HLL_FAMILY = 7;
  private static final int OUT_OF_ORDER = 16;
  private static final int HLL_8_MODE = 0b1010;

  /** For each bucket, the least of the hashes' other bits: the one with most leading zeros. */
  private final long[] least = new long[BUCKETS];

  private long[] hashes = new long[0];

  DistinctValues() {
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** Adds a vector without NULLs. */
  void add(Vector present) {
    for (int from = 0; from < present.size(); from += STRIDE) {
      int count = Math.min(STRIDE, present.size() - from);
      if (hashes.length < count) {
        hashes = new long[count];
      }
      fillWords(present, from, count, hashes);
      mix(hashes, count);
      register(hashes, count, least);
    }
  }

  private static void fillWords(Vector present, int from, int count, long[] words) {
    switch (present) {
      case LongVector longs -> System.arraycopy(longs.values(), from, words, 0, count);
      case DoubleVector doubles -> fillWords(doubles.values(), from, count, words);
      case WideVector wide -> {
        for (int i = 0; i < count; i++) {
          words[i] = KeyHash.word(wide.high()[from + i], wide.low()[from + i]);
        }
      }
      case TextVector text -> fillWords(text, from, count, words);
    }
  }

  private static void fillWords(double[] values, int from, int count, long[] words) {
    for (int i = 0; i < count; i++) {
      words[i] = Double.doubleToRawLongBits(values[from + i] + 0.0);
    }
  }

  private static void fillWords(TextVector text, int from, int count, long[] words) {
    byte[] bytes = text.bytes();
    for (int i = 0; i < count; i++) {
      words[i] = TextWord.of(bytes, text.start(from + i), text.end(from + i));
    }
  }

  /**
   * Not the routing hash, whose high bits are alike in all the rows of a partition. A loop of its
   * own lets the compiler use vector instructions.
   */
  private static void mix(long[] words, int count) {
    for (int i = 0; i < count; i++) {
      long hash = (words[i] ^ (words[i] >>> 32) ^ 0x5851F42D4C957F2DL) * 0x9E3779B97F4A7C15L;
      words[i] = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    }
  }

  private static void register(long[] hashes, int count, long[] least) {
    for (int i = 0; i < count; i++) {
      int bucket = (int) (hashes[i] >>> (Long.SIZE - LOG_BUCKETS));
      long rest = hashes[i] & (-1L >>> LOG_BUCKETS);
      if (rest < least[bucket]) {
        least[bucket] = rest;
      }
    }
  }

  HllSketch sketch() {
    byte[] ranks = new byte[BUCKETS];
    double[] inversePowers = new double[2];
    int empty = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      boolean unused = least[bucket] == Long.MAX_VALUE;
      int rank = unused ? 0 : Long.numberOfLeadingZeros(least[bucket]) - LOG_BUCKETS + 1;
      ranks[bucket] = (byte) rank;
      inversePowers[rank / Integer.SIZE] += 1.0 / (1L << rank);
      empty += unused ? 1 : 0;
    }
    if (empty == BUCKETS) {
      return new HllSketch(LOG_BUCKETS, TgtHllType.HLL_8);
    }
    ByteSink image = new ByteSink();
    image.put(
        new byte[] {
          PREAMBLE_INTS, SERIAL_VERSION, HLL_FAMILY, LOG_BUCKETS, 0, OUT_OF_ORDER, 0, HLL_8_MODE
        });
    image
        .claimBuffer(3 * Double.BYTES)
        .putDouble(0)
        .putDouble(inversePowers[0])
        .putDouble(inversePowers[1]);
    image.putInt(empty);
    image.putInt(0);
    image.put(ranks);
    return HllSketch.heapify(image.toArray());
  }
}
