package io.stowage.catalog.server;

import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The heap of the smallest member, as far as this one has heard. Every member must hold what the
 * leader accepts. The others are asked in the background, so no command waits for them.
 */
final class SmallestMemberHeap {
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final Duration DEADLINE = Duration.ofSeconds(10);

  private final List<RpcStub> others;

  /** A member that is down still counts, since it may be down for lack of memory. */
  private final Map<NodeAddress, Long> heaps = new ConcurrentHashMap<>();

  private volatile long askedAt = System.nanoTime() - ASK_EVERY.toNanos();

  SmallestMemberHeap(CatalogRaftGroup group, RpcTransport transport) {
    others =
        group.members().stream()
            .filter(member -> !member.equals(group.members().get(group.self())))
            .map(member -> new RpcStub(transport, member, RaftPeerRpcMethods.SERVICE))
            .toList();
  }

  long bytes() {
    if (System.nanoTime() - askedAt >= ASK_EVERY.toNanos()) {
      askedAt = System.nanoTime();
      others.forEach(this::ask);
    }
    return heaps.values().stream().reduce(Runtime.getRuntime().maxMemory(), Math::min);
  }

  private void ask(RpcStub other) {
    var _ =
        other
            .start(RaftPeerRpcMethods.READ_HEAP, new byte[0], Optional.of(DEADLINE), heap -> heap)
            .thenAccept(heap -> heaps.put(other.address(), heap));
  }
}
