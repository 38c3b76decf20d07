package io.stowage.catalog.placement;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Maps equal slices of the hash space to copysets. Everything else that needs a home is given a
 * point of that space.
 *
 * <p>Counts only ever double, so every earlier slice is a whole number of later ones. Slices double
 * with the cores, but homes only when there are more workers than homes: until then, the halves of
 * a slice stay together, and older tables still meet newer ones in place.
 *
 * @param firstSlices how many slices there were at the start
 * @param homes of equal stretches of the hash space; their number divides {@code slices}. None if
 *     no worker has ever been up.
 */
public record Placement(int firstSlices, int slices, List<Copyset> homes) {
  public static final Placement NONE = new Placement(1, 1, List.of());

  public Placement {
    homes = List.copyOf(homes);
  }

  /**
   * About one slice for each core, equally many for each worker, and as many copysets as workers.
   */
  public static Placement over(List<WorkerSpec> workers) {
    if (workers.isEmpty()) {
      return NONE;
    }
    int each = Math.max(1, Math.round((float) cores(workers) / workers.size()));
    List<Copyset> homes = repeat(Seating.ring(workers), each);
    return new Placement(homes.size(), homes.size(), Seating.adjust(homes, workers));
  }

  /** The placement for these workers that is closest to this one. */
  public Placement adjustedTo(List<WorkerSpec> workers) {
    if (workers.isEmpty()) {
      return this;
    }
    List<Copyset> finer = homes;
    while (finer.size() < workers.size()) {
      finer = repeat(finer, 2);
    }
    int count = Math.max(slices, finer.size());
    while (2 * count <= cores(workers)) {
      count *= 2;
    }
    return new Placement(firstSlices, count, Seating.adjust(finer, workers));
  }

  public List<Point> sliceBounds() {
    return Scheme.evenHashBounds(slices);
  }

  /** The workers that are in some copyset. */
  public Set<WorkerId> members() {
    return homes.stream()
        .flatMap(home -> home.members().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The home of the slice in which a hash lies. */
  public Copyset homeOfHash(long hash) {
    return homes.get(indexOfHash(hash));
  }

  private int indexOfHash(long hash) {
    if (homes.isEmpty()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES, "no worker is up; start one and try again");
    }
    // The last stretch whose start, rounded down as Scheme rounds it, is not beyond the hash.
    long offset = hash - Long.MIN_VALUE;
    long low = offset * homes.size();
    int carry = Long.compareUnsigned(low + homes.size() - 1, low) < 0 ? 1 : 0;
    return (int) Math.unsignedMultiplyHigh(offset, homes.size()) + carry;
  }

  /** The home of one of a table's slices. Tables with equal slices share their homes. */
  public Copyset homeOfSlice(Scheme tableSlices, int slice) {
    return homes.get(indexOfSlice(tableSlices, slice));
  }

  /** The position of {@link #homeOfSlice} among the homes. */
  public int indexOfSlice(Scheme tableSlices, int slice) {
    List<Point> bounds = tableSlices.bounds();
    return switch (tableSlices.routing()) {
      case Routing.Hash _ ->
          indexOfHash(slice == 0 ? Long.MIN_VALUE : bounds.get(slice - 1).hash());
      case Routing.Range _ ->
          spread(
              KeyHash.of(bounds.isEmpty() ? List.of() : bounds.get(bounds.size() / 2).values()),
              slice,
              tableSlices.partitions());
    };
  }

  /**
   * Where to write a partition of an unpartitioned table. Small tables start at different workers.
   */
  public Copyset homeOfPartition(String table, int partition, int partitions) {
    return homes.get(spread(KeyHash.of(List.of(new Value.Text(table))), partition, partitions));
  }

  /**
   * For each worker that has a place, where the copies go of an output that stays on the worker
   * that computed it, which comes first.
   */
  public Map<WorkerId, Copyset> homesOfWorkers() {
    Map<WorkerId, Copyset> nearest = new HashMap<>();
    for (int rank = 0; rank < Copyset.COPIES; rank++) {
      for (Copyset home : homes) {
        if (rank < home.members().size()) {
          nearest.computeIfAbsent(
              home.members().get(rank),
              worker ->
                  new Copyset(
                      Stream.concat(Stream.of(worker), home.without(worker).stream()).toList()));
        }
      }
    }
    return nearest;
  }

  /**
   * Whether a table with these slices belongs at their homes. One with fewer slices than the
   * cluster ever had is the small output of a narrowed exchange, and stays where its job put it.
   */
  public boolean binds(Scheme tableSlices) {
    return switch (tableSlices.routing()) {
      case Routing.Hash _ -> tableSlices.partitions() >= firstSlices;
      case Routing.Range _ -> tableSlices.partitions() > 1;
    };
  }

  /**
   * Evenly spaced points keep their homes when slices are split, which indexes into the homes would
   * not.
   */
  private int spread(long start, int index, int count) {
    return indexOfHash(start + index * Long.divideUnsigned(-1, count));
  }

  private static int cores(List<WorkerSpec> workers) {
    return workers.stream().mapToInt(WorkerSpec::cores).sum();
  }

  private static List<Copyset> repeat(List<Copyset> homes, int times) {
    return homes.stream().flatMap(home -> Collections.nCopies(times, home).stream()).toList();
  }
}
