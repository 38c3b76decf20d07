package io.stowage.catalog.node;

import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;

/**
 * A coordinator in its latest incarnation.
 *
 * @param address where other nodes reach it
 * @param token that of the registration, to know it again
 */
public record Coordinator(
    CoordinatorId id,
    Address address,
    String machine,
    String token,
    boolean alive,
    Release release) {
  public Coordinator dead() {
    return new Coordinator(id, address, machine, token, false, release);
  }
}
