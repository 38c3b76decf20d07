package io.stowage.coordinator.catalogclient;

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
final class CatalogRequestBatcher<Q, A> implements AutoCloseable {
  /**
   * A single request does not wait for this pause. It only slows clients that ask again at once.
   */
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(100);

  private static final int MOST_PER_BATCH = 512;

  private record PendingRequest<Q, A>(Q question, CompletableFuture<A> answer) {}

  private final Function<List<Q>, Map<Q, A>> batchCall;

  /** Bounded by the limit on sessions, since each session waits for its answer. */
  private final BlockingQueue<PendingRequest<Q, A>> waiting = new LinkedBlockingQueue<>();

  private final Thread sender;
  private volatile boolean closed;

  /**
   * A request that a batch leaves unanswered is sent again with the next, until it is cancelled.
   */
  CatalogRequestBatcher(String name, Function<List<Q>, Map<Q, A>> batchCall) {
    this.batchCall = batchCall;
    this.sender = Thread.ofVirtual().name(name).start(this::sendBatches);
  }

  /** The answer fails with whatever the call for its batch throws. */
  CompletableFuture<A> ask(Q question) {
    PendingRequest<Q, A> request = new PendingRequest<>(question, new CompletableFuture<>());
    enqueue(request);
    return request.answer();
  }

  private void enqueue(PendingRequest<Q, A> request) {
    waiting.add(request);
    if (closed) {
      failWaiting(CatalogUnreachableException.ofShutdown());
    }
  }

  private void sendBatches() {
    try {
      while (!closed) {
        List<PendingRequest<Q, A>> batch = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(batch, MOST_PER_BATCH - 1);
        sendBatch(batch);
        Thread.sleep(BETWEEN_BATCHES);
      }
    } catch (InterruptedException _) {
      // The coordinator is shutting down.
    }
  }

  private void sendBatch(List<PendingRequest<Q, A>> batch) {
    try {
      Map<Q, A> answers = batchCall.apply(batch.stream().map(PendingRequest::question).toList());
      for (PendingRequest<Q, A> request : batch) {
        A answer = answers.get(request.question());
        if (answer != null) {
          request.answer().complete(answer);
        } else if (!request.answer().isCancelled()) {
          enqueue(request);
        }
      }
    } catch (RuntimeException e) {
      if (e instanceof CatalogUnreachableException) {
        // Fail the waiting requests too, or each batch would wait for the same timeout in turn.
        // Drain them before completing any, so that a caller who retries gets a fresh batch.
        waiting.drainTo(batch);
      }
      batch.forEach(request -> request.answer().completeExceptionally(e));
    }
  }

  private void failWaiting(CatalogUnreachableException unreachable) {
    for (PendingRequest<Q, A> request = waiting.poll(); request != null; request = waiting.poll()) {
      request.answer().completeExceptionally(unreachable);
    }
  }

  @Override
  public void close() {
    closed = true;
    sender.interrupt();
    failWaiting(CatalogUnreachableException.ofShutdown());
  }
}
