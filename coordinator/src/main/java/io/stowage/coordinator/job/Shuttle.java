package io.stowage.coordinator.job;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/**
 * Batches catalog requests that arrive close together, so that many jobs share one round trip. It
 * sends at most ten batches a second.
 */
final class Shuttle<Q, A> implements AutoCloseable {
  /**
   * A single request does not wait for this pause. It only slows clients that ask again at once.
   */
  private static final Duration BETWEEN_TRIPS = Duration.ofMillis(100);

  private static final int SEATS = 512;

  private record Rider<Q, A>(Q question, CompletableFuture<A> answer) {}

  private final Function<List<Q>, Map<Q, A>> trip;

  /** Bounded by the limit on sessions, since each session waits for its answer. */
  private final BlockingQueue<Rider<Q, A>> waiting = new LinkedBlockingQueue<>();

  private final Thread driver;
  private volatile boolean closed;

  /**
   * A request that a batch leaves unanswered is sent again with the next, until it is cancelled.
   */
  Shuttle(String name, Function<List<Q>, Map<Q, A>> trip) {
    this.trip = trip;
    this.driver = Thread.ofVirtual().name(name).start(this::drive);
  }

  /** The answer fails with whatever the call for its batch throws. */
  CompletableFuture<A> ask(Q question) {
    Rider<Q, A> rider = new Rider<>(question, new CompletableFuture<>());
    board(rider);
    return rider.answer();
  }

  private void board(Rider<Q, A> rider) {
    waiting.add(rider);
    if (closed) {
      strand(Silence.ofShutdown());
    }
  }

  private void drive() {
    try {
      while (!closed) {
        List<Rider<Q, A>> riders = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(riders, SEATS - 1);
        carry(riders);
        Thread.sleep(BETWEEN_TRIPS);
      }
    } catch (InterruptedException _) {
      // The coordinator is shutting down.
    }
  }

  private void carry(List<Rider<Q, A>> riders) {
    try {
      Map<Q, A> answers = trip.apply(riders.stream().map(Rider::question).toList());
      for (Rider<Q, A> rider : riders) {
        A answer = answers.get(rider.question());
        if (answer != null) {
          rider.answer().complete(answer);
        } else if (!rider.answer().isCancelled()) {
          board(rider);
        }
      }
    } catch (RuntimeException e) {
      if (e instanceof Silence) {
        // Fail the waiting requests too, or each batch would wait for the same timeout in turn.
        // Drain them before completing any, so that a caller who retries gets a fresh batch.
        waiting.drainTo(riders);
      }
      riders.forEach(rider -> rider.answer().completeExceptionally(e));
    }
  }

  private void strand(Silence silence) {
    for (Rider<Q, A> rider = waiting.poll(); rider != null; rider = waiting.poll()) {
      rider.answer().completeExceptionally(silence);
    }
  }

  @Override
  public void close() {
    closed = true;
    driver.interrupt();
    strand(Silence.ofShutdown());
  }
}
