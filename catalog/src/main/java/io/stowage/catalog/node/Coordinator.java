package io.stowage.catalog.node;

import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;

/**
 * The catalog's record of a coordinator's latest incarnation.
 *
 * @param address where other nodes reach it
 * @param token the token of its registration, by which a repeated registration is recognized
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
