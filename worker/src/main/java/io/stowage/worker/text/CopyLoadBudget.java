package io.stowage.worker.text;

import io.stowage.execution.memory.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory of the tasks that parse a COPY's chunks. They cannot spill, so each waits,
 * before it is scheduled, until it fits beside the others. One may always run.
 */
public final class CopyLoadBudget {
  private static final int SHARES_PER_POOL = 3;

  /** The chunk itself, and a row as long as that while it is split, parsed and encoded. */
  private static final int TIMES_THE_CHUNK = 5;

  private record Waiter(long bytes, CompletableFuture<Void> turn) {}

  private final long limit;
  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private long admitted;

  public CopyLoadBudget(MemoryPool pool) {
    limit = pool.capacity() / SHARES_PER_POOL;
  }

  /** The memory that loading a chunk of this size takes. */
  public static long bytesFor(int chunkBytes) {
    return (long) TIMES_THE_CHUNK * chunkBytes;
  }

  /** Starts a load that takes so many bytes, after those that came before it. */
  public <T> CompletableFuture<T> whenItFits(long bytes, Supplier<CompletableFuture<T>> load) {
    var waiter = new Waiter(bytes, new CompletableFuture<>());
    CompletableFuture<T> loaded = waiter.turn().thenCompose(_ -> load.get());
    // Loads that fail at once would otherwise start each other on one stack.
    var _ = loaded.whenCompleteAsync((_, _) -> startNext(bytes), Thread::startVirtualThread);
    synchronized (this) {
      waiting.add(waiter);
    }
    startNext(0);
    return loaded;
  }

  private void startNext(long freed) {
    List<Waiter> started = new ArrayList<>();
    synchronized (this) {
      admitted -= freed;
      while (!waiting.isEmpty()
          && (admitted == 0 || admitted + waiting.element().bytes() <= limit)) {
        admitted += waiting.element().bytes();
        started.add(waiting.remove());
      }
    }
    started.forEach(waiter -> waiter.turn().complete(null));
  }
}
