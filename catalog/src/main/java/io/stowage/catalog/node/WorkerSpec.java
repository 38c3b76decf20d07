package io.stowage.catalog.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;

/**
 * The identity, location and resources that a worker registers with.
 *
 * @param machine workers of one machine fail together, so they never count as two replicas
 * @param rack empty if racks are not named
 * @param memory the bytes that its operators may use
 */
public record WorkerSpec(
    WorkerId id,
    NodeAddress address,
    String machine,
    String rack,
    int cores,
    long memory,
    SoftwareRelease release) {
  /** A worker of this process's own release. */
  public WorkerSpec(
      WorkerId id, NodeAddress address, String machine, String rack, int cores, long memory) {
    this(id, address, machine, rack, cores, memory, SoftwareRelease.CURRENT);
  }
}
