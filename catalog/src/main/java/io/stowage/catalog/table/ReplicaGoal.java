package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.RackSpread;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a data file and its deletion vectors should be. They are placed as one, because a worker
 * can read the file only with its vector. With the home (a, b, c):
 *
 * <pre>
 *   file on   vector on            wanted        the rest is surplus
 *   a b x     a b x                a b c x       no
 *   a b c x   a b x                a b c x       no, because c cannot read it yet
 *   a b c x   a b c x              a b c         yes
 *   a b       a b, and c refuses   a b y         no
 * </pre>
 *
 * <p>Whatever the kind of file and its home, the goal includes a worker in a second rack.
 *
 * @param copies on how many live machines the file can be read
 * @param wanted the workers that serve, and should have the file and all its vectors
 * @param reached whether they all do, and are enough, so that other replicas are surplus
 */
record ReplicaGoal(int copies, List<WorkerId> wanted, boolean reached) {
  /**
   * Decides for one data file.
   *
   * @param sources the holders that serve: first those of the data file, then those of each vector
   *     that has any
   * @param copysets the members of the copysets from which the home was taken
   * @param refuses whether a worker lacks one of these files and cannot get it
   */
  static ReplicaGoal of(
      RackSpread racks,
      List<List<WorkerId>> sources,
      List<WorkerId> home,
      List<WorkerId> copysets,
      Predicate<WorkerId> refuses) {
    ClusterTopology topology = racks.topology();
    List<WorkerId> holders = sources.getFirst();
    List<WorkerId> readers =
        holders.stream()
            .filter(holder -> sources.stream().allMatch(each -> each.contains(holder)))
            .toList();
    int copies = topology.liveMachines(readers).size();
    List<WorkerId> keepers = new ArrayList<>(withStandIns(racks, home, holders, refuses));
    racks
        .secondRackFor(
            keepers, Stream.concat(copysets.stream(), holders.stream()).toList(), refuses.negate())
        .ifPresent(keepers::add);
    if (readers.containsAll(keepers)
        && topology.liveMachines(keepers).size() >= Copyset.SAFE_COPIES) {
      return new ReplicaGoal(copies, List.copyOf(keepers), true);
    }
    List<WorkerId> wanted =
        Stream.concat(holders.stream(), keepers.stream().filter(topology::serves))
            .distinct()
            .toList();
    // Wait for an absent member until it loses its place, unless only one replica is left.
    List<WorkerId> expected = wanted.stream().filter(refuses.negate()).toList();
    List<WorkerId> spares =
        topology.spares(
            expected,
            Copyset.SAFE_COPIES - topology.liveMachines(expected).size(),
            refuses.negate());
    return new ReplicaGoal(copies, Stream.concat(wanted.stream(), spares.stream()).toList(), false);
  }

  /**
   * Replaces the members that refuse by workers on other machines, the file's holders first. If
   * there are too few of those, the members stay.
   */
  private static List<WorkerId> withStandIns(
      RackSpread racks, List<WorkerId> home, List<WorkerId> holders, Predicate<WorkerId> refuses) {
    ClusterTopology topology = racks.topology();
    List<WorkerId> keepers = new ArrayList<>(home);
    if (!keepers.removeIf(member -> topology.serves(member) && refuses.test(member))) {
      return home;
    }
    int enough = Math.min(Copyset.COPIES, home.size());
    racks.secondRackFor(keepers, holders, refuses.negate()).ifPresent(keepers::add);
    keepers.addAll(
        topology.spares(keepers, enough - keepers.size(), refuses.negate().and(holders::contains)));
    keepers.addAll(topology.spares(keepers, enough - keepers.size(), refuses.negate()));
    return keepers.size() >= enough
        ? keepers
        : Stream.concat(keepers.stream(), home.stream()).distinct().toList();
  }
}
