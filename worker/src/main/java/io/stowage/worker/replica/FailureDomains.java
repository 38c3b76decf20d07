package io.stowage.worker.replica;

import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells how far apart some of a writer and its targets are. */
final class FailureDomains {
  /** From the least safe to the safest. A machine without a named rack is a rack of its own. */
  enum Spread {
    NOWHERE,
    ONE_MACHINE,
    TWO_MACHINES,
    TWO_RACKS;

    boolean exceeds(Spread other) {
      return compareTo(other) > 0;
    }
  }

  /** Each domain goes by the name of one of its workers. */
  private final Map<WorkerId, WorkerId> machines = new HashMap<>();

  private final Map<WorkerId, WorkerId> racks = new HashMap<>();

  FailureDomains(WorkerId writer, WriteDestination.CopyPolicy policy) {
    policy.sharedMachines().forEach(group -> name(machines, group, group.getFirst()));
    policy.otherRacks().forEach(group -> name(racks, group, group.getFirst()));
    name(racks, policy.writersRack(), writer);
  }

  private static void name(Map<WorkerId, WorkerId> domains, List<WorkerId> group, WorkerId name) {
    group.forEach(worker -> domains.put(worker, name));
  }

  Spread spreadOf(Collection<WorkerId> workers) {
    if (!areSeveral(workers.stream().map(this::machineOf))) {
      return workers.isEmpty() ? Spread.NOWHERE : Spread.ONE_MACHINE;
    }
    return areSeveral(workers.stream().map(it -> racks.getOrDefault(it, machineOf(it))))
        ? Spread.TWO_RACKS
        : Spread.TWO_MACHINES;
  }

  long machinesOf(Collection<WorkerId> workers) {
    return workers.stream().map(this::machineOf).distinct().count();
  }

  private WorkerId machineOf(WorkerId worker) {
    return machines.getOrDefault(worker, worker);
  }

  private static boolean areSeveral(Stream<WorkerId> domains) {
    return domains.distinct().skip(1).findAny().isPresent();
  }
}
