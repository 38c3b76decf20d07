package io.stowage.gateway.wire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Limits the memory that clients make a coordinator hold: messages, prepared statements, portals
 * with their parameters, and the pages of open results.
 *
 * <p>A user's reservation is granted only if at least as much of the pool stays free as that user
 * then holds. With a pool of 64 MB, the first user can get 32 MB, the next at least 16 MB, and so
 * on, so the pool is never exhausted. Each session also has a small allowance outside the pool, so
 * that a short statement such as CANCEL JOB can always run.
 */
public final class ClientMemoryPool {
  private static final long ALLOWANCE_BYTES = 16 << 10;
  private static final long MAX_SESSION_BYTES = 256 << 20;

  /** A session that needs no more than this may wait for the statements of those that hold more. */
  private static final long SMALL_BYTES = 1 << 20;

  static final Duration PATIENCE = Duration.ofSeconds(30);
  static final Duration POLL = Duration.ofMillis(50);

  private final Set<SessionMemory> running = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> heldByUser = new HashMap<>();
  private final AtomicInteger passingCharges = new AtomicInteger();
  private final long largestCharge;
  private long free;

  public ClientMemoryPool(long poolBytes) {
    free = poolBytes;
    largestCharge = poolBytes / 8 * 3;
  }

  public SessionMemory open(String user) {
    return new SessionMemory(user, MAX_SESSION_BYTES);
  }

  /** One session's share. Closing it gives back whatever is still reserved. */
  public final class SessionMemory implements AutoCloseable {
    private final String user;
    private final long most;
    private long held;
    private boolean closed;
    private volatile Predicate<Supplier<Boolean>> waiter = Supplier::get;

    private SessionMemory(String user, long most) {
      this.most = most;
      this.user = user;
    }

    /** Reserves the bytes or, if that would pass a limit, nothing. */
    public synchronized boolean tryReserve(long bytes) {
      if (closed || held + bytes > most) {
        return false;
      }
      long more = pooled(held + bytes) - pooled(held);
      if (more > 0 && !take(user, more)) {
        return false;
      }
      held += bytes;
      return true;
    }

    public void reserve(long bytes) {
      if (!tryReserve(bytes)) {
        throw refusal(bytes);
      }
    }

    /**
     * Likewise, but a small need waits while large statements run. They grow until they are
     * refused, and so can leave their user's other sessions no room at all for a moment.
     */
    public void reserveOrWait(long bytes) {
      if (!tryReserveOrWait(bytes)) {
        throw refusal(bytes);
      }
    }

    /** Has each wait for memory run by the session, which may cancel it. */
    public void waitThrough(Predicate<Supplier<Boolean>> session) {
      waiter = session;
    }

    boolean tryReserveOrWait(long bytes) {
      return tryReserve(bytes) || waiter.test(() -> pollFor(bytes));
    }

    private boolean pollFor(long bytes) {
      // A statement does not run between two of its messages, so one quiet look is not enough.
      for (long polls = 0, quiet = 0; !tryReserve(bytes); polls++) {
        quiet = running.stream().anyMatch(other -> other.held() > SMALL_BYTES) ? 0 : quiet + 1;
        if (held() + bytes > SMALL_BYTES || quiet > 2 || polls > PATIENCE.dividedBy(POLL)) {
          return false;
        }
        RowSizeAndCancellationGuard.checkCancelled();
        Uninterruptibles.sleepUninterruptibly(POLL);
      }
      return true;
    }

    private synchronized long held() {
      return held;
    }

    /** Notes whether a message is being handled, whose end may give memory back. */
    void setRunning(boolean now) {
      var _ = now ? running.add(this) : running.remove(this);
    }

    /**
     * What to reserve for something that has a limit of its own, such as a system table. That may
     * be more than a user's share, so it is charged no more than lets it in, one at a time.
     */
    public long chargeFor(long bytes) {
      return Math.min(Math.min(bytes, largestCharge), MAX_SESSION_BYTES / 4 * 3);
    }

    /** Likewise, for a plan. What the session holds already is part of its statement. */
    synchronized long chargeForPlan(long bytes) {
      return Math.min(bytes, largestCharge - held);
    }

    /** An account of the same user, outside the limit on one session. */
    SessionMemory openForPlan() {
      return new SessionMemory(user, Long.MAX_VALUE);
    }

    /** How many statements of all sessions hold a {@link PlanningCharge}, and are not waiting. */
    AtomicInteger passingCharges() {
      return passingCharges;
    }

    public synchronized void release(long bytes) {
      if (!closed) {
        long less = pooled(held) - pooled(held - bytes);
        held -= bytes;
        if (less > 0) {
          giveBack(user, less);
        }
      }
    }

    synchronized StowageException refusal(long bytes) {
      return held + bytes > most
          ? new StowageException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a session may hold %d MB of statements, parameters and open results; close some"
                  .formatted(MAX_SESSION_BYTES >> 20))
          : new StowageException(
              SqlState.INSUFFICIENT_RESOURCES,
              "the coordinator has no room for %,d more bytes of the statements, parameters and open results of user \"%s\"; close some, or try again later"
                  .formatted(bytes, user));
    }

    @Override
    public synchronized void close() {
      release(held);
      closed = true;
    }
  }

  private static long pooled(long held) {
    return Math.max(0, held - ALLOWANCE_BYTES);
  }

  private synchronized boolean take(String user, long bytes) {
    long after = heldByUser.getOrDefault(user, 0L) + bytes;
    if (after > free - bytes) {
      return false;
    }
    heldByUser.put(user, after);
    free -= bytes;
    return true;
  }

  private synchronized void giveBack(String user, long bytes) {
    heldByUser.computeIfPresent(user, (_, held) -> held == bytes ? null : held - bytes);
    free += bytes;
  }
}
