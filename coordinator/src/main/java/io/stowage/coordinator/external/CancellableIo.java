package io.stowage.coordinator.external;

import com.google.common.base.Throwables;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.SqlTimeZone;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Does planning's I/O on a thread of its own, which a job abandons when it is cancelled. A store or
 * an Iceberg catalog that stays silent could otherwise hold the job for minutes.
 */
public final class CancellableIo {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private CancellableIo() {}

  /** The work must change nothing that is used after a cancellation. */
  public static <T> T call(Supplier<T> work) {
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    SqlTimeZone zone = SqlTimeZone.current();
    FutureTask<T> task = new FutureTask<>(() -> guard.apply(() -> zone.apply(work)));
    Thread.ofVirtual().name("planning-io").start(task);
    try {
      while (true) {
        try {
          return task.get(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          RowSizeAndCancellationGuard.checkCancelled();
        }
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "planning was interrupted", e);
    } finally {
      task.cancel(true);
    }
  }
}
