package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/**
 * Calls one service on another node. A call fails with a {@link StowageException}. The state
 * CONNECTION_FAILURE means that no response came, so the peer may or may not have acted. A deadline
 * limits the time without progress, so a long message may take longer.
 *
 * @param service also guards against addresses that get reused: only a service of this name answers
 */
public record RpcStub(
    RpcTransport transport, NodeAddress address, String service, TrafficClass traffic) {
  /** For control messages. */
  public RpcStub(RpcTransport transport, NodeAddress address, String service) {
    this(transport, address, service, TrafficClass.CONTROL);
  }

  /** The same service, called over another connection. */
  public RpcStub over(TrafficClass other) {
    return new RpcStub(transport, address, service, other);
  }

  /** Waits for the answer. An interrupt cancels the call, and stays set. */
  public <Q, A> A call(RpcMethod<Q, A> method, Q request, Duration deadline) {
    CompletableFuture<byte[]> answer = send(method, request, Optional.of(deadline));
    try {
      return method.response().decoder().apply(answer.get());
    } catch (ExecutionException e) {
      throw explain(e);
    } catch (InterruptedException e) {
      answer.cancel(false);
      Thread.currentThread().interrupt();
      throw explain(
          new StowageException(SqlState.CONNECTION_FAILURE, "the wait was interrupted", e));
    }
  }

  /**
   * Starts a call. Actions that depend on the result run on a virtual thread. Completing or
   * cancelling the result early cancels the call.
   */
  public <Q, A, R> CompletableFuture<R> start(
      RpcMethod<Q, A> method, Q request, Optional<Duration> deadline, Function<A, R> fromAnswer) {
    CompletableFuture<byte[]> answer = send(method, request, deadline);
    CompletableFuture<R> result = new CompletableFuture<>();
    var _ =
        answer.whenCompleteAsync(
            (bytes, failure) -> {
              if (failure != null) {
                result.completeExceptionally(explain(failure));
                return;
              }
              try {
                result.complete(fromAnswer.apply(method.response().decoder().apply(bytes)));
              } catch (RuntimeException e) {
                result.completeExceptionally(FailureUnwrapper.unwrap(e));
              }
            },
            Thread::startVirtualThread);
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    return result;
  }

  private <Q> CompletableFuture<byte[]> send(
      RpcMethod<Q, ?> method, Q request, Optional<Duration> deadline) {
    try {
      byte[] bytes = method.request().encode(request);
      return transport.send(address, traffic, method.subjectAt(service), bytes, deadline);
    } catch (StowageException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private StowageException explain(Throwable failure) {
    StowageException known = FailureUnwrapper.unwrap(failure);
    String message = String.valueOf(known.getMessage());
    if (known.state() != SqlState.CONNECTION_FAILURE) {
      return new StowageException(known.state(), message, known);
    }
    String silence = "no answer from %s at %s (%s)".formatted(service, address, message);
    return known instanceof RpcDeadlineException
        ? new RpcDeadlineException(silence)
        : new StowageException(known.state(), silence, known);
  }
}
