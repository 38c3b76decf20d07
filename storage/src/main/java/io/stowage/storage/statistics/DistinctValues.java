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

  // The published layout of an HLL_8 image.
  private static final int PREAMBLE_INTS = 10;
  private static final int SERIAL_VERSION = 1;
  private static final int HLL_FAMILY = 7;
  private static final int OUT_OF_ORDER = 16;
  private static final int HLL_8_MODE = 0b1010;

  /** For each bucket, the least of the hashes' other bits: the one with most leading zeros. */
  private final long[] least = new long[BUCKETS];

  DistinctValues() {
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** Adds a vector without NULLs. */
  void add(Vector present) {
    int count = present.size();
    switch (present) {
      case LongVector longs -> {
        long[] values = longs.values();
        for (int i = 0; i < count; i++) {
          add(values[i]);
        }
      }
      case DoubleVector doubles -> {
        double[] values = doubles.values();
        for (int i = 0; i < count; i++) {
          add(Double.doubleToRawLongBits(values[i] + 0.0));
        }
      }
      case WideVector wide -> {
        for (int i = 0; i < count; i++) {
          add(KeyHash.word(wide.high()[i], wide.low()[i]));
        }
      }
      case TextVector text -> {
        for (int i = 0; i < count; i++) {
          add(TextWord.of(text.bytes(), text.start(i), text.end(i)));
        }
      }
    }
  }

  /** Not the routing hash, whose high bits are alike in all the rows of a partition. */
  private void add(long word) {
    long hash = (word ^ word >>> 32 ^ 0x5851F42D4C957F2DL) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
    int bucket = (int) (hash >>> (Long.SIZE - LOG_BUCKETS)) & BUCKETS - 1;
    long rest = hash & -1L >>> LOG_BUCKETS;
    if (rest < least[bucket]) {
      least[bucket] = rest;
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
