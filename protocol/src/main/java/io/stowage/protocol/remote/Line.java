package io.stowage.protocol.remote;

import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.Pending;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.wire.WorkerGrpc;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls under way to one worker. A task may rightly take hours, so no deadline can tell a busy
 * worker from one that is paused or cut off, and gRPC's own keepalive needs ten seconds to begin.
 * So a worker that owes answers and says nothing is pinged, and if that times out, all its calls
 * fail.
 */
final class Line {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PING_SECONDS = 4;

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
      MethodDescriptor<Q, A> method, CallOptions options, Q question, Function<A, R> decoder) {
    Optional<Address> address = directory.addressOf(worker);
    if (address.isEmpty() || missedPings > 0) {
      return CompletableFuture.failedFuture(lost(address.isEmpty() ? "is down" : "is silent"));
    }
    if (pending.isEmpty()) {
      heardAt = System.nanoTime();
    }
    return pending.add(
        send(
            address.get(),
            method,
            options,
            question,
            answer -> {
              heardAt = System.nanoTime();
              return decoder.apply(answer);
            }));
  }

  private <Q, A, R> CompletableFuture<R> send(
      Address address,
      MethodDescriptor<Q, A> method,
      CallOptions options,
      Q question,
      Function<A, R> decoder) {
    Metadata headers = new Metadata();
    headers.put(WorkerService.ADDRESSEE, worker.name().getBytes(StandardCharsets.UTF_8));
    return new UnaryCall<>("worker " + worker, decoder)
        .start(transport.channel(address), method, options, headers, question);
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
          send(
                  address.get(),
                  WorkerGrpc.getRenewMethod(),
                  CallOptions.DEFAULT.withDeadlineAfter(PING_SECONDS, TimeUnit.SECONDS),
                  WorkerProto.Attempts.getDefaultInstance(),
                  answer -> answer)
              .whenComplete((_, failure) -> pinged(now, failure));
    }
  }

  private void pinged(long sentAt, @Nullable Throwable failure) {
    if (failure == null || heardAt - sentAt > 0) {
      heardAt = System.nanoTime();
      missedPings = 0;
    } else {
      boolean timedOut = Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
      missedPings = timedOut ? (missedPings + 1) % PINGS_WHILE_SILENT : 0;
      pending.failAll(lost("does not answer"));
    }
    pinging = false;
  }

  private StowageException lost(String problem) {
    return new StowageException(SqlState.CONNECTION_FAILURE, "worker " + worker + " " + problem);
  }
}
