package io.stowage.coordinator.node;

import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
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
 */
public record CoordinatorConfig(
    String name,
    Address listen,
    Address advertise,
    List<Address> seeds,
    String machine,
    Path data,
    Secrets secrets,
    int maxQueued,
    Duration copyDeadline) {
  public CoordinatorConfig {
    seeds = List.copyOf(seeds);
  }
}
