package io.stowage.coordinator.membership;

import com.google.common.collect.Maps;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The evidence by which {@link WorkerHealthTracker} calls a worker avoided: it sends heartbeats,
 * but jobs have failed to use it.
 *
 * <p>Say that the link between workers A and B is cut, while both still reach the coordinators.
 * Neither is declared dead, so every job would wait six seconds for B and then repeat B's work.
 * Once two attempts have given B up, it is listed here, and later attempts leave it out from the
 * start. After a minute it is tried again. If it still cannot be reached it is left out for twice
 * as long, and so on up to 16 minutes.
 *
 * <p>A worker that only gave no answer, or had broken links, need not wait so long. It is probed,
 * with those links, and is taken back after a few probes in a row have succeeded. Pings may pass
 * where rows do not, so each relapse needs four times as many.
 *
 * <p>Time is counted in the worker's own heartbeats. A worker that has restarted starts afresh.
 * Safe for many threads.
 */
final class JobComplaints {
  static final int FIRST_HEARTBEATS = 60;
  private static final int MOST_HEARTBEATS = 16 * FIRST_HEARTBEATS;

  /** One attempt alone may have met a connection that merely broke. */
  private static final int ATTEMPTS_NEEDED = 2;

  static final int FIRST_PROBES = 4;

  private static final class Suspicion {
    final long incarnation;
    final Set<Long> attempts = new HashSet<>();
    int period = FIRST_HEARTBEATS;
    int heartbeatsLeft = FIRST_HEARTBEATS;

    /** Whether it has failed in a way that no ping can show, such as a full or hung disk. */
    boolean unfit;

    Map<WorkerId, List<WorkerId>> unreached = Map.of();
    int probesNeeded = FIRST_PROBES;
    int probesPassed;
    boolean probing;

    Suspicion(long incarnation) {
      this.incarnation = incarnation;
    }

    boolean isListed() {
      return attempts.size() >= ATTEMPTS_NEEDED;
    }
  }

  private final Map<WorkerId, Suspicion> suspicions = new HashMap<>();

  synchronized void report(WorkerId worker, long incarnation, long attempt) {
    suspect(worker, incarnation, attempt).ifPresent(suspicion -> suspicion.unfit = true);
  }

  synchronized void reportCutOff(
      WorkerId worker, long incarnation, long attempt, Map<WorkerId, List<WorkerId>> unreached) {
    suspect(worker, incarnation, attempt)
        .filter(_ -> !unreached.isEmpty())
        .ifPresent(suspicion -> suspicion.unreached = unreached);
  }

  /** Starts a probe of each listed worker that may have recovered, unless one is under way. */
  void probe(WorkerApiProvider workers) {
    dueProbes()
        .forEach(
            (worker, suspicion) -> {
              List<CompletableFuture<Void>> pings = new ArrayList<>();
              pings.add(workers.link(worker).renew(List.of()));
              unreachedOf(suspicion)
                  .forEach((caller, peers) -> pings.add(workers.link(caller).reach(peers)));
              var _ =
                  FutureCombinators.allOf(pings)
                      .whenComplete((_, failure) -> probed(suspicion, failure == null));
            });
  }

  private synchronized Map<WorkerId, Suspicion> dueProbes() {
    Map<WorkerId, Suspicion> due =
        new TreeMap<>(
            Maps.filterValues(suspicions, it -> it.isListed() && !it.unfit && !it.probing));
    due.values().forEach(suspicion -> suspicion.probing = true);
    return due;
  }

  private synchronized Map<WorkerId, List<WorkerId>> unreachedOf(Suspicion suspicion) {
    return suspicion.unreached;
  }

  private synchronized void probed(Suspicion suspicion, boolean passed) {
    suspicion.probing = false;
    suspicion.probesPassed = passed ? suspicion.probesPassed + 1 : 0;
    if (suspicion.probesPassed >= suspicion.probesNeeded && !suspicion.unfit) {
      suspicion.attempts.clear();
      suspicion.probesPassed = 0;
      suspicion.probesNeeded *= 4;
      suspicion.heartbeatsLeft = FIRST_HEARTBEATS;
    }
  }

  private Optional<Suspicion> suspect(WorkerId worker, long incarnation, long attempt) {
    Suspicion suspicion = suspicions.get(worker);
    if (suspicion == null || suspicion.incarnation < incarnation) {
      suspicion = new Suspicion(incarnation);
      suspicions.put(worker, suspicion);
    }
    if (suspicion.incarnation == incarnation && suspicion.attempts.add(attempt)) {
      suspicion.heartbeatsLeft = suspicion.period;
    }
    return Optional.of(suspicion).filter(it -> it.incarnation == incarnation);
  }

  synchronized void heartbeat(WorkerId worker) {
    Suspicion suspicion = suspicions.get(worker);
    if (suspicion == null || --suspicion.heartbeatsLeft > 0) {
      return;
    }
    if (suspicion.isListed()) {
      suspicion.attempts.clear();
      suspicion.period = Math.min(MOST_HEARTBEATS, 2 * suspicion.period);
      suspicion.heartbeatsLeft = FIRST_HEARTBEATS;
    } else {
      suspicions.remove(worker);
    }
  }

  /** The listed workers, starting with those that the most attempts gave up. */
  synchronized List<WorkerId> listed(ToLongFunction<WorkerId> currentIncarnation) {
    return suspicions.entrySet().stream()
        .filter(entry -> entry.getValue().isListed())
        .filter(
            entry -> entry.getValue().incarnation == currentIncarnation.applyAsLong(entry.getKey()))
        .sorted(
            Comparator.<Map.Entry<WorkerId, Suspicion>>comparingInt(
                    entry -> -entry.getValue().attempts.size())
                .thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList();
  }

  synchronized void retain(Predicate<WorkerId> serves) {
    suspicions.keySet().removeIf(serves.negate());
  }
}
