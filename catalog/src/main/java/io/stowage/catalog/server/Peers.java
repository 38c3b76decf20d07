package io.stowage.catalog.server;

import io.stowage.catalog.codec.MembersProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.catalog.raft.Group;
import io.stowage.catalog.raft.PeerCalls;
import io.stowage.catalog.rejoin.Question;
import io.stowage.catalog.rejoin.Report;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.rpc.Peer;
import io.stowage.protocol.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Makes the RPC calls of a rejoining member. It calls itself in the same way as the others. */
final class Peers {
  private static final Duration ANSWER_DEADLINE = Duration.ofSeconds(2);
  private static final Duration LESSON_DEADLINE = Duration.ofMinutes(10);

  /** A request, with the group and the member that the sender believes it is calling. */
  record Inquiry(Group addressee, Question question) {}

  /** Asks a member to send its log to one that is catching up. */
  record Lesson(int pupil, Standing.Learning standing) {}

  static final ProtoCodec<Inquiry, MembersProto.Inquiry> INQUIRY =
      new ProtoCodec<>(Inquiry.class, MembersProto.Inquiry.getDefaultInstance());
  static final ProtoCodec<Report, MembersProto.Report> REPORT =
      new ProtoCodec<>(Report.class, MembersProto.Report.getDefaultInstance());
  static final ProtoCodec<Lesson, MembersProto.Lesson> LESSON =
      new ProtoCodec<>(Lesson.class, MembersProto.Lesson.getDefaultInstance());

  private final Group group;
  private final Transport transport;

  Peers(Group group, Transport transport) {
    this.group = group;
    this.transport = transport;
  }

  /** Sends the request to these members, and returns the responses that arrive in time. */
  List<Report> ask(List<Integer> members, Question question) throws InterruptedException {
    List<Future<byte[]>> calls =
        members.stream()
            .map(
                member ->
                    call(
                        member,
                        PeerCalls.ASK,
                        INQUIRY.encode(
                            new Inquiry(
                                new Group(group.cluster(), group.members(), member), question)),
                        ANSWER_DEADLINE))
            .toList();
    List<Report> reports = new ArrayList<>();
    for (Future<byte[]> call : calls) {
      try {
        reports.add(REPORT.decode(call.get()));
      } catch (ExecutionException _) {
        // Silence, whatever its cause, is counted against the quorum.
      }
    }
    return reports;
  }

  Future<?> requestLesson(Standing.Learning standing) {
    return call(
        standing.tutor(),
        PeerCalls.TEACH,
        LESSON.encode(new Lesson(group.self(), standing)),
        LESSON_DEADLINE);
  }

  private Future<byte[]> call(
      int member, Method<byte[], byte[]> method, byte[] question, Duration deadline) {
    return new Peer(transport, group.members().get(member), PeerCalls.SERVICE)
        .start(method, question, Optional.of(deadline), answer -> answer);
  }
}
