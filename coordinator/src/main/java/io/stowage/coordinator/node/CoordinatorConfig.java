package io.stowage.coordinator.node;

import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * How to start a coordinator.
 *
 * @param listen for other nodes; clients have the gateway's port
 * @param advertise with port 0 for the one that {@code listen} was given
 * @param seeds the catalog's members
 * @param data a folder of its own, which holds nothing that must outlive it
 * @param copyDeadline how long a third copy may wait for spare capacity on the network
 * @param layoutBudgetPercent the disk that automatic second layouts may use, as a share of the
 *     tables'
 */
public record CoordinatorConfig(
    String name,
    NodeAddress listen,
    NodeAddress advertise,
    List<NodeAddress> seeds,
    String machine,
    Path data,
    ClusterSecrets secrets,
    int maxQueued,
    Duration copyDeadline,
    int layoutBudgetPercent) {
  public CoordinatorConfig {
    seeds = List.copyOf(seeds);
  }
}
