package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import java.util.List;

/**
 * The size of the cluster, as far as planning needs to know it.
 *
 * @param sliceBounds the points at which the placement cuts the hash space into slices. All tables
 *     with a declared hash layout share them.
 * @param workerMemory the bytes of memory that one job's operators can expect on one worker
 */
public record ClusterShape(int workers, List<RoutingPoint> sliceBounds, long workerMemory) {
  public ClusterShape {
    sliceBounds = List.copyOf(sliceBounds);
  }

  public static ClusterShape even(int workers, int slices, long workerMemory) {
    return new ClusterShape(workers, Scheme.evenHashBounds(slices), workerMemory);
  }

  /**
   * The number of slices. It is how many tasks of a stage run in parallel, and the default number
   * of partitions of a table.
   */
  public int slices() {
    return sliceBounds.size() + 1;
  }

  /** The placement's slices as a scheme for keys of these types. */
  public Scheme slicesFor(List<DataType> keyTypes) {
    return Scheme.of(Routing.hash(keyTypes), sliceBounds);
  }
}
