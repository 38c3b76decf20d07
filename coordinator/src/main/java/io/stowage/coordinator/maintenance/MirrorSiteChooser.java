package io.stowage.coordinator.maintenance;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.KeyHash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses where a group's next mirror lies: on machines that neither it nor another busy group has.
 */
final class MirrorSiteChooser {
  private static final int CANDIDATES = 256;

  /**
   * As a load in cores. A mirror gains nothing on a machine that the group has, or that is down.
   */
  private static final double COST_OF_USELESS_MACHINE = 1;

  private final ClusterTopology topology;

  /** By machine, the cores that the busy groups take of it. */
  private final Map<String, Double> heat = new HashMap<>();

  private final Map<Long, Double> loadOfEachMember = new HashMap<>();

  MirrorSiteChooser(ClusterTopology topology) {
    this.topology = topology;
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

  /** The shift of a further mirror for a group that has these. */
  int next(ColocationGroup group, List<Integer> shifts) {
    Set<String> own =
        Stream.concat(Stream.of(GroupMirrors.HOME), shifts.stream())
            .flatMap(shift -> membersOf(group, shift))
            .map(member -> member.spec().machine())
            .collect(Collectors.toSet());
    int best =
        new SplittableRandom(KeyHash.combine(group.id(), shifts.size()))
            .ints(CANDIDATES)
            .filter(shift -> shift != GroupMirrors.HOME)
            .mapToObj(shift -> Map.entry(shift, costOf(membersOf(group, shift).toList(), own)))
            .min(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey();
    membersOf(group, best).forEach(member -> warm(member, group));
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
