package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.WorkerId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Remembers, for each worker, the last topology that may have changed where its files belong. A
 * file that was at home can only be unsettled through one of its holders: that one has died,
 * returned or moved, or has lost its place in a copyset. The exception is a second rack, which any
 * file may have lacked.
 */
final class TopologyChangeTracker {
  private final Map<WorkerId, Long> changedAt = new HashMap<>();
  private final Map<Long, BitSet> changedSince = new HashMap<>();
  private long placedChangedAt;

  /** Starts as if every worker had served until now, and had had a place. */
  TopologyChangeTracker(ReplicaRepairFinder first) {
    for (RegisteredWorker worker : first.topology().workers().values()) {
      if (!worker.serves() || !first.placed().contains(worker.id())) {
        changedAt.put(worker.id(), first.topology().version());
      }
    }
  }

  void advance(ReplicaRepairFinder before, ReplicaRepairFinder after) {
    long version = after.topology().version();
    changedSince.clear();
    if (!before.placed().equals(after.placed())) {
      placedChangedAt = version;
      Sets.symmetricDifference(before.placed(), after.placed())
          .forEach(worker -> changedAt.put(worker, version));
    }
    boolean hasSecondRack = after.racks().hasGainedSecondRackSince(before.racks());
    for (RegisteredWorker worker : after.topology().workers().values()) {
      if (hasSecondRack || !before.topology().worker(worker.id()).equals(Optional.of(worker))) {
        changedAt.put(worker.id(), version);
      }
    }
    List<Copyset> old = before.topology().placement().homes();
    List<Copyset> homes = after.topology().placement().homes();
    for (int home = 0; home < homes.size() && !old.isEmpty(); home++) {
      Copyset was = old.get((int) ((long) home * old.size() / homes.size()));
      if (!was.equals(homes.get(home))) {
        demoted(was.members(), homes.get(home).members())
            .forEach(worker -> changedAt.put(worker, version));
      }
    }
  }

  /**
   * The members that have left, or are no longer among the first two, which hold second layouts.
   */
  private static Stream<WorkerId> demoted(List<WorkerId> before, List<WorkerId> after) {
    return before.stream()
        .filter(
            member ->
                !after.contains(member)
                    || (before.indexOf(member) < Copyset.SAFE_COPIES
                        && after.indexOf(member) >= Copyset.SAFE_COPIES));
  }

  /**
   * The {@link WorkerNumbers} of the workers whose files must be examined again since a topology.
   */
  BitSet workersChangedSince(long version) {
    return changedSince.computeIfAbsent(
        version, _ -> WorkerNumbers.of(Maps.filterValues(changedAt, at -> at > version).keySet()));
  }

  /** Whether a replicated table belongs on other workers than it did then. */
  boolean placedChangedSince(long version) {
    return placedChangedAt > version;
  }
}
