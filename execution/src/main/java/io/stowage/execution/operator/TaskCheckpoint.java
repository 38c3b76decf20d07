package io.stowage.execution.operator;

/** The points at which a running task can be stopped, or can give its core to another. */
public interface TaskCheckpoint {
  /**
   * Throws if the task must stop, and waits while it is another task's turn. It usually costs one
   * volatile read, and should be called every few milliseconds.
   */
  void check();

  /** For how long the task has waited in {@link #check}. */
  default long suspendedNanos() {
    return 0;
  }

  /** For how long the task has waited for its disks. Any thread may ask. */
  default long diskWaitNanos() {
    return 0;
  }
}
