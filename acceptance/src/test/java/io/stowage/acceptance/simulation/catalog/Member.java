package io.stowage.acceptance.simulation.catalog;

import com.google.protobuf.ByteString;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.acceptance.simulation.twin.TransportTwins;
import io.stowage.catalog.codec.RequestCodec;
import io.stowage.catalog.rejoin.Epochs;
import io.stowage.catalog.rejoin.Question;
import io.stowage.catalog.rejoin.Rejoin;
import io.stowage.catalog.rejoin.Report;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.catalog.request.Request;
import io.stowage.protocol.remote.CatalogCalls;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One incarnation of a catalog member, from its start to its crash. It rejoins as a real member
 * does, and serves clients while it is the leader.
 */
final class Member {
  private static final Duration SHORTEST_TICK = Duration.ofMillis(150);
  private static final Duration LONGEST_TICK = Duration.ofMillis(400);
  private static final Duration ANSWER_DEADLINE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration WAIT_FOR_LEADER = Duration.ofSeconds(3);

  /** A client that waits for an entry to be committed. */
  private record Caller(Entry entry, Runnable reply) {}

  private final World world;
  private final Group group;
  private final int number;
  private final Node node;
  private final long life;
  private final long startedAt;
  private final Rejoin rejoin;
  private final Raft raft;
  private final Deque<Caller> callers = new ArrayDeque<>();
  private long roundStarted;

  Member(World world, Group group, int number, Node node, Folder folder) {
    this.world = world;
    this.group = group;
    this.number = number;
    this.node = node;
    life = world.random().nextLong();
    startedAt = world.nanos();
    roundStarted = startedAt;
    rejoin = new Rejoin(number, group.size(), life, false);
    raft = new Raft(world, group, this, folder);
    TransportTwins.listen(
        node,
        new Service(CatalogCalls.SERVICE).starts(CatalogCalls.CALL, this::call, reply -> reply));
    node.after(Duration.ZERO, this::tick);
  }

  int number() {
    return number;
  }

  Node node() {
    return node;
  }

  Raft raft() {
    return raft;
  }

  Standing standing() {
    return rejoin.standing();
  }

  private CompletableFuture<CatalogReply> call(CatalogCall call) {
    Request<?> request = RequestCodec.decode(call.getRequest().toByteArray());
    CompletableFuture<CatalogReply> out = new CompletableFuture<>();
    group.ambush().pass(request, () -> node.after(Duration.ZERO, () -> serve(request, out)));
    return out;
  }

  /** Reads go through the log too, so that they cannot be stale. */
  private void serve(Request<?> request, CompletableFuture<CatalogReply> out) {
    if (!raft.leads()) {
      out.complete(
          CatalogReply.newBuilder().setDeclined(MemberStatus.getDefaultInstance()).build());
      return;
    }

    long millis = world.instant().toEpochMilli();
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    raft.propose(() -> answer.completeAsync(() -> group.apply(request, millis), Runnable::run));
    callers.add(new Caller(raft.folder.log(), () -> reply(answer, out)));
  }

  void answerUpTo(Entry committed) {
    while (!callers.isEmpty()
        && callers.getFirst().entry().position().index() <= committed.position().index()) {
      Caller caller = callers.removeFirst();
      if (committed.startsWith(caller.entry())) {
        caller.reply().run();
      }
    }
  }

  /**
   * Calls another member. The request reaches whichever incarnation of the peer is running by then,
   * but the reply reaches only this incarnation.
   */
  <T> void call(int peer, Function<Member, Optional<T>> request, Consumer<T> onReply) {
    send(
        () -> group.member(peer),
        other ->
            request
                .apply(other)
                .ifPresent(reply -> other.send(() -> this, _ -> onReply.accept(reply))));
  }

  private void send(Supplier<Member> receiver, Consumer<Member> message) {
    node.network()
        .send(
            node.name(),
            receiver.get().node.name(),
            () -> {
              Member reached = receiver.get();
              reached.node.after(Duration.ZERO, () -> message.accept(reached));
            });
  }

  private static void reply(CompletableFuture<byte[]> answer, CompletableFuture<CatalogReply> out) {
    if (answer.isCompletedExceptionally()) {
      out.completeExceptionally(answer.exceptionNow());
    } else {
      out.complete(
          CatalogReply.newBuilder().setAnswer(ByteString.copyFrom(answer.resultNow())).build());
    }
  }

  private void tick() {
    switch (standing()) {
      case Standing.Inquiring _ -> inquire();
      case Standing.Learning learning -> learn(learning);
      case Standing.Voting _ -> raft.tick();
    }
    node.after(world.between(SHORTEST_TICK, LONGEST_TICK), this::tick);
  }

  private void inquire() {
    if (rejoin.awaited().isEmpty() || hasPassed(roundStarted, ANSWER_DEADLINE)) {
      rejoin.closeRound(!hasPassed(startedAt, PATIENCE));
      roundStarted = world.nanos();
    }
    if (standing() instanceof Standing.Inquiring) {
      Question question = rejoin.question();
      rejoin
          .awaited()
          .forEach(peer -> call(peer, other -> Optional.of(other.answer(question)), rejoin::hear));
    }
  }

  private Report answer(Question question) {
    switch (question.step()) {
      case LOOK -> {}
      case PROMISE -> raft.folder = raft.folder.withCard(question.epoch(), raft.folder.blank());
      case FENCE -> raft.see(Epochs.fence(question.epoch()));
    }
    Folder folder = raft.folder;
    return new Report(
        question,
        number,
        life,
        Report.Memory.of(standing(), folder.blank()),
        Math.max(folder.promised(), Epochs.of(folder.term())),
        folder.log().position());
  }

  private void learn(Standing.Learning learning) {
    rejoin.logReaches(raft.folder.log().position());
    if (standing().votes()) {
      raft.folder = raft.folder.withCard(0, false);
      group.caughtUp(number);
    } else if (raft.isUnledFor(WAIT_FOR_LEADER) && hasPassed(roundStarted, WAIT_FOR_LEADER)) {
      rejoin.startOver("untaught");
      roundStarted = world.nanos();
    } else {
      send(() -> group.member(learning.tutor()), tutor -> tutor.teach(number, learning));
    }
  }

  private void teach(int pupil, Standing.Learning lesson) {
    Entry log = raft.folder.log();
    if (standing().mayTeach(lesson, raft.folder.term(), log.position())) {
      send(() -> group.member(pupil), other -> other.raft.append(lesson.fence(), log));
    }
  }

  private boolean hasPassed(long since, Duration time) {
    return world.nanos() - since > time.toNanos();
  }
}
