package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Dispatches RPC requests to the services on one port. */
public final class RpcDispatcher {
  private final Map<String, RpcService.Handler> methods = new HashMap<>();

  public RpcDispatcher(RpcService... services) {
    for (RpcService service : services) {
      methods.putAll(service.methods());
    }
  }

  /** The result fails only with a {@link StowageException}. Cancelling it cancels the work. */
  public CompletableFuture<byte[]> answer(String subject, byte[] request, Executor threads) {
    var immediate = new RpcDelivery();
    immediate.end();
    return answer(subject, request, immediate, threads);
  }

  /** Likewise, for a caller that ends the delivery when it has sent the result. */
  CompletableFuture<byte[]> answer(
      String subject, byte[] request, RpcDelivery delivery, Executor threads) {
    var method = methods.get(subject);
    if (method == null) {
      return CompletableFuture.failedFuture(
          new StowageException(SqlState.CONNECTION_FAILURE, "another node has its address"));
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    var _ =
        CompletableFuture.runAsync(() -> method.start(request, answer, delivery), threads)
            .exceptionally(failure -> fail(answer, failure));
    return answer;
  }

  static @Nullable Void fail(CompletableFuture<byte[]> answer, Throwable failure) {
    answer.completeExceptionally(FailureUnwrapper.unwrap(failure));
    return null;
  }
}
