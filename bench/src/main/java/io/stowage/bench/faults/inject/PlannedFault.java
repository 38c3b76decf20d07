package io.stowage.bench.faults.inject;

import java.time.Duration;

/**
 * A fault that the schedule has planned.
 *
 * @param index the target's position among the nodes of its role
 * @param delay from the start of its episode
 * @param seed for the random choices made while it is injected
 */
public record PlannedFault(
    InjectedFaultKind kind,
    FaultTargetRole role,
    int index,
    Duration delay,
    Duration length,
    long seed) {
  /**
   * Whether the system promises to survive the two together. It keeps a job's output on two
   * machines, so of each role only one disk may be lost before repair has had its turn. And a
   * majority of the catalog's clocks must be right.
   */
  boolean mayOverlap(PlannedFault other) {
    if (kind.onlySlowsTheNetwork() || other.kind.onlySlowsTheNetwork()) {
      return kind != other.kind;
    }
    boolean clash =
        role == other.role
            && (index == other.index
                || (kind.destroysData() && other.kind.destroysData())
                || (role == FaultTargetRole.CATALOG
                    && kind == InjectedFaultKind.SKEWED_CLOCK
                    && other.kind == kind));
    return !clash && !kind.affectsAllWorkers() && !other.kind.affectsAllWorkers();
  }
}
