package io.stowage.columns.route;

import io.stowage.columns.hash.IcebergBucketPoints;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import org.jspecify.annotations.Nullable;

/** Routes each row by looking the hash of its keys up among the scheme's bounds. */
final class HashPartitionRouter implements PartitionRouter {
  private final Routing.Hash routing;
  private final int partitions;

  /** Absent if the bounds are evenly spaced. */
  private final @Nullable PartitionBoundIndex bounds;

  HashPartitionRouter(Routing.Hash routing, Scheme scheme) {
    if (routing.function() instanceof HashFunction.Native(int version)
        && version != KeyHash.VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this node does not know hash routing version %d; upgrade it".formatted(version));
    }
    this.routing = routing;
    partitions = scheme.partitions();
    bounds =
        scheme.isEvenHash()
            ? null
            : new PartitionBoundIndex(
                scheme.bounds().stream().mapToLong(RoutingPoint::hash).toArray());
  }

  @Override
  public int[] partitions(Batch keys, VectorArena arena) {
    long[] hashes =
        switch (routing.function()) {
          case HashFunction.Native _ -> RowHashes.of(keys, routing.keyTypes(), arena);
          case IcebergBucketHash buckets ->
              IcebergBucketPoints.of(buckets, routing.keyTypes().getFirst(), keys.column(0));
        };
    int[] result = arena.ints(keys.rows());
    return bounds == null
        ? evenly(hashes, keys.rows(), partitions, result)
        : bounds.countUpTo(hashes, keys.rows(), result);
  }

  /**
   * Scales each hash to the number of partitions. Even bounds are rounded down, so the partition of
   * the u-th hash is (u * partitions + partitions - 1) / 2^64.
   */
  static int[] evenly(long[] hashes, int rows, int partitions, int[] result) {
    for (int i = 0; i < rows; i++) {
      long unsigned = hashes[i] ^ Long.MIN_VALUE;
      long low = (unsigned & 0xFFFFFFFFL) * partitions + (partitions - 1);
      result[i] = (int) (((unsigned >>> 32) * partitions + (low >>> 32)) >>> 32);
    }
    return result;
  }
}
