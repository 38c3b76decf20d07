package io.stowage.execution.aggregate;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.DistinctSketch;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * APPROX_COUNT_DISTINCT, by HyperLogLog with a standard error of 1.6%. A hash is first cut to a
 * coupon of 32 bits, which holds its bucket and its rank. A group keeps and counts its coupons
 * until they would outgrow the buckets, so small groups are small and all but exact. The result
 * depends only on the set of hashes.
 */
final class DistinctSketchAccumulator extends AggregateAccumulator {
  private static final int LOG_BUCKETS = 12;
  private static final int BUCKETS = 1 << LOG_BUCKETS;
  private static final int RANK_BITS = 6;

  /** The size of a group that has buckets, whose state is as long as so many coupons. */
  private static final int DENSE = BUCKETS / Integer.BYTES;

  private static final int HEAP_BYTES_PER_GROUP = 48;
  private static final int[] NO_COUPONS = {};
  private static final byte[] NO_RANKS = {};

  /** Hash sets with linear probing, in which 0 is a free slot. */
  private int[][] coupons = {};

  private byte[][] ranks = {};
  private int[] sizes = {};
  private long totalSize;

  @Override
  public void grow(int groups) {
    int before = sizes.length;
    if (groups > before) {
      sizes = Arrays.copyOf(sizes, grown(before, groups));
      coupons = Arrays.copyOf(coupons, sizes.length);
      ranks = Arrays.copyOf(ranks, sizes.length);
      reset(before, sizes.length);
    }
  }

  @Override
  void addRows(Vector values, int[] groups) {
    long[] hashes = ((LongVector) values).values();
    for (int row = 0; row < values.size(); row++) {
      if (!values.isNull(row)) {
        addCoupon(groups[row], couponOf(hashes[row]));
      }
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    long[] hashes = ((LongVector) values).values();
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        addCoupon(group, couponOf(hashes[row]));
      }
    }
  }

  /** The bucket is taken from the high half of the hash, and the rank from the low half. */
  private static int couponOf(long hash) {
    return ((int) (hash >>> Integer.SIZE) & (-1 << RANK_BITS))
        | (1 + Integer.numberOfLeadingZeros((int) hash));
  }

  private void addCoupon(int group, int coupon) {
    if (sizes[group] == DENSE) {
      raise(ranks[group], coupon >>> (Integer.SIZE - LOG_BUCKETS), coupon & ~(-1 << RANK_BITS));
      return;
    }
    if (2 * sizes[group] >= coupons[group].length) {
      int[] larger = new int[Math.max(4, 2 * coupons[group].length)];
      couponsOf(group).forEach(old -> insert(larger, old));
      coupons[group] = larger;
    }
    if (insert(coupons[group], coupon)) {
      totalSize++;
      if (++sizes[group] == DENSE) {
        makeDense(group);
      }
    }
  }

  private static boolean insert(int[] set, int coupon) {
    int slot = (coupon >>> RANK_BITS) & (set.length - 1);
    while (set[slot] != 0 && set[slot] != coupon) {
      slot = (slot + 1) & (set.length - 1);
    }
    boolean isNew = set[slot] == 0;
    set[slot] = coupon;
    return isNew;
  }

  private static void raise(byte[] buckets, int bucket, int rank) {
    buckets[bucket] = (byte) Math.max(buckets[bucket], rank);
  }

  private IntStream couponsOf(int group) {
    return Arrays.stream(coupons[group]).filter(coupon -> coupon != 0);
  }

  private void makeDense(int group) {
    totalSize += DENSE - sizes[group];
    sizes[group] = DENSE;
    ranks[group] = new byte[BUCKETS];
    couponsOf(group).forEach(coupon -> addCoupon(group, coupon));
    coupons[group] = NO_COUPONS;
  }

  private void addRanks(int group, byte[] others, int start) {
    if (sizes[group] < DENSE) {
      makeDense(group);
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      raise(ranks[group], bucket, others[start + bucket]);
    }
  }

  @Override
  public void combine(int into, int from) {
    if (sizes[from] == DENSE) {
      addRanks(into, ranks[from], 0);
    } else {
      couponsOf(from).forEach(coupon -> addCoupon(into, coupon));
    }
  }

  @Override
  public void merge(Vector states, int[] groups) {
    TextVector packed = (TextVector) states;
    ByteBuffer bytes = ByteBuffer.wrap(packed.bytes());
    for (int row = 0; row < packed.size(); row++) {
      int length = packed.isNull(row) ? 0 : packed.length(row);
      if (length == BUCKETS) {
        addRanks(groups[row], packed.bytes(), packed.start(row));
      } else {
        for (int at = 0; at < length; at += Integer.BYTES) {
          addCoupon(groups[row], bytes.getInt(packed.start(row) + at));
        }
      }
    }
  }

  @Override
  public void reset(int from, int to) {
    totalSize -= Arrays.stream(sizes, from, to).asLongStream().sum();
    Arrays.fill(sizes, from, to, 0);
    Arrays.fill(coupons, from, to, NO_COUPONS);
    Arrays.fill(ranks, from, to, NO_RANKS);
  }

  @Override
  public Vector results(int from, int to) {
    long[] counts = new long[to - from];
    boolean[] empty = new boolean[to - from];
    for (int group = from; group < to; group++) {
      counts[group - from] =
          sizes[group] == DENSE
              ? Math.max(DENSE, DistinctSketch.estimate(ranks[group]))
              : sizes[group];
      empty[group - from] = sizes[group] == 0;
    }
    return new LongVector(counts, empty, counts.length);
  }

  @Override
  public Vector states(int from, int to) {
    TextVectorBuilder out = new TextVectorBuilder(to - from);
    byte[] sparse = new byte[BUCKETS];
    for (int group = from; group < to; group++) {
      if (sizes[group] == 0) {
        out.appendNull();
      } else {
        ByteBuffer.wrap(sparse).asIntBuffer().put(couponsOf(group).sorted().toArray());
        out.append(sizes[group] == DENSE ? ranks[group] : sparse, 0, Integer.BYTES * sizes[group]);
      }
    }
    return out.build();
  }

  /** A set of coupons is at least a quarter full. */
  @Override
  public long bytes() {
    return (long) HEAP_BYTES_PER_GROUP * sizes.length + 4L * Integer.BYTES * totalSize;
  }

  @Override
  int widestResult() {
    return Integer.BYTES + BUCKETS;
  }

  @Override
  long weightBound(int groups) {
    return (long) DataType.BYTES.width() * groups + Integer.BYTES * totalSize;
  }

  @Override
  long growthBound(Vector values) {
    return (long) Integer.BYTES * values.size();
  }
}
