package io.stowage.coordinator.membership;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * For how long each node that should be alive has not been heard of, by incarnation. Time counts
 * only while this coordinator is attentive: after a pause of its own, or an outage of the catalog,
 * everyone starts afresh. Times are those of any steady clock.
 */
final class Silences {
  /** A longer gap between two surveys is this coordinator's own lapse. */
  static final Duration LAPSE = Duration.ofSeconds(4);

  private final Map<Long, Duration> heardAt = new HashMap<>();
  private @Nullable Duration surveyedAt;

  /** News of an incarnation that no survey has seen yet changes nothing. */
  synchronized void heard(long incarnation, Duration now) {
    heardAt.replace(incarnation, now);
  }

  synchronized boolean isAttentive(Duration now) {
    return surveyedAt != null && now.minus(surveyedAt).compareTo(LAPSE) < 0;
  }

  /** Watches, from now on, exactly the nodes that a fresh topology has alive. */
  synchronized void survey(Topology topology, CoordinatorId self, Duration now) {
    Set<Long> alive = new HashSet<>();
    topology.workers().values().stream()
        .filter(worker -> worker.state() != WorkerState.DEAD)
        .forEach(worker -> alive.add(worker.incarnation()));
    topology.coordinators().stream()
        .filter(other -> other.alive() && !other.id().equals(self))
        .forEach(other -> alive.add(other.id().incarnation()));
    heardAt.keySet().retainAll(isAttentive(now) ? alive : Set.of());
    alive.forEach(incarnation -> heardAt.putIfAbsent(incarnation, now));
    surveyedAt = now;
  }

  /** Those that had been silent for longer than this at the last survey. */
  synchronized Set<Long> longerThan(Duration patience) {
    Duration cutoff = Objects.requireNonNullElse(surveyedAt, Duration.ZERO).minus(patience);
    return heardAt.entrySet().stream()
        .filter(entry -> entry.getValue().compareTo(cutoff) < 0)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
