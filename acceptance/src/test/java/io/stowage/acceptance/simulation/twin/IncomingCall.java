package io.stowage.acceptance.simulation.twin;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.stowage.acceptance.simulation.machine.Node;
import java.io.ByteArrayInputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One delivery of a question, at the node that serves it. */
final class IncomingCall<Q, A> extends ServerCall<Q, A> {
  private final Node node;
  private final ServerMethodDefinition<Q, A> method;
  private final OutgoingCall<?, ?> origin;
  private final Runnable stopWatching;

  /** gRPC tells a listener one thing at a time, so a cancellation waits for the handler. */
  private final CompletableFuture<Listener<Q>> handled = new CompletableFuture<>();

  private Optional<byte[]> answer = Optional.empty();
  private boolean closed;
  private boolean cancelled;

  IncomingCall(Node node, ServerMethodDefinition<Q, A> method, OutgoingCall<?, ?> origin) {
    this.node = node;
    this.method = method;
    this.origin = origin;
    this.stopWatching = node.watch(origin::breakOff);
  }

  void serve(Metadata headers, byte[] question) {
    node.start(
        () -> {
          Listener<Q> listener = method.getServerCallHandler().startCall(this, headers);
          listener.onMessage(
              getMethodDescriptor().parseRequest(new ByteArrayInputStream(question)));
          listener.onHalfClose();
          handled.complete(listener);
        });
  }

  void cancel() {
    if (!closed && !cancelled) {
      cancelled = true;
      origin.breakOff();
      var _ = handled.thenAcceptAsync(Listener::onCancel, node::start);
    }
  }

  @Override
  public void sendMessage(A message) {
    answer = Optional.of(OutgoingCall.bytesOf(getMethodDescriptor().streamResponse(message)));
  }

  @Override
  public void close(Status status, Metadata trailers) {
    closed = true;
    stopWatching.run();
    if (!cancelled) {
      origin.answer(answer, status.withCause(null), trailers);
    }
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }

  @Override
  public MethodDescriptor<Q, A> getMethodDescriptor() {
    return method.getMethodDescriptor();
  }

  @Override
  public void request(int messages) {}

  @Override
  public void sendHeaders(Metadata headers) {}
}
