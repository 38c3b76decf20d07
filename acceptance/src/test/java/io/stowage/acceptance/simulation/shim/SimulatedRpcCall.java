package io.stowage.acceptance.simulation.shim;

import io.stowage.acceptance.simulation.machine.SimulatedNetwork;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcDeadlineException;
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
final class SimulatedRpcCall {
  private static final Duration RESET = Duration.ofMillis(1);

  /** By then the transport's keepalive would have failed. */
  private static final Duration KEEPALIVE = Duration.ofSeconds(20);

  private final SimulationEventLoop simulation;
  private final SimulatedProcess caller;
  private final String peer;
  private final String subject;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private Runnable stopWatching = () -> {};
  private boolean ended;

  /** The work that one delivery of the request has started. */
  private record Delivery(SimulatedProcess node, CompletableFuture<byte[]> answer) {}

  SimulatedRpcCall(SimulationEventLoop simulation, String peer, String subject) {
    this.simulation = simulation;
    this.caller = simulation.running();
    this.peer = peer;
    this.subject = subject;
  }

  CompletableFuture<byte[]> start(byte[] question, Optional<Duration> deadline) {
    stopWatching = caller.watch(this::breakOff);
    deadline.ifPresent(time -> caller.after(time, () -> giveUp(new RpcDeadlineException(time))));
    if (!caller.network().send(caller.name(), peer, () -> deliver(question))) {
      breakOff();
    }
    var _ =
        result.whenComplete(
            (_, _) -> giveUp(new StowageException(SqlState.QUERY_CANCELED, "cancelled")));
    return result;
  }

  private void deliver(byte[] question) {
    simulation.record(Arrays.hashCode(question));
    caller
        .network()
        .listener(peer)
        .ifPresentOrElse(found -> serve(found, question), this::breakOff);
  }

  private void serve(SimulatedNetwork.Listener listener, byte[] question) {
    SimulatedProcess process = listener.node();
    Runnable stopListening = process.watch(this::breakOff);
    CompletableFuture<byte[]> answer =
        listener.services().answer(subject, question.clone(), process::start);
    deliveries.add(new Delivery(process, answer));
    var _ =
        answer.whenComplete(
            (body, failure) -> {
              stopListening.run();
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
    simulation.after(noticing(), this::cancelDeliveries);
  }

  private Duration noticing() {
    return simulation.between(RESET, KEEPALIVE);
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
      simulation.note(() -> "%s at %s: %s".formatted(subject, peer, known.getMessage()));
      caller.start(() -> result.completeExceptionally(asSent(known)));
    } else {
      caller.start(() -> result.complete(body));
    }
  }

  /** Only a failure's state and message cross the network. */
  private static StowageException asSent(StowageException failure) {
    return failure instanceof RpcDeadlineException
        ? failure
        : new StowageException(failure.state(), String.valueOf(failure.getMessage()));
  }
}
