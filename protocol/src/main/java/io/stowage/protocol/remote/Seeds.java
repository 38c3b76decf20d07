package io.stowage.protocol.remote;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Peer;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;

/**
 * Finds the coordinators for a worker, by asking the catalog's members, whose addresses are the
 * worker's seeds.
 */
public record Seeds(Transport transport, List<Address> members) {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  /** None if the catalog has no leader, or no coordinator has registered yet. */
  public List<Address> coordinators() {
    return members.stream()
        .map(this::ask)
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<Address> ask(Address member) {
    try {
      return new Peer(transport, member, CatalogCalls.SERVICE)
              .call(CatalogCalls.LIST_COORDINATORS, Nothing.getDefaultInstance(), DEADLINE)
              .getAddressesList()
              .stream()
              .map(Address::parse)
              .toList();
    } catch (StowageException failure) {
      if (failure.state() != SqlState.CONNECTION_FAILURE) {
        throw failure;
      }
      return List.of();
    }
  }
}
