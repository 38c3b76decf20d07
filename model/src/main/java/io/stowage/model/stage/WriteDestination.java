package io.stowage.model.stage;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * A part of the output table that a task writes, and the workers that get its replicas. A row of a
 * partitioned table goes to the destination whose interval it is routed to. Rows of an
 * unpartitioned table are spread evenly over the destinations.
 *
 * <p>One destination may cover many partitions, so that a task's message does not grow with their
 * number.
 *
 * @param interval as in {@link DataFile}, as is {@code partition}
 * @param partitions how many partitions of an unpartitioned table it covers, starting at {@code
 *     partition}
 * @param copies the other workers that should hold replicas, the most preferred first
 * @param spares workers to use in place of those that cannot be reached
 */
public record WriteDestination(
    RoutingInterval interval,
    int partition,
    int partitions,
    List<WorkerId> copies,
    List<WorkerId> spares,
    CopyPolicy policy) {
  public WriteDestination {
    copies = List.copyOf(copies);
    spares = List.copyOf(spares);
  }

  /**
   * A destination for one partition. All replicas are sent at once, and any one of them makes the
   * files durable.
   */
  public WriteDestination(
      RoutingInterval interval, int partition, List<WorkerId> copies, List<WorkerId> spares) {
    this(interval, partition, 1, copies, spares, new CopyPolicy(false, List.of()));
  }

  /**
   * One destination for each partition that this one covers, since no file may cross a partition
   * bound. The elements are computed on demand.
   */
  public List<WriteDestination> parts(TablePartitioning partitioning) {
    if (!(partitioning instanceof TablePartitioning.Partitioned partitioned)) {
      return computed(
          partitions,
          i -> new WriteDestination(interval, partition + i, 1, copies, spares, policy));
    }
    Scheme scheme = partitioned.scheme();
    int first = interval.from().map(scheme::partitionOf).orElse(0);
    return computed(
        (int) scheme.partitionsOf(interval).count(),
        i ->
            new WriteDestination(
                interval.intersect(scheme.interval(first + i), scheme.routing()),
                partition,
                1,
                copies,
                spares,
                policy));
  }

  private static List<WriteDestination> computed(int size, IntFunction<WriteDestination> part) {
    return new AbstractList<>() {
      @Override
      public WriteDestination get(int index) {
        return part.apply(Objects.checkIndex(index, size));
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  /**
   * Which replicas the job waits for, and which may be sent later.
   *
   * @param thirdMayWait whether the rows could be recomputed, so that replicas beyond the second
   *     may wait for spare network capacity
   * @param writersRack the replica targets and spares that share a named rack with the writer
   * @param otherRacks those that share another named rack with each other, in groups
   * @param sharedMachines those that share a machine with each other, in groups
   */
  public record CopyPolicy(
      boolean thirdMayWait,
      List<WorkerId> writersRack,
      List<List<WorkerId>> otherRacks,
      List<List<WorkerId>> sharedMachines) {
    public CopyPolicy {
      writersRack = List.copyOf(writersRack);
      otherRacks = List.copyOf(otherRacks);
      sharedMachines = List.copyOf(sharedMachines);
    }

    /** For targets that share no machine, and no rack but the writer's. */
    public CopyPolicy(boolean thirdMayWait, List<WorkerId> writersRack) {
      this(thirdMayWait, writersRack, List.of(), List.of());
    }
  }
}
