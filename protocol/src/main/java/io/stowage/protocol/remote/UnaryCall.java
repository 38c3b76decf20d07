package io.stowage.protocol.remote;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.rpc.RpcErrors;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One question and its answer, as a future. Ending the future early cancels the call. */
final class UnaryCall<A, R> extends ClientCall.Listener<A> {
  private final Object peer;
  private final Function<A, R> decoder;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private @Nullable A answer;
  private volatile boolean closed;

  UnaryCall(Object peer, Function<A, R> decoder) {
    this.peer = peer;
    this.decoder = decoder;
  }

  <Q> CompletableFuture<R> start(
      Channel channel,
      MethodDescriptor<Q, A> method,
      CallOptions options,
      Metadata headers,
      Q question) {
    // A call made while serving another would otherwise be cancelled when that one ends.
    Context previous = Context.ROOT.attach();
    try {
      ClientCall<Q, A> call = channel.newCall(method, options);
      call.start(this, headers);
      call.request(1);
      call.sendMessage(question);
      call.halfClose();
      var _ =
          result.whenComplete(
              (_, _) -> {
                if (!closed) {
                  call.cancel("no longer wanted", null);
                }
              });
    } catch (RuntimeException e) {
      result.completeExceptionally(RpcErrors.translate(e, peer));
    } finally {
      Context.ROOT.detach(previous);
    }
    return result;
  }

  @Override
  public void onMessage(A message) {
    answer = message;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    closed = true;
    if (!status.isOk() || answer == null) {
      result.completeExceptionally(RpcErrors.translate(status.asException(trailers), peer));
      return;
    }
    try {
      result.complete(decoder.apply(answer));
    } catch (RuntimeException e) {
      result.completeExceptionally(Failures.explain(e));
    }
  }
}
