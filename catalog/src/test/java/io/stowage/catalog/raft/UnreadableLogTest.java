package io.stowage.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real Ratis members, of which two have a log of many segments and the third has none. */
@Timeout(180)
class UnreadableLogTest {
  /** Each term begins a segment, and Ratis keeps six in memory. */
  private static final int TERMS = 20;

  private final RpcTransport transport = new RpcTransport(ClusterSecrets.generate());
  private final UUID cluster = UUID.randomUUID();
  private final List<RaftReplica> members = new CopyOnWriteArrayList<>();
  private volatile RejoinStatus status = new RejoinStatus.CatchingUp(0, RaftLogPosition.EMPTY, 1);
  @TempDir Path root;

  private interface Handler {
    byte[] answer(RaftMessageGate gate, ByteBuffer request) throws IOException;
  }

  @AfterEach
  void stop() throws IOException {
    for (RaftReplica member : members) {
      member.close();
    }
    transport.close();
  }

  @Test
  void aMemberCatchesUpAlthoughTheLeaderCannotReadAnOldSegment() throws Exception {
    List<NodeAddress> addresses = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      addresses.add(transport.serve(NodeAddress.loopback(0), serviceOf(i)));
    }
    for (int i = 0; i < 3; i++) {
      var group = new CatalogRaftGroup(cluster, addresses, i);
      members.add(new RaftReplica(group, root.resolve("m" + i), transport, () -> status));
      if (i < 2) {
        appendAnEntryInEachTerm(group);
        Files.writeString(root.resolve("m%d/%s/current/log_0-0".formatted(i, cluster)), "damaged");
      }
    }
    status = new RejoinStatus.Voting();

    while (members.getLast().logEnd().index() < TERMS) {
      members.forEach(RaftReplica::checkFiles);
      Thread.sleep(50);
    }
    assertThat(members).allMatch(RaftReplica::isAlive);
  }

  private void appendAnEntryInEachTerm(CatalogRaftGroup group) throws IOException {
    for (int index = 0; index < TERMS; index++) {
      var command =
          new MembershipCatalogCommand.RegisterCoordinator(
              "c", NodeAddress.loopback(4), "m", "token " + index);
      byte[] entry =
          RatisStateMachine.ENTRY.encode(
              new RatisStateMachine.CommandLogEntry(CatalogTime.exactly(1), command, 0));
      var request =
          RejoinLogSender.under(index + 1, group, group.self())
              .setLeaderCommit(index)
              .addEntries(
                  LogEntryProto.newBuilder()
                      .setTerm(index + 1)
                      .setIndex(index)
                      .setStateMachineLogEntry(
                          StateMachineLogEntryProto.newBuilder()
                              .setClientId(ByteString.copyFrom(new byte[16]))
                              .setLogData(ByteString.copyFrom(entry))));
      if (index > 0) {
        request.setPreviousLog(TermIndex.valueOf(index, index - 1).toProto());
      }
      members.getLast().gate().onAppendEntries(ByteBuffer.wrap(request.build().toByteArray()));
    }
  }

  private RpcService serviceOf(int member) {
    return new RpcService(RaftPeerRpcMethods.SERVICE)
        .answers(
            RaftPeerRpcMethods.REQUEST_VOTE, it -> pass(member, it, RaftMessageGate::onRequestVote))
        .answers(
            RaftPeerRpcMethods.APPEND_ENTRIES,
            it -> pass(member, it, RaftMessageGate::onAppendEntries))
        .answers(
            RaftPeerRpcMethods.INSTALL_SNAPSHOT,
            it -> pass(member, it, RaftMessageGate::onInstallSnapshot));
  }

  private byte[] pass(int member, byte[] request, Handler handler) {
    try {
      return handler.answer(members.get(member).gate(), ByteBuffer.wrap(request));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
