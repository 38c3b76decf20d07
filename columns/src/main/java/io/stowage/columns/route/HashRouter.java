package io.stowage.columns.route;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import java.util.Arrays;
import java.util.List;

/** Finds a hash's interval from its top bits, and searches only where a bound falls among those. */
final class HashRouter implements Router {
  /** With 2^4 buckets for each partition, few hashes land in a bucket that a bound cuts. */
  private static final int SPARE_BITS = 4;

  private static final int MAX_BITS = 16;

  private final long[] bounds;
  private final int shift;

  /** The number of bounds below each bucket's first hash; then the number of all bounds. */
  private final int[] boundsBelow;

  HashRouter(Routing.Hash routing, List<Point> points) {
    if (routing.version() != KeyHash.VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this node does not know hash routing version %d; upgrade it"
              .formatted(routing.version()));
    }
    bounds = points.stream().mapToLong(Point::hash).toArray();
    int boundBits = Integer.SIZE - Integer.numberOfLeadingZeros(bounds.length);
    int bits = Math.min(boundBits + SPARE_BITS, MAX_BITS);
    shift = Long.SIZE - bits;
    boundsBelow = new int[(1 << bits) + 1];
    for (long bound : bounds) {
      boundsBelow[bucket(bound) + 1]++;
    }
    for (int b = 1; b < boundsBelow.length; b++) {
      boundsBelow[b] += boundsBelow[b - 1];
    }
  }

  @Override
  public int[] partitions(Batch keys) {
    int[] partitions = new int[keys.rows()];
    if (bounds.length == 0) {
      return partitions;
    }
    long[] hashes = RowHashes.of(keys);
    for (int i = 0; i < partitions.length; i++) {
      int bucket = bucket(hashes[i]);
      int first = boundsBelow[bucket];
      int last = boundsBelow[bucket + 1];
      partitions[i] = first == last ? first : search(hashes[i], first, last);
    }
    return partitions;
  }

  private int bucket(long hash) {
    return (int) ((hash ^ Long.MIN_VALUE) >>> shift);
  }

  private int search(long hash, int from, int to) {
    int found = Arrays.binarySearch(bounds, from, to, hash);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
