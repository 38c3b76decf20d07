package io.stowage.catalog.server;

import io.stowage.catalog.codec.MembersProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.catalog.rejoin.RejoinRequest;
import io.stowage.catalog.rejoin.RejoinResponse;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Makes the RPC calls of a rejoining member. It calls itself in the same way as the others. */
final class RejoinRpcClient {
  private static final Duration ANSWER_DEADLINE = Duration.ofSeconds(2);
  private static final Duration LOG_TRANSFER_DEADLINE = Duration.ofMinutes(10);

  /** A request, with the group and the member that the sender believes it is calling. */
  record AddressedRejoinRequest(CatalogRaftGroup addressee, RejoinRequest request, int sender) {}

  /** Asks a member to send its log to one that is catching up. */
  record LogTransferRequest(int receiver, RejoinStatus.CatchingUp status) {}

  static final ProtoCodec<AddressedRejoinRequest, MembersProto.AddressedRejoinRequest> REQUEST =
      new ProtoCodec<>(
          AddressedRejoinRequest.class, MembersProto.AddressedRejoinRequest.getDefaultInstance());
  static final ProtoCodec<RejoinResponse, MembersProto.RejoinResponse> RESPONSE =
      new ProtoCodec<>(RejoinResponse.class, MembersProto.RejoinResponse.getDefaultInstance());
  static final ProtoCodec<LogTransferRequest, MembersProto.LogTransferRequest> LOG_TRANSFER =
      new ProtoCodec<>(
          LogTransferRequest.class, MembersProto.LogTransferRequest.getDefaultInstance());

  private final CatalogRaftGroup group;
  private final RpcTransport transport;

  RejoinRpcClient(CatalogRaftGroup group, RpcTransport transport) {
    this.group = group;
    this.transport = transport;
  }

  /** Sends the request to these members, and returns the responses that arrive in time. */
  List<RejoinResponse> ask(List<Integer> members, RejoinRequest request)
      throws InterruptedException {
    List<Future<byte[]>> calls =
        members.stream()
            .map(
                member ->
                    call(
                        member,
                        RaftPeerRpcMethods.ASK,
                        REQUEST.encode(
                            new AddressedRejoinRequest(
                                new CatalogRaftGroup(group.cluster(), group.members(), member),
                                request,
                                group.self())),
                        ANSWER_DEADLINE))
            .toList();
    List<RejoinResponse> reports = new ArrayList<>();
    for (Future<byte[]> call : calls) {
      try {
        reports.add(RESPONSE.decode(call.get()));
      } catch (ExecutionException _) {
        // Silence, whatever its cause, is counted against the quorum.
      }
    }
    return reports;
  }

  Future<?> requestLogTransfer(RejoinStatus.CatchingUp status) {
    return call(
        status.source(),
        RaftPeerRpcMethods.TEACH,
        LOG_TRANSFER.encode(new LogTransferRequest(group.self(), status)),
        LOG_TRANSFER_DEADLINE);
  }

  private Future<byte[]> call(
      int member, RpcMethod<byte[], byte[]> method, byte[] question, Duration deadline) {
    return new RpcStub(transport, group.members().get(member), RaftPeerRpcMethods.SERVICE)
        .start(method, question, Optional.of(deadline), answer -> answer);
  }
}
