package io.stowage.catalog.raft;

import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/**
 * The members of the catalog's Raft group, numbered in the order of their addresses, and the number
 * of this member. The group never changes.
 */
public record CatalogRaftGroup(UUID cluster, List<NodeAddress> members, int self) {
  /** The leader id that is used in a fence term. It is not the id of any member. */
  static final RaftPeerId NOBODY = RaftPeerId.valueOf("fence");

  public int majority() {
    return members.size() / 2 + 1;
  }

  RaftGroupId id() {
    return RaftGroupId.valueOf(cluster);
  }

  RaftPeerId peer(int member) {
    return RaftPeerId.valueOf("member" + member);
  }

  Optional<NodeAddress> address(@Nullable RaftPeerId peer) {
    return IntStream.range(0, members.size())
        .filter(member -> peer(member).equals(peer))
        .mapToObj(members::get)
        .findAny();
  }

  boolean isAmong(RaftPeerId peer, IntPredicate some) {
    return IntStream.range(0, members.size())
        .filter(some)
        .anyMatch(member -> peer(member).equals(peer));
  }

  RaftGroup toRatis() {
    return RaftGroup.valueOf(
        id(),
        IntStream.range(0, members.size())
            .mapToObj(member -> RaftPeer.newBuilder().setId(peer(member)).build())
            .toList());
  }
}
