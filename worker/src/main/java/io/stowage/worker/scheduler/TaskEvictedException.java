package io.stowage.worker.scheduler;

/**
 * Unwinds a task, which the scheduler then runs again. It is no StowageException, so no operator
 * takes it for an error of its own.
 */
public final class TaskEvictedException extends RuntimeException {
  public TaskEvictedException() {
    super("the task was evicted", null, true, false);
  }
}
