package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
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
   * @param refuses whether a worker lacks one of these files and cannot get it
   */
  static ReplicaGoal of(
      ClusterTopology topology,
      List<List<WorkerId>> sources,
      List<WorkerId> home,
      Predicate<WorkerId> refuses) {
    List<WorkerId> holders = sources.getFirst();
    List<WorkerId> readers =
        holders.stream()
            .filter(holder -> sources.stream().allMatch(each -> each.contains(holder)))
            .toList();
    int copies = topology.liveMachines(readers).size();
    List<WorkerId> keepers = withStandIns(topology, home, holders, refuses);
    if (readers.containsAll(keepers)
        && topology.liveMachines(keepers).size() >= Copyset.SAFE_COPIES) {
      return new ReplicaGoal(copies, keepers, true);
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
      ClusterTopology topology,
      List<WorkerId> home,
      List<WorkerId> holders,
      Predicate<WorkerId> refuses) {
    List<WorkerId> keepers = new ArrayList<>(home);
    if (!keepers.removeIf(member -> topology.serves(member) && refuses.test(member))) {
      return home;
    }
    int enough = Math.min(Copyset.COPIES, home.size());
    keepers.addAll(
        topology.spares(keepers, enough - keepers.size(), refuses.negate().and(holders::contains)));
    keepers.addAll(topology.spares(keepers, enough - keepers.size(), refuses.negate()));
    return keepers.size() >= enough
        ? keepers
        : Stream.concat(keepers.stream(), home.stream()).distinct().toList();
  }
}
