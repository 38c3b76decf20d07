package io.stowage.protocol.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Tells a method when its answer no longer takes this node's memory. */
public final class RpcDelivery {
  /** Longer than a caller waits. Others may be waiting for the memory that the answer takes. */
  static final Duration LONGEST = Duration.ofSeconds(15);

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean awaited;

  /**
   * Runs an action, which must not block, once the answer has been sent or given up. A caller that
   * is too slow to read such an answer loses its connection.
   */
  public void whenEnded(Runnable action) {
    awaited = true;
    var _ = ended.thenRun(action);
  }

  public void end() {
    ended.complete(null);
  }

  boolean isAwaited() {
    return awaited && !ended.isDone();
  }
}
