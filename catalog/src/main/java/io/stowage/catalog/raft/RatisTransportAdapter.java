package io.stowage.catalog.raft;

import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.TrafficClass;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Sends Ratis's messages over the cluster's own transport. A member therefore needs only one port,
 * every message is authenticated, and a member that may not vote can be kept from standing for
 * election.
 */
public final class RatisTransportAdapter implements RaftServerRpc, ServerFactory {
  private static final String PARAMETER = "stowage.rpc";
  private static final Duration VOTE_DEADLINE = Duration.ofSeconds(1);
  private static final Duration SNAPSHOT_RETRY = Duration.ofMillis(250);
  private static final Duration ENTRIES_DEADLINE = Duration.ofSeconds(10);
  private static final long HEDGE_MILLIS = 10;

  /** A larger message may hold a slow link for longer than heartbeats can wait. */
  private static final int SMALL_MESSAGE_BYTES = 32 << 10;

  /** Ratis makes one of these by reflection. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public ServerFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(PARAMETER, RatisTransportAdapter.class);
    }
  }

  private final CatalogRaftGroup group;
  private final RpcTransport transport;
  private final Supplier<RejoinStatus> status;
  private final Predicate<RaftPeerId> isExcluded;
  private final Runnable onSnapshotRefused;
  private final Runnable onSenderFailed;
  private final TransferHeartbeats heartbeats = new TransferHeartbeats();

  /** The term in which this member last began to send its log to each of the others. */
  private final Map<RaftPeerId, Long> senderTerms = new ConcurrentHashMap<>();

  /** The other members. */
  private volatile List<NodeAddress> promptFirst;

  private volatile long abstainsUntil = System.nanoTime();

  RatisTransportAdapter(
      CatalogRaftGroup group,
      RpcTransport transport,
      Supplier<RejoinStatus> status,
      Predicate<RaftPeerId> isExcluded,
      Runnable onSnapshotRefused,
      Runnable onSenderFailed) {
    this.onSenderFailed = onSenderFailed;
    this.onSnapshotRefused = onSnapshotRefused;
    this.isExcluded = isExcluded;
    this.group = group;
    this.transport = transport;
    this.status = status;
    promptFirst =
        group.members().stream()
            .filter(member -> !member.equals(group.members().get(group.self())))
            .toList();
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER, this, RatisTransportAdapter.class);
    return parameters;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!status.get().votes()) {
      throw new IOException("this member has not caught up, so it does not stand for election");
    }
    if (System.nanoTime() - abstainsUntil < 0) {
      throw new IOException("this member leaves the election to the others");
    }
    return RequestVoteReplyProto.parseFrom(
        send(request.getServerRequest(), request, VOTE_DEADLINE, RaftPeerRpcMethods.REQUEST_VOTE));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        send(
            request.getServerRequest(),
            request,
            ENTRIES_DEADLINE,
            RaftPeerRpcMethods.APPEND_ENTRIES));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          send(
              request.getServerRequest(),
              request,
              ENTRIES_DEADLINE.multipliedBy(6),
              RaftPeerRpcMethods.INSTALL_SNAPSHOT));
    } catch (IOException e) {
      if (request.getSnapshotChunk().getDone()) {
        onSnapshotRefused.run();
      }
      // Ratis would start over at once, and spin for as long as the member is away.
      LockSupport.parkNanos(SNAPSHOT_RETRY.toNanos());
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("the catalog never hands over leadership");
  }

  boolean isTransferring() {
    return heartbeats.isTransferring();
  }

  /** Keeps this member from standing for election for a while. */
  void abstainFor(Duration time) {
    abstainsUntil = System.nanoTime() + time.toNanos();
  }

  /**
   * Returns whether so many of the other members have seen no later term than this. It asks those
   * that answered last time, and the others only if that is not soon enough.
   */
  boolean othersAreNotPast(long term, int members) {
    record Answer(NodeAddress member, boolean agrees) {}
    List<NodeAddress> order = promptFirst;
    BlockingQueue<Answer> answers = new ArrayBlockingQueue<>(group.members().size());
    List<NodeAddress> agreeing = new ArrayList<>();
    try {
      for (int asked = 0, answered = 0, wanted = members;
          agreeing.size() < members && answered < order.size(); ) {
        for (; asked < Math.min(wanted, order.size()); asked++) {
          NodeAddress other = order.get(asked);
          var _ =
              new RpcStub(transport, other, RaftPeerRpcMethods.SERVICE)
                  .start(
                      RaftPeerRpcMethods.READ_TERM,
                      new byte[0],
                      Optional.of(VOTE_DEADLINE),
                      seen -> seen <= term)
                  .whenComplete(
                      (agrees, failure) ->
                          answers.add(new Answer(other, failure == null && agrees)));
        }
        Answer answer =
            asked == order.size()
                ? answers.take()
                : answers.poll(HEDGE_MILLIS, TimeUnit.MILLISECONDS);
        answered += answer == null ? 0 : 1;
        if (answer != null && answer.agrees()) {
          agreeing.add(answer.member());
        } else {
          wanted = order.size();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!order.subList(0, agreeing.size()).containsAll(agreeing)) {
      promptFirst = Stream.concat(agreeing.stream(), order.stream()).distinct().toList();
    }
    return agreeing.size() == members;
  }

  private byte[] send(
      RaftRpcRequestProto header,
      MessageLite request,
      Duration deadline,
      RpcMethod<byte[], byte[]> method)
      throws IOException {
    RaftPeerId receiver = RaftPeerId.valueOf(header.getReplyId());
    if (isExcluded.test(receiver)) {
      throw new IOException("that member is excluded, since it has been absent");
    }
    NodeAddress peer = group.address(receiver).orElseThrow();
    var member = new RpcStub(transport, peer, RaftPeerRpcMethods.SERVICE);
    byte[] bytes = request.toByteArray();
    try {
      return bytes.length <= SMALL_MESSAGE_BYTES
          ? member.call(method, bytes, deadline)
          : heartbeats.accompany(
              header, member, () -> member.over(TrafficClass.BULK).call(method, bytes, deadline));
    } catch (StowageException e) {
      String reason = e.getMessage();
      throw Thread.currentThread().isInterrupted()
          ? new InterruptedIOException(reason)
          : new IOException(reason);
    }
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  /** Ratis replaces a sender that has failed, and tells of the failure in no other way. */
  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    long term = division.getInfo().getCurrentTerm();
    if (Objects.equals(senderTerms.put(follower.getId(), term), term)) {
      onSenderFailed.run();
    }
    heartbeats.lead(division.getInfo(), follower);
    return ServerFactory.super.newLogAppender(division, leader, follower);
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return group.members().get(group.self()).resolve();
  }

  // The transport listens, connects and reconnects by itself.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
