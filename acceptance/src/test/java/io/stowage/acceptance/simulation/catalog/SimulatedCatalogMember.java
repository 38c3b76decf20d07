package io.stowage.acceptance.simulation.catalog;

import com.google.protobuf.ByteString;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.acceptance.simulation.shim.TransportShims;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.rejoin.RaftTermEpochs;
import io.stowage.catalog.rejoin.RejoinProtocol;
import io.stowage.catalog.rejoin.RejoinRequest;
import io.stowage.catalog.rejoin.RejoinResponse;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One incarnation of a catalog member, from its start to its crash. It rejoins as a real member
 * does, and serves clients while it is the leader.
 */
final class SimulatedCatalogMember {
  private static final Duration SHORTEST_TICK = Duration.ofMillis(150);
  private static final Duration LONGEST_TICK = Duration.ofMillis(400);
  private static final Duration ANSWER_DEADLINE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration WAIT_FOR_LEADER = Duration.ofSeconds(3);

  /** A client that waits for an entry to be committed. */
  private record WaitingCaller(SimulatedLogEntry entry, Runnable reply) {}

  private final SimulationEventLoop simulation;
  private final SimulatedCatalogGroup group;
  private final int number;
  private final SimulatedProcess process;
  private final long incarnation;
  private final long startedAt;
  private final RejoinProtocol rejoin;
  private final SimulatedRaftNode raft;
  private final Deque<WaitingCaller> callers = new ArrayDeque<>();
  private long roundStarted;

  SimulatedCatalogMember(
      SimulationEventLoop simulation,
      SimulatedCatalogGroup group,
      int number,
      SimulatedProcess process,
      RaftPersistentState stored) {
    this.simulation = simulation;
    this.group = group;
    this.number = number;
    this.process = process;
    incarnation = simulation.random().nextLong();
    startedAt = simulation.nanos();
    roundStarted = startedAt;
    rejoin = new RejoinProtocol(number, group.size(), incarnation, false);
    raft = new SimulatedRaftNode(simulation, group, this, stored);
    TransportShims.listen(
        process,
        new RpcService(CatalogRpcMethods.SERVICE)
            .starts(CatalogRpcMethods.CALL, this::call, reply -> reply));
    process.after(Duration.ZERO, this::tick);
  }

  int number() {
    return number;
  }

  SimulatedProcess process() {
    return process;
  }

  SimulatedRaftNode raft() {
    return raft;
  }

  RejoinStatus standing() {
    return rejoin.status();
  }

  private CompletableFuture<CatalogReply> call(CatalogCall call) {
    CatalogRequest<?> request = CatalogRequestCodec.decode(call.getRequest().toByteArray());
    CompletableFuture<CatalogReply> out = new CompletableFuture<>();
    Runnable delivery = () -> process.after(Duration.ZERO, () -> serve(request, out));
    group
        .delayedCommits()
        .deliverOrDelay(request, () -> group.delayedBegins().deliverOrDelay(request, delivery));
    return out;
  }

  /** Reads go through the log too, so that they cannot be stale. */
  private void serve(CatalogRequest<?> request, CompletableFuture<CatalogReply> out) {
    if (!raft.leads()) {
      out.complete(
          CatalogReply.newBuilder().setDeclined(MemberStatus.getDefaultInstance()).build());
      return;
    }

    long millis = simulation.instant().toEpochMilli();
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    raft.propose(() -> answer.completeAsync(() -> group.apply(request, millis), Runnable::run));
    callers.add(new WaitingCaller(raft.stored.log(), () -> reply(answer, out)));
  }

  void answerUpTo(SimulatedLogEntry committed) {
    while (!callers.isEmpty()
        && callers.getFirst().entry().position().index() <= committed.position().index()) {
      WaitingCaller caller = callers.removeFirst();
      if (committed.startsWith(caller.entry())) {
        caller.reply().run();
      }
    }
  }

  /**
   * Calls another member. The request reaches whichever incarnation of the peer is running by then,
   * but the reply reaches only this incarnation.
   */
  <T> void call(
      int peer, Function<SimulatedCatalogMember, Optional<T>> request, Consumer<T> onReply) {
    send(
        () -> group.member(peer),
        other ->
            request
                .apply(other)
                .ifPresent(reply -> other.send(() -> this, _ -> onReply.accept(reply))));
  }

  private void send(
      Supplier<SimulatedCatalogMember> receiver, Consumer<SimulatedCatalogMember> message) {
    process
        .network()
        .send(
            process.name(),
            receiver.get().process.name(),
            () -> {
              SimulatedCatalogMember reached = receiver.get();
              reached.process.after(Duration.ZERO, () -> message.accept(reached));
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
      case RejoinStatus.Inquiring _ -> inquire();
      case RejoinStatus.CatchingUp catchingUp -> learn(catchingUp);
      case RejoinStatus.Voting _ -> raft.tick();
    }
    process.after(simulation.between(SHORTEST_TICK, LONGEST_TICK), this::tick);
  }

  private void inquire() {
    if (rejoin.awaited().isEmpty() || hasPassed(roundStarted, ANSWER_DEADLINE)) {
      rejoin.closeRound(!hasPassed(startedAt, PATIENCE));
      roundStarted = simulation.nanos();
    }
    if (standing() instanceof RejoinStatus.Inquiring) {
      RejoinRequest rejoinRequest = rejoin.request();
      rejoin
          .awaited()
          .forEach(
              peer ->
                  call(peer, other -> Optional.of(other.answer(rejoinRequest)), rejoin::receive));
    }
  }

  private RejoinResponse answer(RejoinRequest rejoinRequest) {
    switch (rejoinRequest.step()) {
      case INSPECT -> {}
      case PROMISE ->
          raft.stored = raft.stored.withPromisedEpoch(rejoinRequest.epoch(), raft.stored.blank());
      case FENCE -> raft.see(RaftTermEpochs.fence(rejoinRequest.epoch()));
    }
    RaftPersistentState stored = raft.stored;
    return new RejoinResponse(
        rejoinRequest,
        number,
        incarnation,
        RejoinResponse.DiskState.of(standing(), stored.blank()),
        Math.max(stored.promised(), RaftTermEpochs.of(stored.term())),
        stored.log().position(),
        List.of());
  }

  private void learn(RejoinStatus.CatchingUp catchingUp) {
    rejoin.logReaches(raft.stored.log().position());
    if (standing().votes()) {
      raft.stored = raft.stored.withPromisedEpoch(0, false);
      group.caughtUp(number);
    } else if (raft.hasHadNoLeaderFor(WAIT_FOR_LEADER)
        && hasPassed(roundStarted, WAIT_FOR_LEADER)) {
      rejoin.startOver("untaught");
      roundStarted = simulation.nanos();
    } else {
      send(() -> group.member(catchingUp.source()), tutor -> tutor.teach(number, catchingUp));
    }
  }

  private void teach(int pupil, RejoinStatus.CatchingUp lesson) {
    SimulatedLogEntry log = raft.stored.log();
    if (standing().maySendLog(lesson, raft.stored.term(), log.position())) {
      send(() -> group.member(pupil), other -> other.raft.append(lesson.fence(), log));
    }
  }

  private boolean hasPassed(long since, Duration time) {
    return simulation.nanos() - since > time.toNanos();
  }
}
