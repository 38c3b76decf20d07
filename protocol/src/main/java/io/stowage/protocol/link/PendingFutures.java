package io.stowage.protocol.link;

import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Futures that are not done yet, so that all can be failed at once. Safe for many threads. */
public final class PendingFutures {
  private final Map<Long, CompletableFuture<?>> futures = new ConcurrentHashMap<>();
  private final AtomicLong added = new AtomicLong();

  /** Remembers a future until it is done, and returns it. */
  public <R> CompletableFuture<R> add(CompletableFuture<R> future) {
    if (!future.isDone()) {
      Long key = added.incrementAndGet();
      futures.put(key, future);
      var _ = future.whenComplete((_, _) -> futures.remove(key));
    }
    return future;
  }

  public boolean isEmpty() {
    return futures.isEmpty();
  }

  public void failAll(StowageException failure) {
    List.copyOf(futures.values()).forEach(future -> future.completeExceptionally(failure));
  }
}
