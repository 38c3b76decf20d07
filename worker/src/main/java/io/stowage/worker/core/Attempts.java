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

/** The attempts that a worker has a part in, each until it ends or its lease runs out. */
final class Attempts {
  /** A message so late that its attempt has dropped out of these is cleaned up by the lease. */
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

  /** For new work, which is refused if the attempt has ended. */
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

  /** For reading what earlier work left. */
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

  /** These have not ended: a coordinator that was only cut off finds their pieces lost. */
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
