package io.stowage.protocol.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Lets a method keep its caller waiting, and tells it when its answer no longer takes this node's
 * memory.
 */
public final class RpcDelivery {
  /**
   * How long a caller may read nothing. Others may be waiting for the memory that the answer takes.
   */
  static final Duration LONGEST_STALL = Duration.ofSeconds(15);

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile boolean awaited;
  private volatile boolean abandoned;
  private volatile BooleanSupplier progresses = () -> false;

  /** The caller's deadline does not run out while this condition holds. It must not block. */
  public void progressesWhile(BooleanSupplier condition) {
    progresses = condition;
  }

  /**
   * Runs an action, which must not block, once the answer has been sent or given up. A caller that
   * stops reading such an answer loses its connection.
   */
  public void whenEnded(Runnable action) {
    awaited = true;
    var _ = ended.thenRun(action);
  }

  public void end() {
    ended.complete(null);
  }

  /** Whether the caller has withdrawn the call or hung up. */
  public boolean isAbandoned() {
    return abandoned;
  }

  void abandon() {
    abandoned = true;
  }

  boolean progresses() {
    return progresses.getAsBoolean();
  }

  boolean isAwaited() {
    return awaited && !ended.isDone();
  }
}
