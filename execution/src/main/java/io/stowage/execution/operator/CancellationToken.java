package io.stowage.execution.operator;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * A flag with which any thread can stop the tasks that share it. Tasks check it between batches.
 */
public final class CancellationToken implements TaskCheckpoint {
  private volatile boolean cancelled;

  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Throws if the work is no longer wanted. */
  @Override
  public void check() {
    if (cancelled) {
      throw cancelled();
    }
  }

  public static StowageException cancelled() {
    return new StowageException(SqlState.QUERY_CANCELED, "the task was cancelled");
  }
}
