package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import java.util.List;

/** What a {@link Scheduler} wants done. */
public sealed interface Decision<T> {
  /** Send these tasks in one message, and report when it has {@link Scheduler#ended}. */
  record Start<T>(Batch<T> batch) implements Decision<T> {}

  /** Nothing waits for this batch any longer. */
  record Stop<T>(Batch<T> batch) implements Decision<T> {}

  /**
   * Ask the batch's worker to give up some of these tasks, if it has not started them, and report
   * what was {@link Scheduler#recalled}.
   */
  record Recall<T>(Batch<T> batch, List<T> tasks, WorkerId helper) implements Decision<T> {}

  /** The batch has made no progress for a minute. Its tasks also run elsewhere, if they can. */
  record Hung<T>(Batch<T> batch) implements Decision<T> {}

  /** No worker can take a task that is needed. It is tried again from time to time. */
  record Unplaceable<T>(T task) implements Decision<T> {}
}
