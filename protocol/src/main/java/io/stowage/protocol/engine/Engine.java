package io.stowage.protocol.engine;

/** Runs the stages of jobs. */
public interface Engine {
  /** Starts the work of one attempt. Nothing is sent anywhere until it is used. */
  Execution open(long attempt);
}
