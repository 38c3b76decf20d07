package io.stowage.coordinator.job;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/** Takes the questions that meet to the catalog together, on no more than ten trips a second. */
final class Shuttle<Q, A> implements AutoCloseable {
  /** A lone question does not wait for this. Clients that ask again at once are slowed by it. */
  private static final Duration BETWEEN_TRIPS = Duration.ofMillis(100);

  private static final int SEATS = 512;

  private record Rider<Q, A>(Q question, CompletableFuture<A> answer) {}

  private final Function<List<Q>, Map<Q, A>> trip;

  /** The limit on sessions bounds this, since each waits for its answer. */
  private final BlockingQueue<Rider<Q, A>> waiting = new LinkedBlockingQueue<>();

  private final Thread driver;
  private volatile boolean closed;

  /** A question that {@code trip} leaves unanswered goes again, until its answer is cancelled. */
  Shuttle(String name, Function<List<Q>, Map<Q, A>> trip) {
    this.trip = trip;
    this.driver = Thread.ofVirtual().name(name).start(this::drive);
  }

  /** The answer fails with whatever its trip throws. */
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
        // Those behind would only wait out the same silence, one trip after another. They are
        // taken before anyone is told, so that whoever asks again gets a trip.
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
