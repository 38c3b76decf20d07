package io.stowage.catalog.client;

import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The catalog's members that a client cannot call. A request may go unanswered because it is slow,
 * so a member counts only if it does not answer a trivial call either. Those are made in the
 * background, and repeated while the client is in use.
 */
final class UnreachableMembers {
  private final RpcTransport transport;
  private final Duration deadline;
  private final Set<NodeAddress> silent = ConcurrentHashMap.newKeySet();
  private final Map<NodeAddress, Long> probedAt = new ConcurrentHashMap<>();

  UnreachableMembers(RpcTransport transport, Duration deadline) {
    this.transport = transport;
    this.deadline = deadline;
  }

  List<String> addresses() {
    silent.forEach(this::probe);
    return silent.stream().map(NodeAddress::toString).toList();
  }

  /** Finds out whether a member answers, unless that has just been tried. */
  void probe(NodeAddress member) {
    long now = System.nanoTime();
    Long before = probedAt.putIfAbsent(member, now);
    if (before != null
        && (now - before < deadline.toNanos() || !probedAt.replace(member, before, now))) {
      return;
    }
    var _ =
        new RpcStub(transport, member, CatalogRpcMethods.SERVICE)
            .start(
                CatalogRpcMethods.DESCRIBE,
                Nothing.getDefaultInstance(),
                Optional.of(deadline),
                status -> status)
            .handle((_, failure) -> failure == null ? silent.remove(member) : silent.add(member));
  }
}
