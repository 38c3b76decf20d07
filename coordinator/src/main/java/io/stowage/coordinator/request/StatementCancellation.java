package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cancels one statement, from any thread. It interrupts the statement's thread only inside {@link
 * #during}, and so never in the middle of a call to the catalog.
 */
public final class StatementCancellation {
  private @Nullable String reason;
  private @Nullable Thread waiting;
  private @Nullable Runnable release;
  private volatile boolean clientGone;
  private volatile Supplier<OptionalLong> job = OptionalLong::empty;
  private volatile boolean isUnlisted;
  private volatile List<String> notices = List.of();

  /** Work that stops when its thread is interrupted. */
  public interface Interruptible<T> {
    T run() throws InterruptedException;
  }

  /**
   * Cancels the statement. Only the first reason is kept. It completes the sentence "the statement
   * was cancelled ...".
   */
  public synchronized void cancel(String why) {
    if (reason == null) {
      reason = why;
      if (waiting != null) {
        waiting.interrupt();
      }
      startRelease();
    }
  }

  /** Keeps what the statement's latest plan has to tell its client. */
  public void noteNotices(List<String> latest) {
    notices = latest;
  }

  public List<String> notices() {
    return notices;
  }

  /** Applies {@code statement_timeout}. Completing {@code ended} with true stops the timer. */
  public void cancelAfter(Duration time, CompletableFuture<Boolean> ended) {
    var _ =
        ended
            .completeOnTimeout(false, time.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                inTime -> {
                  if (!inTime) {
                    cancel("by statement_timeout");
                  }
                });
  }

  /**
   * Registers how to free what the statement holds while it waits for its client, who may never
   * read or send again. Freeing may block, so a cancellation runs it on a thread of its own.
   */
  public synchronized void onCancel(Runnable release) {
    this.release = release;
    if (reason != null) {
      startRelease();
    }
  }

  private synchronized void startRelease() {
    if (release != null) {
      Thread.startVirtualThread(release);
    }
  }

  /** Says which job would be cancelled. Its id is known only once the catalog has recorded it. */
  public void belongsTo(Supplier<OptionalLong> jobId) {
    isUnlisted = false;
    job = jobId;
  }

  /** Likewise for a query that has a record in the catalog, but is no job to its user. */
  public void belongsToUnlisted(Supplier<OptionalLong> recordId) {
    isUnlisted = true;
    job = recordId;
  }

  /** The id of the statement's record, whether or not {@code system.jobs} lists that. */
  public OptionalLong recordId() {
    return job.get();
  }

  /** Lets go of all that it was given of a statement that has ended, except for the job's id. */
  public void forgetStatement() {
    OptionalLong id = recordId();
    job = () -> id;
    synchronized (this) {
      release = null;
    }
  }

  public OptionalLong jobId() {
    return isUnlisted ? OptionalLong.empty() : job.get();
  }

  /** Notes that the client has disconnected from a job that keeps running without it. */
  public void markClientGone() {
    clientGone = true;
  }

  public boolean isClientGone() {
    return clientGone;
  }

  /** Throws QUERY_CANCELED if the statement has been cancelled. */
  public synchronized void check() {
    if (reason != null) {
      throw cancelled();
    }
  }

  /** The error to end with, if the statement has been cancelled. */
  public synchronized Optional<StowageException> error() {
    return reason == null ? Optional.empty() : Optional.of(cancelled());
  }

  /** Runs blocking work. A cancellation interrupts it, and it then throws QUERY_CANCELED. */
  public <T> T during(Interruptible<T> work) {
    boolean isNested = allowInterrupt(Thread.currentThread());
    try {
      return work.run();
    } catch (InterruptedException e) {
      cancel("because its thread was interrupted");
      throw cancelled();
    } catch (RuntimeException e) {
      // Libraries report an interrupt in their own ways.
      check();
      throw e;
    } finally {
      if (!isNested) {
        forbidInterrupt();
      }
    }
  }

  /**
   * Runs work that computes, such as planning. It ends with QUERY_CANCELED at its next {@link
   * RowSizeAndCancellationGuard#checkCancelled}.
   */
  public <T> T polled(Supplier<T> work) {
    return new RowSizeAndCancellationGuard(RowSizeAndCancellationGuard.MAX_ROW_BYTES, this::check)
        .apply(work);
  }

  public void sleep(Duration time) {
    during(
        () -> {
          Thread.sleep(time);
          return time;
        });
  }

  /** Returns whether that was allowed already. */
  private synchronized boolean allowInterrupt(Thread thread) {
    check();
    boolean wasAllowed = thread.equals(waiting);
    waiting = thread;
    return wasAllowed;
  }

  private synchronized void forbidInterrupt() {
    waiting = null;
    if (reason != null) {
      var _ = Thread.interrupted();
    }
  }

  private synchronized StowageException cancelled() {
    return new StowageException(SqlState.QUERY_CANCELED, "the statement was cancelled " + reason);
  }

  /** The result of a future, or {@code otherwise} if it fails or takes too long. */
  public <T> T await(CompletableFuture<T> future, T otherwise, Duration patience) {
    return during(
        () -> {
          try {
            return future.get(patience.toMillis(), TimeUnit.MILLISECONDS);
          } catch (ExecutionException | TimeoutException _) {
            return otherwise;
          }
        });
  }
}
