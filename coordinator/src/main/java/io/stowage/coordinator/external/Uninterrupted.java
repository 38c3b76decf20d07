package io.stowage.coordinator.external;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Runs I/O that must go on to its end even if the job is cancelled, which interrupts its thread.
 */
final class Uninterrupted {
  private Uninterrupted() {}

  static void run(Runnable work) {
    try {
      CompletableFuture.runAsync(work, Thread::startVirtualThread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException own ? own : e;
    }
  }
}
