package io.stowage.coordinator.maintenance;

import com.google.common.collect.HashMultiset;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.coordinator.repair.DiskUse;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.table.WorkerId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses where a group's next mirror lies: on machines that neither it nor another busy group has,
 * and whose disks have room.
 */
final class MirrorSiteChooser {
  private static final int CANDIDATES = 256;

  /**
   * As a load in cores. A mirror gains nothing on a machine that the group has, or that is down.
   */
  private static final double COST_OF_USELESS_MACHINE = 1;

  /** A mirror goes when files take more of a worker's space, which is well before history does. */
  private static final double FULLEST = 0.7;

  /** A new one must leave its workers below this, so that it does not come and go. */
  private static final double FULLEST_AT_FIRST = 0.6;

  private final ClusterTopology topology;
  private final Map<WorkerId, DiskUse> disks;

  /** By machine, the cores that the busy groups take of it. */
  private final Map<String, Double> heat = new HashMap<>();

  private final Map<Long, Double> loadOfEachMember = new HashMap<>();

  MirrorSiteChooser(ClusterTopology topology, Map<WorkerId, DiskUse> disks) {
    this.topology = topology;
    this.disks = new HashMap<>(disks);
  }

  /** Notes the cores that a group takes of its home and its present mirrors. */
  void addLoad(ColocationGroup group, double cores) {
    List<RegisteredWorker> members =
        topology.mirrorsOf(group).withHome().stream()
            .flatMap(shift -> membersOf(group, shift))
            .toList();
    loadOfEachMember.put(group.id(), cores / members.size());
    members.forEach(member -> warm(member, group));
  }

  /** Those of its home. */
  int coresOf(ColocationGroup group) {
    return membersOf(group, GroupMirrors.HOME)
        .distinct()
        .mapToInt(member -> member.spec().cores())
        .sum();
  }

  /** The workers that have a slice on account of a mirror, once for each slice. */
  List<WorkerId> workersOnlyIn(ColocationGroup group, int shift) {
    List<Copyset> homes = topology.placement().homesOf(group);
    List<Copyset> mirror = topology.placement().homesOf(group.shiftedBy(shift));
    return IntStream.range(0, homes.size())
        .boxed()
        .flatMap(
            slice ->
                mirror.get(slice).members().stream()
                    .filter(member -> !homes.get(slice).members().contains(member)))
        .toList();
  }

  boolean lacksRoom(ColocationGroup group, int shift) {
    return exceeds(workersOnlyIn(group, shift), 0, FULLEST);
  }

  private boolean exceeds(List<WorkerId> workers, long bytesPerSlice, double share) {
    return HashMultiset.create(workers).entrySet().stream()
        .anyMatch(
            slices -> {
              DiskUse disk = disks.get(slices.getElement());
              return disk != null && disk.plus(slices.getCount() * bytesPerSlice).exceeds(share);
            });
  }

  /** The shift of a further mirror for a group that has these, if there is room for one. */
  Optional<Integer> next(ColocationGroup group, List<Integer> shifts, long bytesPerSlice) {
    Set<String> own =
        Stream.concat(Stream.of(GroupMirrors.HOME), shifts.stream())
            .flatMap(shift -> membersOf(group, shift))
            .map(member -> member.spec().machine())
            .collect(Collectors.toSet());
    Optional<Integer> best =
        new SplittableRandom(KeyHash.combine(group.id(), shifts.size()))
            .ints(CANDIDATES)
            .filter(shift -> shift != GroupMirrors.HOME && !shifts.contains(shift))
            .filter(shift -> !workersOnlyIn(group, shift).isEmpty())
            .filter(shift -> !exceeds(workersOnlyIn(group, shift), bytesPerSlice, FULLEST_AT_FIRST))
            .mapToObj(shift -> Map.entry(shift, costOf(membersOf(group, shift).toList(), own)))
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey);
    best.ifPresent(
        shift -> {
          membersOf(group, shift).forEach(member -> warm(member, group));
          workersOnlyIn(group, shift)
              .forEach(
                  worker -> disks.computeIfPresent(worker, (_, disk) -> disk.plus(bytesPerSlice)));
        });
    return best;
  }

  private double costOf(List<RegisteredWorker> members, Set<String> own) {
    Set<String> seen = new HashSet<>();
    double cost = 0;
    for (RegisteredWorker member : members) {
      String machine = member.spec().machine();
      boolean isUseful =
          seen.add(machine) && !own.contains(machine) && member.state() == WorkerState.UP;
      cost +=
          heat.getOrDefault(machine, 0.0) / member.spec().cores()
              + (isUseful ? 0 : COST_OF_USELESS_MACHINE);
    }
    return cost;
  }

  private void warm(RegisteredWorker member, ColocationGroup group) {
    heat.merge(
        member.spec().machine(), loadOfEachMember.getOrDefault(group.id(), 0.0), Double::sum);
  }

  private Stream<RegisteredWorker> membersOf(ColocationGroup group, int shift) {
    return topology.placement().homesOf(group.shiftedBy(shift)).stream()
        .flatMap(copyset -> copyset.members().stream())
        .flatMap(id -> topology.worker(id).stream());
  }
}
