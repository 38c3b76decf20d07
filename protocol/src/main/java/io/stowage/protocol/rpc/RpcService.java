package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The RPC methods that a node serves under one name. Each call starts on its own virtual thread,
 * and so may block. A {@link StowageException} reaches the caller with its state and message.
 */
public final class RpcService {
  private final String name;
  private final BooleanSupplier ready;
  private final Map<String, BiConsumer<byte[], CompletableFuture<byte[]>>> methods =
      new HashMap<>();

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

  /** Adds a method whose work is cancelled if the caller cancels or disconnects. */
  public <Q, R, A> RpcService starts(
      RpcMethod<Q, A> method, Function<Q, CompletableFuture<R>> work, Function<R, A> toAnswer) {
    methods.put(
        method.subjectAt(name),
        (request, answer) -> {
          if (!ready.getAsBoolean()) {
            throw new StowageException(SqlState.CONNECTION_FAILURE, "it is still joining");
          }
          CompletableFuture<R> result = work.apply(method.request().decoder().apply(request));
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

  /**
   * The handlers by subject. Each takes an encoded request, and completes the future with the
   * encoded response.
   */
  Map<String, BiConsumer<byte[], CompletableFuture<byte[]>>> methods() {
    return methods;
  }
}
