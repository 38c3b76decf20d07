package io.stowage.bench.controlplane;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends the catalog a command that does nothing, again and again, and notes the longest wait. */
final class CommandWaitProbe implements AutoCloseable {
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(10);

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong longestNanos = new AtomicLong();
  private final Future<?> calls;

  CommandWaitProbe(Catalog catalog) {
    calls =
        thread.scheduleWithFixedDelay(
            () -> {
              long start = System.nanoTime();
              catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of()));
              longestNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
            },
            0,
            BETWEEN_CALLS.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  /** Since the last call, and with a command that is under way. Throws if one has failed. */
  long takeLongestMillis() {
    CompletableFuture.runAsync(() -> {}, thread).join();
    if (calls.isDone()) {
      throw new IllegalStateException("the catalog did not answer", calls.exceptionNow());
    }
    return TimeUnit.NANOSECONDS.toMillis(longestNanos.getAndSet(0));
  }

  @Override
  public void close() {
    thread.close();
  }
}
