package io.stowage.worker.core;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.worker.output.TaskOutputStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * The job attempts in which a worker takes part. Each is kept until it ends or its lease expires.
 */
final class WorkerAttemptRegistry {
  /**
   * How many ended attempts are remembered, to refuse late messages. Work from an even later
   * message is freed when its lease expires.
   */
  private static final int REMEMBERED_ENDS = 8192;

  private final WorkerId self;
  private final InstantSource clock;
  private final LongFunction<WorkerAttemptState> factory;
  private final Map<Long, WorkerAttemptState> open = new ConcurrentHashMap<>();
  private final SequencedSet<Long> ended = new LinkedHashSet<>();

  WorkerAttemptRegistry(
      WorkerId self, InstantSource clock, LongFunction<WorkerAttemptState> factory) {
    this.self = self;
    this.clock = clock;
    this.factory = factory;
  }

  /**
   * Returns the attempt's state for new work, creating it if needed. Fails if the attempt has
   * ended.
   */
  synchronized WorkerAttemptState join(long number) {
    if (ended.contains(number)) {
      throw WorkerAttemptState.ended(number);
    }
    WorkerAttemptState attempt = open.computeIfAbsent(number, factory::apply);
    attempt.renew(clock.instant());
    return attempt;
  }

  Optional<WorkerAttemptState> find(long number) {
    return Optional.ofNullable(open.get(number));
  }

  /** Returns the task outputs that the attempt's earlier stages left on this worker. */
  TaskOutputStore outputs(long number) {
    return find(number)
        .orElseThrow(() -> TaskFaultException.lost(self, "has nothing of attempt " + number, null))
        .outputs();
  }

  boolean anyNeedsWorker() {
    return open.values().stream().anyMatch(WorkerAttemptState::needsWorker);
  }

  void end(long number) {
    synchronized (this) {
      if (ended.add(number) && ended.size() > REMEMBERED_ENDS) {
        ended.removeFirst();
      }
    }
    drop(number);
  }

  /**
   * Frees the attempts whose lease has expired. They are not marked as ended: a coordinator that
   * was only cut off finds their outputs lost, and may recompute them.
   */
  void expire(Instant cutoff) {
    open.forEach(
        (number, attempt) -> {
          if (attempt.silentSince(cutoff)) {
            drop(number);
          }
        });
  }

  private void drop(long number) {
    WorkerAttemptState attempt = open.remove(number);
    if (attempt != null) {
      attempt.close();
    }
  }
}
