package io.stowage.storage.statistics;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.ImmutableBytes;
import java.util.Arrays;

/** Builds a {@link DistinctSketch} from a field's values. */
final class DistinctSketchBuilder {
  private static final int LOG_BUCKETS = DistinctSketch.LOG_BUCKETS;
  private static final int BUCKETS = DistinctSketch.BUCKETS;
  private static final int STRIDE = 1024;

  /** For each bucket, its least hash, whose other bits have the most leading zeros. */
  private final long[] least = new long[BUCKETS];

  DistinctSketchBuilder() {
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** Adds a vector without NULLs. */
  void add(Vector present) {
    long[] hashes = new long[Math.min(STRIDE, present.size())];
    for (int from = 0; from < present.size(); from += STRIDE) {
      int count = Math.min(STRIDE, present.size() - from);

      fillWords(present, from, count, hashes);
      mix(hashes, count);
      register(hashes, count, least);
    }
  }

  private static void fillWords(Vector present, int from, int count, long[] words) {
    switch (present) {
      case LongVector longs -> longs.copyTo(from, words, 0, count);
      case DoubleVector doubles -> fillWords(doubles.values(), from, count, words);
      case NumericVector _, Int128Vector _ ->
          throw new IllegalArgumentException("NUMERICs come as their words");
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
      words[i] = FastTextHash.of(bytes, text.start(from + i), text.end(from + i));
    }
  }

  /**
   * Mixes with its own hash function, because the routing hash has the same high bits for all the
   * rows of a partition. A separate loop lets the compiler use vector instructions.
   */
  private static void mix(long[] words, int count) {
    for (int i = 0; i < count; i++) {
      long hash = (words[i] ^ (words[i] >>> 32) ^ 0x5851F42D4C957F2DL) * 0x9E3779B97F4A7C15L;
      words[i] = (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
    }
  }

  private static void register(long[] hashes, int count, long[] least) {
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      // The mask spares a check of the bounds, and the branch is soon never taken.
      int bucket = (int) (hash >>> (Long.SIZE - LOG_BUCKETS)) & (least.length - 1);
      if (hash < least[bucket]) {
        least[bucket] = hash;
      }
    }
  }

  DistinctSketch sketch() {
    byte[] ranks = new byte[BUCKETS];
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (least[bucket] != Long.MAX_VALUE) {
        ranks[bucket] =
            (byte)
                (Long.numberOfLeadingZeros(least[bucket] & (-1L >>> LOG_BUCKETS))
                    - LOG_BUCKETS
                    + 1);
      }
    }
    return new DistinctSketch(ImmutableBytes.copyOf(ranks));
  }
}
