package io.stowage.columns.route;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import java.util.List;

/** Routes each row by looking the hash of its keys up among the scheme's bounds. */
final class HashRouter implements Router {
  private final Boundaries bounds;

  HashRouter(Routing.Hash routing, List<Point> points) {
    if (routing.version() != KeyHash.VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this node does not know hash routing version %d; upgrade it"
              .formatted(routing.version()));
    }
    bounds = new Boundaries(points.stream().mapToLong(Point::hash).toArray());
  }

  @Override
  public int[] partitions(Batch keys) {
    return bounds.countUpTo(RowHashes.of(keys));
  }
}
