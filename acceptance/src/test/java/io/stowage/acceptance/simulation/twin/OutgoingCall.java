package io.stowage.acceptance.simulation.twin;

import com.google.common.io.ByteStreams;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The caller's end of a call with one question and one answer. If either is lost, the connection is
 * found broken sooner or later. A question is delivered even if its caller has given up or died.
 */
final class OutgoingCall<Q, A> extends ClientCall<Q, A> {
  private static final Duration RESET = Duration.ofMillis(1);

  /** By then the transport's keepalive would have failed. */
  private static final Duration KEEPALIVE = Duration.ofSeconds(20);

  private final World world;
  private final Node caller;
  private final String peer;
  private final MethodDescriptor<Q, A> method;
  private final CallOptions options;
  private final List<IncomingCall<?, ?>> deliveries = new ArrayList<>();
  private Metadata headers = new Metadata();
  private Runnable stopWatching = () -> {};
  private @Nullable Listener<A> listener;

  OutgoingCall(World world, String peer, MethodDescriptor<Q, A> method, CallOptions options) {
    this.world = world;
    this.caller = world.running();
    this.peer = peer;
    this.method = method;
    this.options = options;
  }

  @Override
  public void start(Listener<A> listener, Metadata headers) {
    this.listener = listener;
    this.headers = headers;
    stopWatching = caller.watch(this::breakOff);
    Deadline deadline = options.getDeadline();
    if (deadline != null) {
      caller.after(
          Duration.ofNanos(deadline.timeRemaining(TimeUnit.NANOSECONDS)),
          () -> giveUp(Status.DEADLINE_EXCEEDED));
    }
  }

  @Override
  public void sendMessage(Q question) {
    byte[] bytes = bytesOf(method.streamRequest(question));
    if (!caller.network().send(caller.name(), peer, () -> deliver(bytes))) {
      breakOff();
    }
  }

  @Override
  public void cancel(@Nullable String reason, @Nullable Throwable cause) {
    giveUp(Status.CANCELLED);
  }

  @Override
  public void request(int messages) {}

  @Override
  public void halfClose() {}

  /** Called at the peer. */
  void answer(Optional<byte[]> answer, Status status, Metadata trailers) {
    Runnable arrival = () -> caller.after(Duration.ZERO, () -> end(answer, status, trailers));
    if (!caller.network().send(peer, caller.name(), arrival)) {
      breakOff();
    }
  }

  /** Both ends learn that the connection is gone, each in its own time. */
  void breakOff() {
    caller.after(noticing(), () -> end(Optional.empty(), Status.UNAVAILABLE, new Metadata()));
    world.after(noticing(), () -> deliveries.forEach(IncomingCall::cancel));
  }

  private Duration noticing() {
    return world.between(RESET, KEEPALIVE);
  }

  private void deliver(byte[] question) {
    world.record(Arrays.hashCode(question));
    caller
        .network()
        .listener(peer)
        .ifPresentOrElse(
            found -> {
              var target = Objects.requireNonNull(found.methods().get(method.getFullMethodName()));
              var delivery = new IncomingCall<>(found.node(), target, this);
              deliveries.add(delivery);
              delivery.serve(headers, question);
            },
            this::breakOff);
  }

  private void giveUp(Status reason) {
    if (listener != null) {
      end(Optional.empty(), reason, new Metadata());
      caller.network().send(caller.name(), peer, () -> deliveries.forEach(IncomingCall::cancel));
    }
  }

  private void end(Optional<byte[]> answer, Status status, Metadata trailers) {
    Listener<A> waiting = listener;
    listener = null;
    if (waiting != null) {
      stopWatching.run();
      if (!status.isOk()) {
        world.note(() -> "%s at %s: %s".formatted(method.getBareMethodName(), peer, status));
      }
      Executor callbacks = Objects.requireNonNullElse(options.getExecutor(), caller::start);
      callbacks.execute(
          () -> {
            answer
                .map(ByteArrayInputStream::new)
                .map(method::parseResponse)
                .ifPresent(waiting::onMessage);
            waiting.onClose(status, trailers);
          });
    }
  }

  static byte[] bytesOf(InputStream message) {
    try (message) {
      byte[] bytes = new byte[message.available()];
      ByteStreams.readFully(message, bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
