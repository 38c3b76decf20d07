package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's statements that have not ended: the one that is running, and those with rows still to
 * send or receive.
 */
final class OpenStatements {
  private static final int MOST = 64;
  private static final String CLIENT_ASKED = "at its client's request";
  private static final String CLIENT_LEFT = "because its client went away";

  private final Set<OpenStatement> entries = new HashSet<>();
  private final Set<StatementCancellation> waits = new HashSet<>();
  private @Nullable OpenStatement active;
  private boolean isIdle;
  private boolean closed;
  private Runnable afterKeyed = () -> {};

  /** One statement. */
  final class OpenStatement {
    private final StatementCancellation cancellation;
    private final boolean keyed;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private Runnable release = () -> {};

    private OpenStatement(StatementCancellation cancellation, boolean keyed) {
      this.cancellation = cancellation;
      this.keyed = keyed;
    }

    void limitTo(Duration time) {
      cancellation.cancelAfter(time, ended);
    }

    /**
     * Does some of the statement's work, and makes it the statement that {@link
     * OpenStatements#cancel} cancels.
     */
    <T> T resume(Supplier<T> work) {
      activate(this);
      return work.get();
    }

    /**
     * Registers what to free on a cancellation or a disconnect. If that has happened already, it is
     * freed now.
     */
    void holding(Runnable resource) {
      boolean late;
      synchronized (OpenStatements.this) {
        release = resource;
        late = closed;
      }
      cancellation.onCancel(resource);
      if (late) {
        leave();
      }
    }

    void end() {
      ended.complete(true);
      // The latest statement stays known for its id, and must not keep its text or its rows.
      cancellation.forgetStatement();
      synchronized (OpenStatements.this) {
        release = () -> {};
        entries.remove(this);
      }
      releaseIfDone();
    }

    private void leave() {
      if (keyed) {
        cancellation.markClientGone();
      } else {
        cancellation.cancel(CLIENT_LEFT);
      }
      Runnable resource;
      synchronized (OpenStatements.this) {
        resource = release;
      }
      resource.run();
    }
  }

  synchronized OpenStatement start(StatementCancellation cancellation, boolean keyed) {
    if (entries.size() >= MOST) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d results open; close some".formatted(MOST));
    }
    OpenStatement entry = new OpenStatement(cancellation, keyed);
    if (closed && !keyed) {
      entry.cancellation.cancel(CLIENT_LEFT);
    }
    entries.add(entry);
    activate(entry);
    return entry;
  }

  synchronized OptionalLong latestJobId() {
    return active == null ? OptionalLong.empty() : active.cancellation.jobId();
  }

  synchronized OptionalLong latestRecordId() {
    return active == null ? OptionalLong.empty() : active.cancellation.recordId();
  }

  /** Runs a wait that precedes a statement, and that {@link #cancel} ends too. */
  <T> T waiting(Optional<Duration> limit, Supplier<T> wait) {
    var cancellation = new StatementCancellation();
    var ended = new CompletableFuture<Boolean>();
    limit.ifPresent(time -> cancellation.cancelAfter(time, ended));
    synchronized (this) {
      waits.add(cancellation);
    }
    try {
      return cancellation.polled(wait);
    } finally {
      ended.complete(true);
      synchronized (this) {
        waits.remove(cancellation);
      }
    }
  }

  /** Until a statement starts or is resumed, there is none to cancel. */
  synchronized void noteIdle() {
    isIdle = true;
  }

  synchronized void cancel() {
    waits.forEach(wait -> wait.cancel(CLIENT_ASKED));
    if (active != null && !isIdle) {
      active.cancellation.cancel(CLIENT_ASKED);
    }
  }

  /** {@code release} frees what statements with keys, which go on, may need until they end. */
  void close(Runnable release) {
    List<OpenStatement> left;
    synchronized (this) {
      closed = true;
      afterKeyed = release;
      left = List.copyOf(entries);
    }
    left.forEach(OpenStatement::leave);
    releaseIfDone();
  }

  private void releaseIfDone() {
    Runnable release;
    synchronized (this) {
      if (entries.stream().anyMatch(entry -> entry.keyed)) {
        return;
      }
      release = afterKeyed;
      afterKeyed = () -> {};
    }
    release.run();
  }

  private synchronized void activate(OpenStatement entry) {
    active = entry;
    isIdle = false;
  }
}
