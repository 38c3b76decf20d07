package io.stowage.coordinator.external;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * Does planning's I/O on a thread of its own, which a job abandons when it is cancelled. A store or
 * an Iceberg catalog that stays silent could otherwise hold the job for minutes.
 */
public final class CancellableIo {

  private CancellableIo() {}

  /** The work must change nothing that is used after a cancellation. */
  public static <T> T call(Supplier<T> work) {
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    SqlTimeZone zone = SqlTimeZone.current();
    FutureTask<T> task = new FutureTask<>(() -> guard.apply(() -> zone.apply(work)));
    Thread.ofVirtual().name("planning-io").start(task);
    try {
      return ConcurrentFileActions.await(task);
    } finally {
      task.cancel(true);
    }
  }
}
