package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Finds the {@link StowageException} behind any failure. */
public final class FailureUnwrapper {
  private FailureUnwrapper() {}

  /**
   * Removes the wrappers that futures add. An unexpected exception is logged as a bug, and becomes
   * an internal error.
   */
  public static StowageException unwrap(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof StowageException known) {
        return known;
      }
      if (cause instanceof CancellationException) {
        return new StowageException(SqlState.QUERY_CANCELED, "the call was cancelled", cause);
      }
      if (cause instanceof StackOverflowError) {
        return new StowageException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the statement is nested too deeply to run; break it into several jobs",
            cause);
      }
      if (cause instanceof OutOfMemoryError) {
        System.getLogger(FailureUnwrapper.class.getName())
            .log(System.Logger.Level.ERROR, "ran out of memory", cause);
        return new StowageException(
            SqlState.OUT_OF_MEMORY, "a worker ran out of memory; give it a larger heap", cause);
      }
    }
    boolean wrapped =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    Throwable bug = wrapped ? Objects.requireNonNullElse(failure.getCause(), failure) : failure;
    System.getLogger(FailureUnwrapper.class.getName())
        .log(System.Logger.Level.ERROR, "unforeseen failure", bug);
    return new StowageException(SqlState.INTERNAL_ERROR, "internal error: " + bug, bug);
  }
}
