package io.stowage.worker.scheduler;

import io.stowage.execution.operator.CancellationToken;
import java.util.OptionalLong;

/**
 * What the scheduler knows of one task. All but the volatile field are used under the scheduler's
 * lock.
 */
class ScheduledTask {
  enum State {
    /** It has no thread and no memory. */
    QUEUED,
    /** It holds a core. */
    RUNNING,
    /** It waits for a disk, a link or a lock most of the time, so it needs no core of its own. */
    BLOCKED,
    /** It waits at a checkpoint for its turn. */
    SUSPENDED,
    /** It was cancelled or evicted, and ends at its next checkpoint. It has given up its place. */
    STOPPING
  }

  final JobShare job;
  final CancellationToken cancellation;
  State state = State.QUEUED;
  TaskPlaces.Kind place = TaskPlaces.Kind.SHORT;

  /** The service since it last started, which an eviction would waste. */
  long ranNanos;

  OptionalLong lostLongPlaceAt = OptionalLong.empty();

  /** Makes its next checkpoint ask the scheduler what to do. */
  volatile boolean mustYield;

  ScheduledTask(JobShare job, CancellationToken cancellation) {
    this.job = job;
    this.cancellation = cancellation;
  }

  boolean getsOnlyIdleCores() {
    return overstays() && !job.isInShortStage;
  }

  /** Whether it may start in a place for short jobs if there is none for long ones. */
  boolean mayBorrowShortPlace() {
    return state == State.QUEUED && job.hasEndedStage && job.isInShortStage;
  }

  /** Whether it has a place for short jobs, although its job has turned out to be long. */
  boolean overstays() {
    return state != State.QUEUED && place == TaskPlaces.Kind.SHORT && job.level > 0;
  }
}
