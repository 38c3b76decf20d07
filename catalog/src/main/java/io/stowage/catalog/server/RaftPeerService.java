package io.stowage.catalog.server;

import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcService;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves the calls of the other catalog members, by passing them to this member's current
 * incarnation.
 */
final class RaftPeerService {
  private final QuorumClock clock;
  private final Supplier<Optional<CatalogMemberRuntime>> runningMember;

  private interface Handler<A> {
    A handle(CatalogMemberRuntime member, byte[] question) throws IOException;
  }

  RaftPeerService(QuorumClock clock, Supplier<Optional<CatalogMemberRuntime>> runningMember) {
    this.clock = clock;
    this.runningMember = runningMember;
  }

  RpcService service() {
    return new RpcService(RaftPeerRpcMethods.SERVICE)
        .answers(
            RaftPeerRpcMethods.REQUEST_VOTE,
            by((member, it) -> member.replica().gate().onRequestVote(ByteBuffer.wrap(it))))
        .answers(
            RaftPeerRpcMethods.APPEND_ENTRIES,
            by((member, it) -> member.replica().gate().onAppendEntries(ByteBuffer.wrap(it))))
        .answers(
            RaftPeerRpcMethods.INSTALL_SNAPSHOT,
            by((member, it) -> member.replica().gate().onInstallSnapshot(ByteBuffer.wrap(it))))
        .answers(RaftPeerRpcMethods.READ_CLOCK, _ -> clock.localReading())
        .answers(RaftPeerRpcMethods.READ_HEAP, _ -> Runtime.getRuntime().maxMemory())
        .answers(RaftPeerRpcMethods.READ_TERM, by((member, _) -> term(member)))
        .answers(
            RaftPeerRpcMethods.ASK,
            by(
                (member, it) ->
                    RejoinRpcClient.RESPONSE.encode(
                        member.answer(RejoinRpcClient.REQUEST.decode(it)))))
        .answers(
            RaftPeerRpcMethods.EXCLUDE,
            exclusion ->
                runningMember.get().filter(member -> member.witness(exclusion)).isPresent())
        .starts(
            RaftPeerRpcMethods.WATCH,
            waits ->
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, waits ? 1 : 0, TimeUnit.SECONDS)
                    .thenApply(_ -> isRunning()),
            answer -> answer)
        .answers(RaftPeerRpcMethods.TEACH, by(RaftPeerService::sendLog));
  }

  private boolean isRunning() {
    Optional<CatalogMemberRuntime> member = runningMember.get();
    if (member.isPresent() && member.get().replica().gate().isStuck()) {
      throw new StowageException(SqlState.IO_ERROR, "this member's disk does not finish a write");
    }
    return member.isPresent();
  }

  private static long term(CatalogMemberRuntime member) throws IOException {
    if (!member.status().votes()) {
      throw new IOException("this member is rejoining");
    }
    return member.replica().term();
  }

  private static byte[] sendLog(CatalogMemberRuntime member, byte[] request) throws IOException {
    RejoinRpcClient.LogTransferRequest transfer = RejoinRpcClient.LOG_TRANSFER.decode(request);
    member.replica().sendLogTo(transfer.receiver(), transfer.status());
    return new byte[0];
  }

  private <A> Function<byte[], A> by(Handler<A> handler) {
    return question -> {
      try {
        return handler.handle(
            runningMember
                .get()
                .orElseThrow(() -> new IOException("this member is loading its log")),
            question);
      } catch (IOException e) {
        throw new StowageException(SqlState.CONNECTION_FAILURE, String.valueOf(e.getMessage()), e);
      }
    };
  }
}
