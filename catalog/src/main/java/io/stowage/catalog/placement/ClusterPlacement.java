package io.stowage.catalog.placement;

import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Maps equal slices of the hash space to copysets. The copyset of a slice is called its
 * <em>home</em>. Range partitions and unpartitioned tables are mapped to points of the same space,
 * and so get homes too.
 *
 * <p>For example, 4 workers with 2 cores each get 8 slices. The first two slices have the home (w0,
 * w1, w2), the next two (w1, w2, w3), and so on.
 *
 * <p>Counts only ever double, so every earlier slice is a whole number of later ones. The slices
 * double as cores are added, but the homes double only when there are more workers than homes.
 * Until then the halves of a slice stay together, so older tables are still co-located with newer
 * ones.
 *
 * @param firstSlices how many slices there were at the start
 * @param homes the copysets of equal ranges of the hash space. Their number divides {@code slices},
 *     or is a multiple of it. The list is empty if no worker has ever been up.
 */
public record ClusterPlacement(int firstSlices, int slices, List<Copyset> homes) {
  public static final ClusterPlacement NONE = new ClusterPlacement(1, 1, List.of());

  public ClusterPlacement {
    homes = List.copyOf(homes);
  }

  /**
   * Creates a placement with about one slice for each core, the same number for each worker, and as
   * many copysets as workers.
   */
  public static ClusterPlacement over(List<WorkerSpec> workers) {
    if (workers.isEmpty()) {
      return NONE;
    }
    int each = Math.max(1, Math.round((float) cores(workers) / workers.size()));
    List<Copyset> homes = repeat(CopysetMemberAssigner.ring(workers), each);
    return new ClusterPlacement(
        homes.size(), homes.size(), CopysetMemberAssigner.adjust(homes, workers));
  }

  /** The placement for these workers that is closest to this one. */
  public ClusterPlacement adjustedTo(List<WorkerSpec> workers) {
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
    return new ClusterPlacement(firstSlices, count, CopysetMemberAssigner.adjust(finer, workers));
  }

  public List<RoutingPoint> sliceBounds() {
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
    return stretchOf(hash, homes.size());
  }

  /** The last stretch whose start, rounded down as Scheme rounds it, is not beyond the hash. */
  private static int stretchOf(long hash, int stretches) {
    long offset = hash - Long.MIN_VALUE;
    long low = offset * stretches;
    int carry = Long.compareUnsigned(low + stretches - 1, low) < 0 ? 1 : 0;
    return (int) Math.unsignedMultiplyHigh(offset, stretches) + carry;
  }

  /**
   * The width of the group that a table with these slices is in. One that spans the cluster keeps
   * its width when the cluster grows.
   */
  public int widthOf(Scheme tableSlices) {
    return tableSlices
        .group()
        .width(
            tableSlices.isEvenHash() && appliesTo(tableSlices) ? tableSlices.partitions() : slices);
  }

  /** The copysets of a group's slices. */
  public List<Copyset> homesOf(ColocationGroup group) {
    return group.spansCluster()
        ? homes
        : IntStream.range(0, group.width(slices))
            .mapToObj(i -> homeOfHash(group.point(i)))
            .toList();
  }

  /** The home of one of a table's slices. Tables with equal slices share their homes. */
  public Copyset homeOfSlice(Scheme tableSlices, int slice) {
    int index = indexOfSlice(tableSlices, slice);
    ColocationGroup group = tableSlices.group();
    return group.spansCluster() ? homes.get(index) : homeOfHash(group.point(index));
  }

  /** The copyset of the slice in which some rows begin, on a {@linkplain GroupMirrors mirror}. */
  public Copyset homeOfRows(Scheme tableSlices, RoutingInterval rows, int shift) {
    int slice = rows.from().map(tableSlices::partitionOf).orElse(0);
    ColocationGroup group = tableSlices.group();
    return shift == GroupMirrors.HOME || group.spansCluster()
        ? homeOfSlice(tableSlices, slice)
        : homeOfHash(
            group.point(indexOfSlice(tableSlices, slice)) + ((long) shift << Integer.SIZE));
  }

  /** The position of {@link #homeOfSlice} among the {@linkplain #homesOf homes of its group}. */
  public int indexOfSlice(Scheme tableSlices, int slice) {
    long hash = hashOfSlice(tableSlices, slice);
    ColocationGroup group = tableSlices.group();
    return group.spansCluster() ? indexOfHash(hash) : stretchOf(hash, group.width(slices));
  }

  private static long hashOfSlice(Scheme tableSlices, int slice) {
    List<RoutingPoint> bounds = tableSlices.bounds();
    return switch (tableSlices.routing()) {
      case Routing.Hash _ -> slice == 0 ? Long.MIN_VALUE : bounds.get(slice - 1).hash();
      case Routing.Range _ when tableSlices.startsAtAddedBound(slice) ->
          KeyHash.ofWritten(bounds.get(slice - 1).values());
      case Routing.Range _ ->
          hashOfOriginalSlice(
              tableSlices.original(),
              slice == 0 ? 0 : tableSlices.original().partitionOf(bounds.get(slice - 1)));
    };
  }

  /**
   * The slices that a range table starts with are spread evenly, and stay put as it gains others.
   */
  private static long hashOfOriginalSlice(Scheme original, int slice) {
    List<RoutingPoint> bounds = original.bounds();
    return spread(
        KeyHash.ofWritten(bounds.isEmpty() ? List.of() : bounds.get(bounds.size() / 2).values()),
        slice,
        original.partitions());
  }

  /**
   * Where to write a partition of an unpartitioned table. Small tables start at different workers.
   */
  public Copyset homeOfPartition(String table, int partition, int partitions) {
    return homeOfHash(spread(KeyHash.of(List.of(new Value.Text(table))), partition, partitions));
  }

  /**
   * Returns, for each placed worker, the copyset for an output that stays on that worker. The
   * worker itself comes first.
   */
  public Map<WorkerId, Copyset> homesOfWorkers() {
    Map<WorkerId, Copyset> nearest = new HashMap<>();
    for (int rank = 0; rank < Copyset.COPIES; rank++) {
      for (Copyset home : homes) {
        if (rank < home.members().size()) {
          nearest.computeIfAbsent(home.members().get(rank), home::ledBy);
        }
      }
    }
    return nearest;
  }

  /**
   * Whether the files of a table with these slices should be kept at the slices' homes. A table
   * with fewer slices than its group started with is the small output of a narrowed exchange, and
   * stays where its job wrote it. Iceberg's buckets are never narrowed, however few they are.
   */
  public boolean appliesTo(Scheme tableSlices) {
    return switch (tableSlices.routing()) {
      case Routing.Hash(HashFunction.Native _, List<DataType> _) ->
          tableSlices.partitions() >= tableSlices.group().width(firstSlices);
      case Routing.Hash(IcebergBucketHash _, List<DataType> _) -> true;
      case Routing.Range _ -> tableSlices.partitions() > 1;
    };
  }

  /**
   * Maps a partition to a home through evenly spaced points of the hash space. Unlike indexes into
   * the list of homes, such points keep their homes when slices are split.
   */
  private static long spread(long start, int index, int count) {
    return start + index * Long.divideUnsigned(-1, count);
  }

  static int cores(List<WorkerSpec> workers) {
    return workers.stream().mapToInt(WorkerSpec::cores).sum();
  }

  static List<Copyset> repeat(List<Copyset> homes, int times) {
    return homes.stream().flatMap(home -> Collections.nCopies(times, home).stream()).toList();
  }
}
