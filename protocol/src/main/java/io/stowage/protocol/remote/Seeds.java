package io.stowage.protocol.remote;

import com.google.protobuf.Empty;
import io.grpc.StatusRuntimeException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.RpcErrors;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.CatalogServiceGrpc;
import java.time.Duration;
import java.util.List;

/**
 * The catalog's members, as a worker sees them: the one thing that it asks is where the
 * coordinators are.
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
      return CatalogServiceGrpc.newBlockingStub(transport.channel(member))
          .withDeadlineAfter(DEADLINE)
          .listCoordinators(Empty.getDefaultInstance())
          .getAddressesList()
          .stream()
          .map(Address::parse)
          .toList();
    } catch (StatusRuntimeException e) {
      StowageException failure = RpcErrors.translate(e, member);
      if (failure.state() != SqlState.CONNECTION_FAILURE) {
        throw failure;
      }
      return List.of();
    }
  }
}
