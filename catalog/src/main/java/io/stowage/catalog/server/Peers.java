package io.stowage.catalog.server;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.stowage.catalog.codec.Codec;
import io.stowage.catalog.raft.Group;
import io.stowage.catalog.rejoin.Question;
import io.stowage.catalog.rejoin.Report;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.CatalogPeerGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** The members, as one that is rejoining calls them. It asks itself the same way. */
final class Peers {
  private static final Duration ANSWER_DEADLINE = Duration.ofSeconds(2);
  private static final Duration LESSON_DEADLINE = Duration.ofMinutes(10);

  /** A question, with the group and the member that the asker takes it to be for. */
  record Inquiry(Group addressee, Question question) {}

  /** A learner's request to its tutor. */
  record Lesson(int pupil, Standing.Learning standing) {}

  private final Group group;
  private final Transport transport;

  Peers(Group group, Transport transport) {
    this.group = group;
    this.transport = transport;
  }

  /** The reports of those that answer in time. */
  List<Report> ask(List<Integer> members, Question question) throws InterruptedException {
    List<ListenableFuture<BytesValue>> calls =
        members.stream()
            .map(
                member ->
                    stub(member, ANSWER_DEADLINE)
                        .ask(
                            message(
                                new Inquiry(
                                    new Group(group.cluster(), group.members(), member),
                                    question))))
            .toList();
    List<Report> reports = new ArrayList<>();
    for (ListenableFuture<BytesValue> call : calls) {
      try {
        reports.add(Codec.decode(call.get().getValue().toByteArray(), Report.class));
      } catch (ExecutionException _) {
        // Silence, whatever its cause, is counted against the quorum.
      }
    }
    return reports;
  }

  Future<?> requestLesson(Standing.Learning standing) {
    return stub(standing.tutor(), LESSON_DEADLINE)
        .teach(message(new Lesson(group.self(), standing)));
  }

  private CatalogPeerGrpc.CatalogPeerFutureStub stub(int member, Duration deadline) {
    return CatalogPeerGrpc.newFutureStub(transport.channel(group.members().get(member)))
        .withDeadlineAfter(deadline);
  }

  private static BytesValue message(Object value) {
    return BytesValue.of(ByteString.copyFrom(Codec.encode(value)));
  }
}
