package io.stowage.protocol.remote;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcDeadlineException;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.StalledConnectionException;
import io.stowage.protocol.rpc.TrafficClass;
import io.stowage.protocol.wire.WorkerProto;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The calls under way to one worker, and the judgement of whether it can be reached from here.
 *
 * <p>A task may take hours and a congested link may deliver nothing for seconds, so no deadline can
 * tell a slow worker from one that is lost. A worker that owes answers and has been silent for a
 * second is pinged. If it stays silent, there are two questions.
 *
 * <ul>
 *   <li>Is the link cut? New TCP connections tell, since packet loss stalls each one independently,
 *       and the kernel accepts them however busy the process is.
 *   <li>Is the process paused or dead? That is for the membership service to say. While it calls
 *       the worker silent and the ping is unanswered, all calls fail at once, so that none keeps a
 *       window, a buffer or a thread from transfers to others.
 * </ul>
 *
 * <p>A call whose own connection stalls is sent again, if that is safe. Silence is counted in
 * checks and not by the clock, so a pause of this process blames nobody.
 */
final class WorkerConnection {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private static final int CHECKS_BEFORE_PING = 2;
  private static final int CHECKS_BETWEEN_PROBES = 2;

  /**
   * After a probe has succeeded, or for as long as the silence has lasted. Hundreds of callers may
   * be waiting for one overloaded worker.
   */
  private static final int CHECKS_WITHOUT_PROBES = 4;

  /**
   * After so many in which neither an answer came nor a connection was accepted, the link is cut.
   */
  private static final int CHECKS_BEFORE_CUT = 12;

  /** After so many without an answer, the worker is of no use even if it accepts connections. */
  private static final int CHECKS_BEFORE_STUCK = 48;

  /** Calls to an unreachable worker fail at once, until it answers or is no longer probed. */
  private static final int CHECKS_BEFORE_FORGETTING = 72;

  private static final int CHECKS_BETWEEN_PINGS = 16;

  /** An overloaded worker answers late, and a late answer still shows that it can be reached. */
  private static final Duration PING_DEADLINE = CHECK_INTERVAL.multipliedBy(CHECKS_BEFORE_STUCK);

  private static final int MOST_RESENDS = 8;

  /**
   * A connection that falls silent takes 20 seconds to give up. If a second one does too, the link
   * counts as cut for that call, whatever pings say: it may be dropping only large packets.
   */
  private static final int MOST_SILENT_CONNECTIONS = 2;

  private final WorkerId worker;
  private final RpcTransport transport;
  private final WorkerDirectory directory;
  private final PendingFutures pending = new PendingFutures();
  private final AtomicInteger silentChecks = new AtomicInteger();
  private final AtomicInteger unconnectedChecks = new AtomicInteger();
  private volatile TrafficClass latestTraffic = TrafficClass.CONTROL;

  /**
   * How a call is sent.
   *
   * @param idempotent whether it may be sent again when it is unknown if the worker received it
   */
  record Options(TrafficClass traffic, Optional<Duration> deadline, boolean idempotent) {}

  WorkerConnection(WorkerId worker, RpcTransport transport, WorkerDirectory directory) {
    this.worker = worker;
    this.transport = transport;
    this.directory = directory;
  }

  /** Cancelling the result cancels the call. */
  <Q, A, R> CompletableFuture<R> call(
      Options options, RpcMethod<Q, A> method, Q request, Function<A, R> decoder) {
    Optional<NodeAddress> address = directory.addressOf(worker);
    if (address.isEmpty() || isUnreachable()) {
      return CompletableFuture.failedFuture(
          address.isEmpty() ? lost("is down") : unreachable("is silent"));
    }
    latestTraffic = options.traffic();
    RpcStub stub = peerAt(address.get(), options.traffic());
    CompletableFuture<R> result = pending.add(new CompletableFuture<>());
    send(
        () -> stub.start(method, request, options.deadline(), decoder),
        MOST_RESENDS,
        options.idempotent() ? MOST_SILENT_CONNECTIONS : 1,
        result);
    return result;
  }

