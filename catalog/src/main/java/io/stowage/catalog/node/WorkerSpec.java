package io.stowage.catalog.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collection;

/**
 * The identity, location and resources that a worker registers with.
 *
 * @param machine workers of one machine fail together, so they never count as two replicas
 * @param rack empty if racks are not named
 * @param memory the bytes that its operators may use
 * @param kernel identifies the running kernel, or is empty if an operator has named the machine
 * @param lostDisks how many of its disks it has given up since it started
 */
public record WorkerSpec(
    WorkerId id,
    NodeAddress address,
    String machine,
    String rack,
    int cores,
    long memory,
    SoftwareRelease release,
    String kernel,
    int lostDisks) {
  /** A worker that has all its disks. */
  public WorkerSpec(
      WorkerId id,
      NodeAddress address,
      String machine,
      String rack,
      int cores,
      long memory,
      SoftwareRelease release,
      String kernel) {
    this(id, address, machine, rack, cores, memory, release, kernel, 0);
  }

  /** A worker whose machine an operator has named. */
  public WorkerSpec(
      WorkerId id,
      NodeAddress address,
      String machine,
      String rack,
      int cores,
      long memory,
      SoftwareRelease release) {
    this(id, address, machine, rack, cores, memory, release, "");
  }

  /** A worker of this process's own release. */
  public WorkerSpec(
      WorkerId id, NodeAddress address, String machine, String rack, int cores, long memory) {
    this(id, address, machine, rack, cores, memory, SoftwareRelease.CURRENT);
  }

  /** This worker, under the machine's name that another on its kernel has registered with. */
  public WorkerSpec among(Collection<WorkerSpec> registered) {
    return registered.stream()
        .filter(other -> !kernel.isEmpty() && kernel.equals(other.kernel))
        .findFirst()
        .map(
            other ->
                new WorkerSpec(
                    id, address, other.machine, rack, cores, memory, release, kernel, lostDisks))
        .orElse(this);
  }
}
