package io.stowage.catalog.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Chooses the copysets of a co-location group, so that they share as few machines as can be found.
 * Every copy can then serve jobs with a core and a link of its own.
 *
 * <p>The choice depends only on its arguments, so coordinators that load tables side by side agree.
 * The points are random, so different groups get different workers, and when the ring doubles for
 * new workers, half of each group's slices pass to the new copysets.
 */
public final class GroupCopysetChooser {
  private static final int MOST_CANDIDATES = 128;

  /** Two slices with one leader would halve the speed of a job that runs alone. */
  private static final int SHARED_LEADER_PENALTY = 16;

  private final ClusterTopology topology;

  /** How many of the chosen copysets each worker, and each machine, is in or leads. */
  private final Multiset<Object> memberships = HashMultiset.create();

  private final Multiset<Object> leaderships = HashMultiset.create();

  /** How many copysets of other groups each machine is in. One that it leads counts twice. */
  private final Multiset<String> neighbours = HashMultiset.create();

  private GroupCopysetChooser(ClusterTopology topology) {
    this.topology = topology;
  }

  /** A new group. Its width is a power of two, unless it spans the cluster. */
  public static ColocationGroup create(ClusterTopology topology, long id, int width) {
    return resized(topology, new ColocationGroup(id, List.of()), width);
  }

  /** The group at another width. A slice that starts where an old one did keeps its copyset. */
  public static ColocationGroup resized(
      ClusterTopology topology, ColocationGroup group, int width) {
    int slices = topology.placement().slices();
    return topology.groupWidths().spansCluster(width)
        ? new ColocationGroup(group.id(), List.of(), width == slices ? 0 : width, false)
        : new ColocationGroup(group.id(), new GroupCopysetChooser(topology).points(group, width));
  }

  /** Likewise, for a width that does not span the cluster, and on machines that few others have. */
  public static ColocationGroup apartFrom(
      Collection<ColocationGroup> others,
      ClusterTopology topology,
      ColocationGroup group,
      int width) {
    var chooser = new GroupCopysetChooser(topology);
    for (ColocationGroup other : others) {
      for (Copyset copyset : topology.placement().homesOf(other)) {
        chooser.neighbours.add(chooser.machineOf(copyset.first()));
        copyset.members().forEach(member -> chooser.neighbours.add(chooser.machineOf(member)));
      }
    }
    return new ColocationGroup(group.id(), chooser.points(group, width));
  }

  private List<Integer> points(ColocationGroup group, int width) {
    List<Integer> points = group.points();
    points.forEach(this::take);
    if (points.isEmpty()) {
      points = List.of(choose(new SplittableRandom(group.id())));
    }
    while (points.size() < width) {
      var random = new SplittableRandom(KeyHash.combine(group.id(), points.size()));
      points = points.stream().flatMap(kept -> Stream.of(kept, choose(random))).toList();
    }
    return Lists.partition(points, points.size() / width).stream().map(List::getFirst).toList();
  }

  private int choose(SplittableRandom random) {
    int best = 0;
    long least = Long.MAX_VALUE;
    for (int tried = 0; tried < MOST_CANDIDATES && least > 0; tried++) {
      int point = random.nextInt();
      long overlap = ((long) overlap(point) << Integer.SIZE) + neighboursAt(point);
      if (overlap < least) {
        best = point;
        least = overlap;
      }
    }
    take(best);
    return best;
  }

  private int overlap(int point) {
    Copyset copyset = copysetAt(point);
    int overlap = SHARED_LEADER_PENALTY * count(leaderships, copyset.first());
    for (WorkerId member : copyset.members()) {
      overlap += count(memberships, member);
    }
    return overlap;
  }

  private int neighboursAt(int point) {
    Copyset copyset = copysetAt(point);
    return neighbours.count(machineOf(copyset.first()))
        + copyset.members().stream().mapToInt(member -> neighbours.count(machineOf(member))).sum();
  }

  private void take(int point) {
    Copyset copyset = copysetAt(point);
    Collections.addAll(leaderships, copyset.first(), machineOf(copyset.first()));
    copyset.members().forEach(member -> Collections.addAll(memberships, member, machineOf(member)));
  }

  private int count(Multiset<Object> uses, WorkerId worker) {
    return uses.count(worker) + uses.count(machineOf(worker));
  }

  private String machineOf(WorkerId worker) {
    return topology.worker(worker).map(known -> known.spec().machine()).orElse("");
  }

  private Copyset copysetAt(int point) {
    return topology.placement().homeOfHash((long) point << Integer.SIZE);
  }
}
