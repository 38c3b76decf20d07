package io.stowage.catalog.node;

import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;

/**
 * The catalog's record of a coordinator's latest incarnation.
 *
 * @param address where other nodes reach it
 * @param token the token of its registration, by which a repeated registration is recognized
 */
public record RegisteredCoordinator(
    CoordinatorId id,
    NodeAddress address,
    String machine,
    String token,
    boolean alive,
    SoftwareRelease release) {
  public RegisteredCoordinator dead() {
    return new RegisteredCoordinator(id, address, machine, token, false, release);
  }
}
