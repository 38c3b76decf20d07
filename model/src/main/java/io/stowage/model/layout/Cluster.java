package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import java.util.List;

/**
 * What planning knows about the machines.
 *
 * @param sliceBounds where the placement cuts the hash space, for every declared hash layout
 * @param workerMemory the bytes that one job's operators may count on at one worker
 */
public record Cluster(int workers, List<Point> sliceBounds, long workerMemory) {
  public Cluster {
    sliceBounds = List.copyOf(sliceBounds);
  }

  public static Cluster even(int workers, int slices, long workerMemory) {
    return new Cluster(workers, Scheme.evenHashBounds(slices), workerMemory);
  }

  /** How many tasks run side by side; also a table's partitions unless it says otherwise. */
  public int slices() {
    return sliceBounds.size() + 1;
  }

  /** The placement's slices as a scheme for keys of these types. */
  public Scheme slicesFor(List<DataType> keyTypes) {
    return Scheme.of(Routing.hash(keyTypes), sliceBounds);
  }
}
