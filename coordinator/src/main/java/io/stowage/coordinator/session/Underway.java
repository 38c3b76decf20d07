package io.stowage.coordinator.session;

import io.stowage.coordinator.order.Cancellation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A session's statements that have not ended: the one that is running, and those with rows still to
 * send or receive.
 */
final class Underway {
  private static final int MOST = 64;
  private static final String CLIENT_LEFT = "because its client went away";

  private final Set<Entry> entries = new HashSet<>();
  private @Nullable Entry active;
  private boolean closed;

  /** One statement. */
  final class Entry {
    private final Cancellation cancellation = new Cancellation();
    private final boolean keyed;
    private final CompletableFuture<Boolean> timer = new CompletableFuture<>();
    private Runnable release = () -> {};

    private Entry(boolean keyed) {
      this.keyed = keyed;
    }

    Cancellation cancellation() {
      return cancellation;
    }

    void limitTo(Duration time) {
      var _ =
          timer
              .completeOnTimeout(true, time.toMillis(), TimeUnit.MILLISECONDS)
              .thenAccept(
                  expired -> {
                    if (expired) {
                      cancellation.cancel("by statement_timeout");
                    }
                  });
    }

    /**
     * Does some of the statement's work, and makes it the statement that {@link Underway#cancel}
     * cancels.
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
      synchronized (Underway.this) {
        release = resource;
        late = closed;
      }
      cancellation.onCancel(resource);
      if (late) {
        leave();
      }
    }

    void end() {
      timer.complete(false);
      synchronized (Underway.this) {
        entries.remove(this);
      }
    }

    private void leave() {
      if (keyed) {
        cancellation.desert();
      } else {
        cancellation.cancel(CLIENT_LEFT);
      }
      Runnable resource;
      synchronized (Underway.this) {
        resource = release;
      }
      resource.run();
    }
  }

  synchronized Entry start(boolean keyed) {
    if (entries.size() >= MOST) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have %d results open; close some".formatted(MOST));
    }
    Entry entry = new Entry(keyed);
    if (closed && !keyed) {
      entry.cancellation.cancel(CLIENT_LEFT);
    }
    entries.add(entry);
    active = entry;
    return entry;
  }

  synchronized void cancel() {
    if (active != null) {
      active.cancellation.cancel("at its client's request");
    }
  }

  void close() {
    List<Entry> left;
    synchronized (this) {
      closed = true;
      left = List.copyOf(entries);
    }
    left.forEach(Entry::leave);
  }

  private synchronized void activate(Entry entry) {
    active = entry;
  }
}
