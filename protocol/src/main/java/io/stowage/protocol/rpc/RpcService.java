package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The RPC methods that a node serves under one name. Each call starts on its own virtual thread,
 * and so may block. A {@link StowageException} reaches the caller with its state and message.
 */
public final class RpcService {
  /** Takes an encoded request, and completes the future with the encoded response. */
  interface Handler {
    void start(byte[] request, CompletableFuture<byte[]> answer, RpcDelivery delivery);
  }

  private final String name;
  private final BooleanSupplier ready;
  private final Map<String, Handler> methods = new HashMap<>();

  public RpcService(String name) {
    this(name, () -> true);
  }

  /** A service that turns calls away unless it is {@code ready}. */
  public RpcService(String name, BooleanSupplier ready) {
    this.name = name;
    this.ready = ready;
  }

  /** Adds a method whose work runs to completion, even if the caller cancels or disconnects. */
  public <Q, A> RpcService answers(RpcMethod<Q, A> method, Function<Q, A> work) {
    return starts(method, work.andThen(CompletableFuture::completedFuture), answer -> answer);
  }

  /** Likewise, for a method that counts the memory of its answers until they have been sent. */
  public <Q, A> RpcService answersAndTracks(
      RpcMethod<Q, A> method, BiFunction<Q, RpcDelivery, A> work) {
    return add(method, work.andThen(CompletableFuture::completedFuture), answer -> answer);
  }

  /** Adds a method whose work is cancelled if the caller cancels or disconnects. */
  public <Q, R, A> RpcService starts(
      RpcMethod<Q, A> method, Function<Q, CompletableFuture<R>> work, Function<R, A> toAnswer) {
    return add(method, (request, _) -> work.apply(request), toAnswer);
  }

  private <Q, R, A> RpcService add(
      RpcMethod<Q, A> method,
      BiFunction<Q, RpcDelivery, CompletableFuture<R>> work,
      Function<R, A> toAnswer) {
    methods.put(
        method.subjectAt(name),
        (request, answer, delivery) -> {
          if (!ready.getAsBoolean()) {
            throw new StowageException(SqlState.CONNECTION_FAILURE, "it is still joining");
          }
          CompletableFuture<R> result =
              work.apply(method.request().decoder().apply(request), delivery);
          var _ =
              result
                  .thenAccept(
                      value -> answer.complete(method.response().encode(toAnswer.apply(value))))
                  .exceptionally(failure -> RpcDispatcher.fail(answer, failure));
          var _ =
              answer.whenComplete(
                  (_, _) -> {
                    if (answer.isCancelled()) {
                      Thread.startVirtualThread(() -> result.cancel(false));
                    }
                  });
        });
    return this;
  }

  /** The handlers by subject. */
  Map<String, Handler> methods() {
    return methods;
  }
}
