package io.stowage.storage.statistics;

import io.stowage.columns.codec.FastTextHash;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.stage.ImmutableBytes;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Builds a {@link DistinctSketch} from a field's values. Most fields have few values, all of which
 * come early. So after a page without a new one, later pages are only sampled until one turns up.
 */
final class DistinctSketchBuilder {
  private static final int LOG_BUCKETS = DistinctSketch.LOG_BUCKETS;
  private static final int BUCKETS = DistinctSketch.BUCKETS;

  /** The bits of a hash that do not choose its bucket. */
  private static final long REST = -1L >>> LOG_BUCKETS;

  /** One row in this many is sampled. */
  private static final int SAMPLED_SHARE = 17;

  private static final int[] SAMPLED_ROWS =
      IntStream.range(0, Batch.TARGET_ROWS / SAMPLED_SHARE)
          .map(i -> (i + 1) * SAMPLED_SHARE - 1)
          .toArray();

  /**
   * About 4,000 distinct values change the buckets this often. Then a new one still shows in one of
   * eight cases.
   */
  private static final int CHANGES_OF_FEW_VALUES = 1400;

  /** A branch is quicker if it is taken for at most one row in this many. */
  private static final int ROWS_PER_MISPREDICTION = 24;

  /** For each bucket, the least {@link #REST} of its hashes, which has the most leading zeros. */
  private final long[] least = new long[BUCKETS];

  private int changes;
  private boolean sampling;
  private boolean unsettled = true;

  DistinctSketchBuilder() {
    Arrays.fill(least, Long.MAX_VALUE);
  }

  /** Whether a sample says that these values, of which none is NULL, would add nothing. */
  boolean seemsToHave(Vector present, UnaryOperator<Vector> asCounted, VectorArena arena) {
    int count = present.size() / SAMPLED_SHARE;
    if (sampling && count >= SAMPLED_SHARE && count <= SAMPLED_ROWS.length) {
      add(asCounted.apply(present.gather(SAMPLED_ROWS, count, arena)), arena);
      return sampling;
    }
    return false;
  }

  /** Adds a vector without NULLs. */
  void add(Vector present, VectorArena arena) {
    int count = present.size();
    long[] hashes = arena.longs(count);
    switch (present) {
      case LongVector longs when longs.codes() != null ->
          mix(Objects.requireNonNull(longs.codes()), longs.base(), longs.step(), count, hashes);
      case LongVector longs -> mix(longs.values(), count, hashes);
      case DoubleVector doubles -> {
        fillBits(doubles.values(), count, hashes);
        mix(hashes, count, hashes);
      }
      case TextVector text -> {
        FastTextHash.fill(text, hashes);
        mix(hashes, count, hashes);
      }
      case NumericVector _, Int128Vector _ ->
          throw new IllegalArgumentException("NUMERICs come as their words");
    }
    int changed =
        unsettled ? registerWithoutBranch(hashes, count, least) : register(hashes, count, least);
    unsettled = changed > count / ROWS_PER_MISPREDICTION;
    changes += changed;
    sampling = changed == 0 && changes <= CHANGES_OF_FEW_VALUES;
  }

  private static void fillBits(double[] values, int count, long[] words) {
    for (int i = 0; i < count; i++) {
      words[i] = Double.doubleToRawLongBits(values[i] + 0.0);
    }
  }

  /** Mixing has loops of its own, so that the compiler can use vector instructions. */
  private static void mix(long[] words, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = mix(words[i]);
    }
  }

  private static void mix(int[] codes, long base, long step, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = mix(base + step * codes[i]);
    }
  }

  /** The routing hash would have the same high bits for all the rows of a partition. */
  private static long mix(long word) {
    long hash = (word ^ (word >>> 32) ^ 0x5851F42D4C957F2DL) * 0x9E3779B97F4A7C15L;
    return (hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  /** Returns how often a bucket changed. */
  private static int register(long[] hashes, int count, long[] least) {
    int changed = 0;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      // The mask spares a check of the bounds, and the branch is soon never taken.
      int bucket = (int) (hash >>> (Long.SIZE - LOG_BUCKETS)) & (least.length - 1);
      if ((hash & REST) < least[bucket]) {
        least[bucket] = hash & REST;
        changed++;
      }
    }
    return changed;
  }

  private static int registerWithoutBranch(long[] hashes, int count, long[] least) {
    int changed = 0;
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      int bucket = (int) (hash >>> (Long.SIZE - LOG_BUCKETS)) & (least.length - 1);
      long fall = (hash & REST) - least[bucket];
      least[bucket] += fall & (fall >> 63);
      changed += (int) (fall >>> 63);
    }
    return changed;
  }

  DistinctSketch sketch() {
    byte[] ranks = new byte[BUCKETS];
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      if (least[bucket] != Long.MAX_VALUE) {
        ranks[bucket] = (byte) (Long.numberOfLeadingZeros(least[bucket]) - LOG_BUCKETS + 1);
      }
    }
    return new DistinctSketch(ImmutableBytes.copyOf(ranks));
  }
}
