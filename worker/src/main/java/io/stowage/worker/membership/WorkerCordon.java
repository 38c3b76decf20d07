package io.stowage.worker.membership;

import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerCordonApi;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets a worker leave without costing jobs their work. It tells the coordinators, which then send
 * its tasks to the other holders of its files, and waits for the work that it already has. It never
 * refuses a task, so a job that has nowhere else to go still runs.
 */
public final class WorkerCordon implements WorkerCordonApi {
  /** Under the 30 seconds after which container platforms kill a process. */
  static final Duration LONGEST_STOP = Duration.ofSeconds(20);

  /** Jobs read the workers' health four times a second, and a task may be on its way. */
  static final Duration TIME_TO_NOTICE = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The coordinators, as far as a cordon needs them. */
  public interface Audience {
    /** Sends a heartbeat now, and waits for the answers. Returns whether any came. */
    boolean announce(CordonState state);

    /** Whether some coordinator has answered its last heartbeat. */
    boolean isListening();
  }

  private final AtomicReference<CordonState> state = new AtomicReference<>(CordonState.NONE);
  private final Audience coordinators;
  private final BooleanSupplier isNeeded;
  private final Consumer<Duration> sleep;

  public WorkerCordon(Audience coordinators, BooleanSupplier isNeeded) {
    this(coordinators, isNeeded, WorkerCordon::sleepFor);
  }

  WorkerCordon(Audience coordinators, BooleanSupplier isNeeded, Consumer<Duration> sleep) {
    this.coordinators = coordinators;
    this.isNeeded = isNeeded;
    this.sleep = sleep;
  }

  public CordonState state() {
    return state.get();
  }

  @Override
  public void setCordoned(boolean cordoned) {
    var _ = changeTo(cordoned ? CordonState.Kind.CORDONED : CordonState.Kind.NONE);
  }

  @Override
  public Progress progress() {
    if (!state().isCordoned()) {
      return Progress.NOT_CORDONED;
    }
    return isNeeded.getAsBoolean() ? Progress.NEEDED : Progress.MAY_STOP;
  }

  /**
   * Announces the end of this process, and waits for a bounded time until no job needs it. Without
   * coordinators there are no jobs, so a whole cluster stops at once.
   */
  public void prepareToStop() {
    if (!changeTo(CordonState.Kind.STOPPING)) {
      return;
    }
    for (long polls = LONGEST_STOP.dividedBy(POLL_INTERVAL);
        polls > 0 && isNeeded.getAsBoolean() && coordinators.isListening();
        polls--) {
      sleep.accept(POLL_INTERVAL);
    }
  }

  /** Returns whether any coordinator has heard of it. The others learn it from later heartbeats. */
  private boolean changeTo(CordonState.Kind next) {
    boolean heard = coordinators.announce(state.updateAndGet(present -> present.changedTo(next)));
    if (heard) {
      sleep.accept(TIME_TO_NOTICE);
    }
    return heard;
  }

  private static void sleepFor(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
