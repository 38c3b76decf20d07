package io.stowage.catalog.raft;

import io.stowage.protocol.rpc.RpcStub;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Sends a leader's heartbeats to a follower while a large message is on its way there. Ratis sends
 * one message at a time. If one took longer than an election timeout, the follower would stand for
 * election and the leader would step down, and the next leader would fare no better.
 */
final class TransferHeartbeats {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private record Leadership(DivisionInfo leader, long term, FollowerInfo follower) {
    boolean lasts() {
      return leader.isLeader() && leader.getCurrentTerm() == term;
    }
  }

  private final Map<RaftPeerId, Leadership> followers = new ConcurrentHashMap<>();
  private volatile long movingUntil = System.nanoTime();

  /** Takes note that this member has begun to lead another. */
  void lead(DivisionInfo leader, FollowerInfo follower) {
    followers.put(follower.getId(), new Leadership(leader, leader.getCurrentTerm(), follower));
  }

  /** Whether a large message is on its way to a follower that answers, or has just arrived. */
  boolean isTransferring() {
    return System.nanoTime() - movingUntil < 0;
  }

  /** Runs a transfer, which must use another connection than {@code member} does. */
  byte[] accompany(RaftRpcRequestProto header, RpcStub member, Supplier<byte[]> transfer) {
    var ended = new CompletableFuture<Boolean>();
    Optional.ofNullable(followers.get(RaftPeerId.valueOf(header.getReplyId())))
        .ifPresent(leadership -> repeatUntil(ended, () -> beat(leadership, header, member)));
    try {
      byte[] reply = transfer.get();
      noteMovement();
      return reply;
    } finally {
      ended.complete(true);
    }
  }

  private static void repeatUntil(CompletableFuture<Boolean> ended, Runnable action) {
    CompletableFuture.delayedExecutor(
            INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
        .execute(
            () -> {
              if (!ended.isDone()) {
                action.run();
                repeatUntil(ended, action);
              }
            });
  }

  /** It names no entry and commits none, so it may overtake the transfer or arrive after it. */
  private void beat(Leadership leadership, RaftRpcRequestProto header, RpcStub member) {
    if (!leadership.lasts()) {
      return;
    }
    var heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(header)
            .setLeaderTerm(leadership.term());
    var _ =
        member
            .start(
                RaftPeerRpcMethods.APPEND_ENTRIES,
                heartbeat.build().toByteArray(),
                Optional.of(DEADLINE),
                TransferHeartbeats::acceptsLeader)
            .thenAccept(
                accepted -> {
                  if (accepted) {
                    leadership.follower().updateLastRpcResponseTime();
                    noteMovement();
                  }
                });
  }

  private void noteMovement() {
    movingUntil = System.nanoTime() + DEADLINE.toNanos();
  }

  private static boolean acceptsLeader(byte[] reply) {
    try {
      return AppendEntriesReplyProto.parseFrom(reply).getResult()
          != AppendEntriesReplyProto.AppendResult.NOT_LEADER;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }
}
