package io.stowage.protocol.rpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carries a {@link StowageException} across a call. A service throws it or passes it to {@code
 * onError}, and the caller gets it back from {@link #translate}.
 */
public final class RpcErrors implements ServerInterceptor {
  private static final Metadata.Key<String> STATE =
      Metadata.Key.of("stowage-state", Metadata.ASCII_STRING_MARSHALLER);

  /** A status travels in a header of 8 KiB, where one character may take nine bytes. */
  private static final int MAX_MESSAGE_CHARS = 800;

  /**
   * What a failed call means. CONNECTION_FAILURE says that the peer gave no answer, so it may or
   * may not have acted.
   *
   * @param peer names the node that was called
   */
  public static StowageException translate(Throwable failure, Object peer) {
    Status status = Status.fromThrowable(failure);
    Metadata trailers = Status.trailersFromThrowable(failure);
    String state = trailers == null ? null : trailers.get(STATE);
    if (state != null) {
      return new StowageException(
          SqlState.valueOf(state), String.valueOf(status.getDescription()), failure);
    }
    String detail =
        status.getCode() + (status.getDescription() == null ? "" : ", " + status.getDescription());
    return switch (status.getCode()) {
      case UNAUTHENTICATED ->
          new StowageException(
              SqlState.INVALID_PASSWORD,
              "%s refused this node's credential; give all nodes the same secrets file"
                  .formatted(peer),
              failure);
      case RESOURCE_EXHAUSTED ->
          new StowageException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a message to or from %s is too large (%s)".formatted(peer, detail),
              failure);
      default ->
          new StowageException(
              SqlState.CONNECTION_FAILURE,
              "no answer from %s (%s)".formatted(peer, detail),
              failure);
    };
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    Reporting<Q, A> reporting = new Reporting<>(call);
    return new SimpleForwardingServerCallListener<>(next.startCall(reporting, headers)) {
      @Override
      public void onMessage(Q message) {
        reporting.guard(() -> super.onMessage(message));
      }

      @Override
      public void onHalfClose() {
        reporting.guard(super::onHalfClose);
      }

      @Override
      public void onReady() {
        reporting.guard(super::onReady);
      }
    };
  }

  private static final class Reporting<Q, A> extends SimpleForwardingServerCall<Q, A> {
    private final AtomicBoolean closed = new AtomicBoolean();

    Reporting(ServerCall<Q, A> call) {
      super(call);
    }

    void guard(Runnable step) {
      try {
        if (!closed.get()) {
          step.run();
        }
      } catch (RuntimeException e) {
        close(Status.fromThrowable(e), new Metadata());
      }
    }

    @Override
    public void close(Status status, Metadata trailers) {
      if (closed.getAndSet(true)) {
        return;
      }
      if (status.getCode() != Status.Code.UNKNOWN || status.getCause() == null) {
        super.close(status, trailers);
        return;
      }
      StowageException failure = reportable(status.getCause());
      String message = String.valueOf(failure.getMessage());
      trailers.put(STATE, failure.state().name());
      super.close(
          Status.ABORTED.withDescription(
              message.substring(0, Math.min(message.length(), MAX_MESSAGE_CHARS))),
          trailers);
    }

    private StowageException reportable(Throwable thrown) {
      for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
        if (cause instanceof StowageException known) {
          return known;
        }
      }
      String method = getMethodDescriptor().getFullMethodName();
      System.getLogger(RpcErrors.class.getName())
          .log(System.Logger.Level.ERROR, method + " failed", thrown);
      return new StowageException(
          SqlState.INTERNAL_ERROR, "%s failed: %s".formatted(method, thrown));
    }
  }
}
