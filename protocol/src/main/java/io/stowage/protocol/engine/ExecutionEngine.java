package io.stowage.protocol.engine;

/** Runs the stages of jobs. */
public interface ExecutionEngine {
  /**
   * Attempts from this number up are side queries, such as a look at a system table. It is far
   * above any number that the catalog will give out.
   */
  long FIRST_UNLISTED_ATTEMPT = 1L << 62;

  /** Opens the execution of one attempt. No message is sent until it is used. */
  AttemptExecution open(long attempt);
}
