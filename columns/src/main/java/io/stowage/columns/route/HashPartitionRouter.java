package io.stowage.columns.route;

import io.stowage.columns.hash.IcebergBucketPoints;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import java.util.List;

/** Routes each row by looking the hash of its keys up among the scheme's bounds. */
final class HashPartitionRouter implements PartitionRouter {
  private final Routing.Hash routing;
  private final PartitionBoundIndex bounds;

  HashPartitionRouter(Routing.Hash routing, List<RoutingPoint> points) {
    if (routing.function() instanceof HashFunction.Native(int version)
        && version != KeyHash.VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this node does not know hash routing version %d; upgrade it".formatted(version));
    }
    this.routing = routing;
    bounds = new PartitionBoundIndex(points.stream().mapToLong(RoutingPoint::hash).toArray());
  }

  @Override
  public int[] partitions(Batch keys) {
    return bounds.countUpTo(
        switch (routing.function()) {
          case HashFunction.Native _ -> RowHashes.of(keys, routing.keyTypes());
          case IcebergBucketHash buckets ->
              IcebergBucketPoints.of(buckets, routing.keyTypes().getFirst(), keys.column(0));
        });
  }
}
