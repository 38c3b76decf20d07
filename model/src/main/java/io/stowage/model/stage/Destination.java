package io.stowage.model.stage;

import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * A part of a table that a task fills. Rows of a partitioned table go to the destination whose
 * interval they are routed to; those of an unpartitioned one are dealt out among the destinations.
 *
 * <p>It may cover many partitions, so that a task's size does not grow with their number.
 *
 * @param interval as in {@link DataFile}, as is {@code partition}
 * @param partitions how many of an unpartitioned table's it covers, from {@code partition} on
 * @param copies the other workers that should hold the files, the most preferred first
 * @param spares workers to use in place of copies that cannot be reached
 */
public record Destination(
    Interval interval,
    int partition,
    int partitions,
    List<WorkerId> copies,
    List<WorkerId> spares,
    CopyPolicy policy) {
  public Destination {
    copies = List.copyOf(copies);
    spares = List.copyOf(spares);
  }

  /**
   * One partition, with copies that are all sent at once, and of which any one makes the files
   * safe.
   */
  public Destination(
      Interval interval, int partition, List<WorkerId> copies, List<WorkerId> spares) {
    this(interval, partition, 1, copies, spares, new CopyPolicy(false, List.of()));
  }

  /**
   * Its share of each partition that it covers, which no file may cross. The list takes no memory.
   */
  public List<Destination> parts(Spread spread) {
    if (!(spread instanceof Spread.Partitioned partitioned)) {
      return computed(
          partitions, i -> new Destination(interval, partition + i, 1, copies, spares, policy));
    }
    Scheme scheme = partitioned.scheme();
    int first = interval.from().map(scheme::partitionOf).orElse(0);
    return computed(
        (int) scheme.partitionsOf(interval).count(),
        i ->
            new Destination(
                interval.intersect(scheme.interval(first + i), scheme.routing()),
                partition,
                1,
                copies,
                spares,
                policy));
  }

  private static List<Destination> computed(int size, IntFunction<Destination> part) {
    return new AbstractList<>() {
      @Override
      public Destination get(int index) {
        return part.apply(Objects.checkIndex(index, size));
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  /**
   * Which copies the job waits for, and which can wait for the network.
   *
   * @param thirdMayWait whether the rows could be computed again, so that copies beyond the second
   *     need only spare capacity
   * @param writersRack those of the copies and spares that share a named rack with the writer
   */
  public record CopyPolicy(boolean thirdMayWait, List<WorkerId> writersRack) {
    public CopyPolicy {
      writersRack = List.copyOf(writersRack);
    }
  }
}
