package io.stowage.protocol.remote;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;

/**
 * Finds the coordinators for a worker, by asking the catalog's members, whose addresses are the
 * worker's seeds.
 */
public record CoordinatorDiscovery(RpcTransport transport, List<NodeAddress> members) {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  /**
   * None if the catalog has no leader, has stopped until its disks are back, or no coordinator has
   * registered yet.
   */
  public List<NodeAddress> coordinators() {
    return members.stream()
        .map(this::ask)
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<NodeAddress> ask(NodeAddress member) {
    try {
      return new RpcStub(transport, member, CatalogRpcMethods.SERVICE)
              .call(CatalogRpcMethods.LIST_COORDINATORS, Nothing.getDefaultInstance(), DEADLINE)
              .getAddressesList()
              .stream()
              .map(NodeAddress::parse)
              .toList();
    } catch (StowageException failure) {
      if (failure.state() != SqlState.CONNECTION_FAILURE
          && failure.state() != SqlState.CANNOT_CONNECT_NOW) {
        throw failure;
      }
      return List.of();
    }
  }
}
