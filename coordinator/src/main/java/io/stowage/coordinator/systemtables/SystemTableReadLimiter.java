package io.stowage.coordinator.systemtables;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets one statement at a time hold many rows of system tables. Those rows live in its plan, on the
 * coordinator's heap, and a full history of jobs takes some 200 MB there. Small reads never wait.
 */
public final class SystemTableReadLimiter {
  /**
   * What a statement may hold without the permit, as {@link SystemTableRowCollector} weighs rows.
   */
  static final long SMALL_BYTES = 1 << 20;

  private static final Duration POLL = Duration.ofMillis(100);

  private final Semaphore permit = new Semaphore(1, true);
  private final Duration patience;

  public SystemTableReadLimiter(Duration patience) {
    this.patience = patience;
  }

  /** For one attempt at a statement, which closes it once its plan has run. */
  public Reader newReader() {
    return new Reader();
  }

  /** One attempt's use of the permit. For one thread. */
  public final class Reader implements AutoCloseable {
    private boolean hasPermit;

    private Reader() {}

    /** Waits for the permit if the statement needs it to hold so many bytes. */
    public void hold(long bytes) {
      for (long polls = 0; bytes > SMALL_BYTES && !hasPermit; polls++) {
        RowSizeAndCancellationGuard.checkCancelled();
        if (polls > patience.dividedBy(POLL)) {
          throw new StowageException(
              SqlState.INSUFFICIENT_RESOURCES,
              "other statements are reading many rows of system tables; ask for fewer rows, or try again later");
        }
        hasPermit = Uninterruptibles.tryAcquireUninterruptibly(permit, POLL);
      }
    }

    @Override
    public void close() {
      if (hasPermit) {
        hasPermit = false;
        permit.release();
      }
    }
  }
}
