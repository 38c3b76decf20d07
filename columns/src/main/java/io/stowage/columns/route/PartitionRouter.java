package io.stowage.columns.route;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;

/**
 * Computes {@link Scheme#partitionOf} for whole batches. Immutable, and safe to share between
 * threads.
 */
public interface PartitionRouter {
  static PartitionRouter of(Scheme scheme) {
    if (scheme.isOpen()) {
      throw new IllegalArgumentException("the bounds of " + scheme + " have not been chosen yet");
    }
    if (scheme.partitions() == 1) {
      return (keys, _) -> new int[keys.rows()];
    }
    return switch (scheme.routing()) {
      case Routing.Hash hash -> new HashPartitionRouter(hash, scheme);
      case Routing.Range range -> new RangePartitionRouter(range, scheme.bounds());
    };
  }

  /** The partition of each row. The batch's columns are the routing's keys, in order. */
  default int[] partitions(Batch keys) {
    return partitions(keys, VectorArena.HEAP);
  }

  /** Likewise, at the start of an array of the arena. */
  int[] partitions(Batch keys, VectorArena arena);
}