  private <R> void send(
      Supplier<CompletableFuture<R>> call,
      int resendsLeft,
      int silencesLeft,
      CompletableFuture<R> result) {
    CompletableFuture<R> answer = call.get();
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    var _ =
        answer.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                endSilence();
                result.complete(value);
              } else if (resendsLeft > 0
                  && !result.isDone()
                  && failure.getCause() instanceof StalledConnectionException stall
                  && (silencesLeft > 1 || !stall.wasEstablished())) {
                send(
                    call, resendsLeft - 1, silencesLeft - (stall.wasEstablished() ? 1 : 0), result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  /** To be called once in each {@link #CHECK_INTERVAL}, by one thread. */
  void check() {
    if (pending.isEmpty() && !isUnreachable()) {
      endSilence();
      return;
    }
    Optional<NodeAddress> address = directory.addressOf(worker);
    if (address.isEmpty()) {
      giveUp("has been declared dead");
      return;
    }
    int checks = silentChecks.incrementAndGet();
    int unconnected = unconnectedChecks.incrementAndGet();
    if (checks > CHECKS_BEFORE_PING && directory.isDeclaredDead(worker)) {
      giveUp("has been declared dead");
    } else if (checks == CHECKS_BEFORE_FORGETTING) {
      giveUp("does not answer");
    } else if (checks % CHECKS_BETWEEN_PINGS == CHECKS_BEFORE_PING) {
      // The first ping uses the connection that is there, since a new one costs a TLS handshake.
      ping(
          peerAt(
              address.get(), checks == CHECKS_BEFORE_PING ? latestTraffic : TrafficClass.CONTROL));
    } else if (checks % CHECKS_BETWEEN_PROBES == 0 && unconnected > 0) {
      probe(address.get());
    }
    if (isUnreachable()) {
      fail(() -> unreachable("does not answer"));
    }
  }

  private boolean isUnreachable() {
    return isCutOrStuck()
        || (silentChecks.get() > CHECKS_BEFORE_PING && directory.isSilent(worker));
  }

  private StowageException unreachable(String problem) {
    return isCutOrStuck() ? lost(problem) : new SilentWorkerException(worker);
  }

  private boolean isCutOrStuck() {
    return unconnectedChecks.get() >= CHECKS_BEFORE_CUT
        || silentChecks.get() >= CHECKS_BEFORE_STUCK;
  }

  private void endSilence() {
    silentChecks.set(0);
    unconnectedChecks.set(0);
  }

  private void probe(NodeAddress address) {
    var _ =
        transport
            .probe(address)
            .thenAccept(
                accepted -> {
                  if (accepted && silentChecks.get() > 0) {
                    unconnectedChecks.set(-Math.max(CHECKS_WITHOUT_PROBES, silentChecks.get()));
                  }
                });
  }

  private void ping(RpcStub stub) {
    var _ =
        stub.start(
                WorkerRpcMethods.RENEW,
                WorkerProto.Attempts.getDefaultInstance(),
                Optional.of(PING_DEADLINE),
                answer -> answer)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    endSilence();
                  } else if (!isTimeout(failure) && silentChecks.get() >= CHECKS_BEFORE_PING) {
                    giveUp("refuses calls");
                  }
                });
  }

  private static boolean isTimeout(Throwable failure) {
    return failure instanceof RpcDeadlineException
        || failure.getCause() instanceof StalledConnectionException;
  }

  /** Fails the calls under way, and lets later ones try afresh. */
  private void giveUp(String problem) {
    endSilence();
    fail(() -> lost(problem));
  }

  private void fail(Supplier<StowageException> reason) {
    if (!pending.isEmpty()) {
      StowageException failure = reason.get();
      System.getLogger(WorkerConnection.class.getName())
          .log(System.Logger.Level.WARNING, "calls are given up: " + failure.getMessage());
      pending.failAll(failure);
    }
  }

  private RpcStub peerAt(NodeAddress address, TrafficClass traffic) {
    return new RpcStub(transport, address, WorkerRpcMethods.serviceOf(worker), traffic);
  }

  private StowageException lost(String problem) {
    return new StowageException(SqlState.CONNECTION_FAILURE, "worker " + worker + " " + problem);
  }
}
