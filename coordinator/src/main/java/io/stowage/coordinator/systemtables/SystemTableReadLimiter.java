package io.stowage.coordinator.systemtables;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rows of system tables that statements hold. Those rows live in their plans, on the
 * coordinator's heap, and a full history of jobs takes some 200 MB there. Small reads never wait.
 * One large read at a time has the permit, and may grow as it likes. It may also run for hours, so
 * the reads of other users share some room beside it, of which each user gets half of what is left.
 */
public final class SystemTableReadLimiter {
  /**
   * What a statement may hold without the permit, as {@link SystemTableRowCollector} weighs rows.
   */
  static final long SMALL_BYTES = 1 << 20;

  private static final Duration POLL = Duration.ofMillis(100);

  private final Duration patience;
  private final long roomBytes;
  private final Map<Reader, Long> sharedBytes = new HashMap<>();
  private @Nullable Reader permitted;

  public SystemTableReadLimiter(Duration patience, long roomBytes) {
    this.patience = patience;
    this.roomBytes = roomBytes;
  }

  private synchronized boolean tryHold(Reader reader, long bytes) {
    if (permitted == null || permitted.equals(reader)) {
      permitted = reader;
      sharedBytes.remove(reader);
      return true;
    }
    long own = bytes;
    long others = 0;
    for (var held : sharedBytes.entrySet()) {
      if (!held.getKey().user.equals(reader.user)) {
        others += held.getValue();
      } else if (!held.getKey().equals(reader)) {
        own += held.getValue();
      }
    }
    boolean fits = !permitted.user.equals(reader.user) && own <= (roomBytes - others) / 2;
    if (fits) {
      sharedBytes.put(reader, bytes);
    }
    return fits;
  }

  private synchronized void release(Reader reader) {
    sharedBytes.remove(reader);
    if (reader.equals(permitted)) {
      permitted = null;
    }
  }

  /** For one attempt at a statement, which closes it once its plan has run. */
  public Reader newReader(String user) {
    return new Reader(user);
  }

  /** What one attempt holds. For one thread. */
  public final class Reader implements AutoCloseable {
    private final String user;
    private long heldBytes;

    private Reader(String user) {
      this.user = user;
    }

    /** The most that it has asked to hold. */
    long heldBytes() {
      return heldBytes;
    }

    /** Waits until the statement may hold so many bytes in all. */
    public void hold(long bytes) {
      for (long polls = 0;
          bytes > Math.max(SMALL_BYTES, heldBytes) && !tryHold(this, bytes);
          polls++) {
        RowSizeAndCancellationGuard.checkCancelled();
        if (polls > patience.dividedBy(POLL)) {
          throw new StowageException(
              SqlState.INSUFFICIENT_RESOURCES,
              "other statements are reading many rows of system tables; ask for fewer rows, or try again later");
        }
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
      heldBytes = Math.max(heldBytes, bytes);
    }

    @Override
    public void close() {
      release(this);
    }
  }
}
