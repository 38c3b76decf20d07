package io.stowage.columns.route;

import io.stowage.columns.vector.Batch;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import java.util.List;
import java.util.stream.Stream;

/** Tells which rows lie in one interval of a routing's space. Safe to share between threads. */
public final class KeyIntervalFilter {
  private final PartitionRouter router;
  private final int inside;

  /** The interval must not be empty. */
  public KeyIntervalFilter(Routing routing, RoutingInterval interval) {
    List<RoutingPoint> ends =
        Stream.concat(interval.from().stream(), interval.to().stream()).toList();
    router = PartitionRouter.of(Scheme.of(routing, ends));
    inside = interval.from().isPresent() ? 1 : 0;
  }

  /**
   * Writes the rows that lie inside, in order, and returns how many they are.
   *
   * @param rows with room for every row
   */
  public int select(Batch keys, int[] rows) {
    int[] partitions = router.partitions(keys);
    int count = 0;
    for (int i = 0; i < partitions.length; i++) {
      rows[count] = i;
      count += partitions[i] == inside ? 1 : 0;
    }
    return count;
  }

  /** The rows of {@code batch} whose {@code keys} lie inside. */
  public Batch apply(Batch batch, Batch keys) {
    int[] rows = new int[batch.rows()];
    int count = select(keys, rows);
    return count == batch.rows() ? batch : batch.select(rows, count);
  }

  public boolean containsAll(Batch keys) {
    return select(keys, new int[keys.rows()]) == keys.rows();
  }
}
