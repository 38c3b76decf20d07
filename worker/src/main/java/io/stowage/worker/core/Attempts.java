package io.stowage.worker.core;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FaultException;
import io.stowage.worker.held.Holdings;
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
final class Attempts {
  /**
   * How many ended attempts are remembered, to refuse late messages. Work from an even later
   * message is freed when its lease expires.
   */
  private static final int REMEMBERED_ENDS = 8192;

  private final WorkerId self;
  private final InstantSource clock;
  private final LongFunction<Attempt> factory;
  private final Map<Long, Attempt> open = new ConcurrentHashMap<>();
  private final SequencedSet<Long> ended = new LinkedHashSet<>();

  Attempts(WorkerId self, InstantSource clock, LongFunction<Attempt> factory) {
    this.self = self;
    this.clock = clock;
    this.factory = factory;
  }

  /**
   * Returns the attempt's state for new work, creating it if needed. Fails if the attempt has
   * ended.
   */
  synchronized Attempt join(long number) {
    if (ended.contains(number)) {
      throw Attempt.ended(number);
    }
    Attempt attempt = open.computeIfAbsent(number, factory::apply);
    attempt.renew(clock.instant());
    return attempt;
  }

  Optional<Attempt> find(long number) {
    return Optional.ofNullable(open.get(number));
  }

  /** Returns the task outputs that the attempt's earlier stages left on this worker. */
  Holdings holdings(long number) {
    return find(number)
        .orElseThrow(() -> FaultException.lost(self, "has nothing of attempt " + number, null))
        .holdings();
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
    Attempt attempt = open.remove(number);
    if (attempt != null) {
      attempt.close();
    }
  }
}
