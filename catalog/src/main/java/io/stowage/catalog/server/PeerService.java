package io.stowage.catalog.server;

import io.stowage.catalog.raft.PeerCalls;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Service;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Serves the calls of the other catalog members, by passing them to this member's current
 * incarnation.
 */
final class PeerService {
  private final QuorumClock clock;
  private final Supplier<Optional<Member>> living;

  private interface Handler<A> {
    A handle(Member member, byte[] question) throws IOException;
  }

  PeerService(QuorumClock clock, Supplier<Optional<Member>> living) {
    this.clock = clock;
    this.living = living;
  }

  Service service() {
    return new Service(PeerCalls.SERVICE)
        .answers(
            PeerCalls.REQUEST_VOTE,
            by((member, it) -> member.replica().onRequestVote(ByteBuffer.wrap(it))))
        .answers(
            PeerCalls.APPEND_ENTRIES,
            by((member, it) -> member.replica().onAppendEntries(ByteBuffer.wrap(it))))
        .answers(
            PeerCalls.INSTALL_SNAPSHOT,
            by((member, it) -> member.replica().onInstallSnapshot(ByteBuffer.wrap(it))))
        .answers(PeerCalls.READ_CLOCK, _ -> clock.localReading())
        .answers(PeerCalls.READ_TERM, by((member, _) -> term(member)))
        .answers(
            PeerCalls.ASK,
            by((member, it) -> Peers.REPORT.encode(member.answer(Peers.INQUIRY.decode(it)))))
        .answers(PeerCalls.TEACH, by(PeerService::teach));
  }

  private static long term(Member member) throws IOException {
    if (!member.standing().votes()) {
      throw new IOException("this member is rejoining");
    }
    return member.replica().term();
  }

  private static byte[] teach(Member member, byte[] request) throws IOException {
    Peers.Lesson lesson = Peers.LESSON.decode(request);
    member.replica().teach(lesson.pupil(), lesson.standing());
    return new byte[0];
  }

  private <A> Function<byte[], A> by(Handler<A> handler) {
    return question -> {
      try {
        return handler.handle(
            living.get().orElseThrow(() -> new IOException("this member is loading its log")),
            question);
      } catch (IOException e) {
        throw new StowageException(SqlState.CONNECTION_FAILURE, String.valueOf(e.getMessage()), e);
      }
    };
  }
}
