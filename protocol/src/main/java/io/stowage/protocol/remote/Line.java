package io.stowage.protocol.remote;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.Pending;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.DeadlineException;
import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.rpc.Peer;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.WorkerProto;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls under way to one worker. A task may rightly take hours, so no deadline can tell a busy
 * worker from one that is paused or cut off, and the transport gives a silent peer twenty seconds.
 * So a worker that owes answers and says nothing is pinged, and if that times out, all its calls
 * fail.
 */
final class Line {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration PING_DEADLINE = Duration.ofSeconds(4);

  /** Calls to a silent worker fail at once, until it answers a ping or so many have timed out. */
  private static final int PINGS_WHILE_SILENT = 8;

  private final WorkerId worker;
  private final Transport transport;
  private final Directory directory;
  private final Pending pending = new Pending();
  private volatile long heardAt;
  private volatile boolean pinging;
  private volatile int missedPings;

  Line(WorkerId worker, Transport transport, Directory directory) {
    this.worker = worker;
    this.transport = transport;
    this.directory = directory;
  }

  /** Cancelling the result cancels the call. */
  <Q, A, R> CompletableFuture<R> call(
      Method<Q, A> method, Q question, Optional<Duration> deadline, Function<A, R> decoder) {
    Optional<Address> address = directory.addressOf(worker);
    if (address.isEmpty() || missedPings > 0) {
      return CompletableFuture.failedFuture(lost(address.isEmpty() ? "is down" : "is silent"));
    }
    if (pending.isEmpty()) {
      heardAt = System.nanoTime();
    }
    return pending.add(
        peerAt(address.get())
            .start(
                method,
                question,
                deadline,
                answer -> {
                  heardAt = System.nanoTime();
                  return decoder.apply(answer);
                }));
  }

  private Peer peerAt(Address address) {
    return new Peer(transport, address, WorkerCalls.serviceOf(worker));
  }

  /** To be called every so often, by one thread. */
  void check() {
    if (pinging || (pending.isEmpty() && missedPings == 0)) {
      return;
    }
    Optional<Address> address = directory.addressOf(worker);
    long now = System.nanoTime();
    if (address.isEmpty()) {
      missedPings = 0;
      pending.failAll(lost("has been declared dead"));
    } else if (missedPings > 0 || now - heardAt > QUIET_NANOS) {
      pinging = true;
      var _ =
          peerAt(address.get())
              .start(
                  WorkerCalls.RENEW,
                  WorkerProto.Attempts.getDefaultInstance(),
                  Optional.of(PING_DEADLINE),
                  answer -> answer)
              .whenComplete((_, failure) -> pinged(now, failure));
    }
  }

  private void pinged(long sentAt, @Nullable Throwable failure) {
    if (failure == null || heardAt - sentAt > 0) {
      heardAt = System.nanoTime();
      missedPings = 0;
    } else {
      boolean timedOut = failure instanceof DeadlineException;
      missedPings = timedOut ? (missedPings + 1) % PINGS_WHILE_SILENT : 0;
      pending.failAll(lost("does not answer"));
    }
    pinging = false;
  }

  private StowageException lost(String problem) {
    return new StowageException(SqlState.CONNECTION_FAILURE, "worker " + worker + " " + problem);
  }
}
