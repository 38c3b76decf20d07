package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import java.util.List;

/**
 * The part of the cluster that a job runs on, as far as planning needs to know it.
 *
 * @param sliceBounds the points at which the job's group cuts the hash space into slices. All its
 *     tables with a declared hash layout share them.
 * @param workerMemory the bytes of memory that one job's operators can expect on one worker
 * @param widths the widths that groups have on this cluster
 */
public record ClusterShape(
    int workers,
    List<RoutingPoint> sliceBounds,
    long workerMemory,
    ColocationGroup group,
    GroupWidthPolicy widths) {
  public ClusterShape {
    sliceBounds = HashBounds.of(sliceBounds);
  }

  /** A whole cluster that is one group. */
  public ClusterShape(int workers, List<RoutingPoint> sliceBounds, long workerMemory) {
    this(
        workers,
        sliceBounds,
        workerMemory,
        ColocationGroup.CLUSTER,
        GroupWidthPolicy.undivided(sliceBounds.size() + 1));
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

  /** The group's slices as a scheme for keys of these types. */
  public Scheme slicesFor(List<DataType> keyTypes) {
    return Scheme.of(Routing.hash(keyTypes), sliceBounds).in(group);
  }
}
