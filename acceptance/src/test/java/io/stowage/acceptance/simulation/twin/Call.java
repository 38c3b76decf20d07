package io.stowage.acceptance.simulation.twin;

import io.stowage.acceptance.simulation.machine.Network;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.DeadlineException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One RPC over the simulated network. If the request or the reply is lost, both ends find the
 * connection broken sooner or later. A request is delivered even if its caller has given up or
 * crashed.
 */
final class Call {
  private static final Duration RESET = Duration.ofMillis(1);

  /** By then the transport's keepalive would have failed. */
  private static final Duration KEEPALIVE = Duration.ofSeconds(20);

  private final World world;
  private final Node caller;
  private final String peer;
  private final String subject;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private Runnable stopWatching = () -> {};
  private boolean ended;

  /** The work that one delivery of the request has started. */
  private record Delivery(Node node, CompletableFuture<byte[]> answer) {}

  Call(World world, String peer, String subject) {
    this.world = world;
    this.caller = world.running();
    this.peer = peer;
    this.subject = subject;
  }

  CompletableFuture<byte[]> start(byte[] question, Optional<Duration> deadline) {
    stopWatching = caller.watch(this::breakOff);
    deadline.ifPresent(time -> caller.after(time, () -> giveUp(new DeadlineException(time))));
    if (!caller.network().send(caller.name(), peer, () -> deliver(question))) {
      breakOff();
    }
    var _ =
        result.whenComplete(
            (_, _) -> giveUp(new StowageException(SqlState.QUERY_CANCELED, "cancelled")));
    return result;
  }

  private void deliver(byte[] question) {
    world.record(Arrays.hashCode(question));
    caller
        .network()
        .listener(peer)
        .ifPresentOrElse(found -> serve(found, question), this::breakOff);
  }

  private void serve(Network.Listener listener, byte[] question) {
    Node node = listener.node();
    Runnable stopMourning = node.watch(this::breakOff);
    CompletableFuture<byte[]> answer =
        listener.services().answer(subject, question.clone(), node::start);
    deliveries.add(new Delivery(node, answer));
    var _ =
        answer.whenComplete(
            (body, failure) -> {
              stopMourning.run();
              Runnable arrival = () -> caller.after(Duration.ZERO, () -> end(body, failure));
              if (answer.isCancelled() || !caller.network().send(peer, caller.name(), arrival)) {
                breakOff();
              }
            });
  }

  /** Breaks the connection. Each end notices after its own random delay. */
  private void breakOff() {
    StowageException broken =
        new StowageException(SqlState.CONNECTION_FAILURE, "the connection has closed");
    caller.after(noticing(), () -> end(null, broken));
    world.after(noticing(), this::cancelDeliveries);
  }

  private Duration noticing() {
    return world.between(RESET, KEEPALIVE);
  }

  private void giveUp(StowageException reason) {
    if (!ended) {
      end(null, reason);
      caller.network().send(caller.name(), peer, this::cancelDeliveries);
    }
  }

  private void cancelDeliveries() {
    for (Delivery delivery : deliveries) {
      if (!delivery.answer().isDone()) {
        delivery.node().start(() -> delivery.answer().cancel(false));
      }
    }
  }

  private void end(byte @Nullable [] body, @Nullable Throwable failure) {
    if (ended) {
      return;
    }
    ended = true;
    stopWatching.run();
    if (failure instanceof StowageException known) {
      world.note(() -> "%s at %s: %s".formatted(subject, peer, known.getMessage()));
      caller.start(() -> result.completeExceptionally(asSent(known)));
    } else {
      caller.start(() -> result.complete(body));
    }
  }

  /** Only a failure's state and message cross the network. */
  private static StowageException asSent(StowageException failure) {
    return failure instanceof DeadlineException
        ? failure
        : new StowageException(failure.state(), String.valueOf(failure.getMessage()));
  }
}
