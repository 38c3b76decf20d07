package io.stowage.coordinator.membership;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, by incarnation, how long each node that should be alive has been silent. Time counts only
 * while this coordinator is itself up to date: after a pause of its own, or an outage of the
 * catalog, every node's timer starts again. Times come from any monotonic clock.
 */
final class HeartbeatTracker {
  /**
   * A longer gap between two refreshes of the topology means that this coordinator was paused or
   * cut off.
   */
  static final Duration LONGEST_REFRESH_GAP = Duration.ofSeconds(4);

  private final Map<Long, Duration> heardAt = new HashMap<>();

  /** What the ports of silent nodes have said since their last heartbeats, if anything. */
  private final Map<Long, KnockAnswer> knockAnswers = new HashMap<>();

  private @Nullable Duration refreshedAt;

  /** Records a heartbeat. One from an incarnation that is not tracked yet is ignored. */
  synchronized void heard(long incarnation, Duration now) {
    heardAt.replace(incarnation, now);
    knockAnswers.remove(incarnation);
  }

  /**
   * Records the answer to a connection that was opened at that time. No answer changes nothing,
   * since a paused process's queue of connections may have filled up.
   */
  synchronized void knocked(long incarnation, KnockAnswer answer, Duration at) {
    if (answer != KnockAnswer.NONE && heardAt.getOrDefault(incarnation, at).compareTo(at) < 0) {
      knockAnswers.put(incarnation, answer);
    }
  }

  synchronized boolean isUpToDate(Duration now) {
    return refreshedAt != null && now.minus(refreshedAt).compareTo(LONGEST_REFRESH_GAP) < 0;
  }

  /** From now on, tracks exactly the nodes that are alive in this fresh topology. */
  synchronized void trackLiveNodes(ClusterTopology topology, CoordinatorId self, Duration now) {
    Set<Long> alive = new HashSet<>();
    topology.workers().values().stream()
        .filter(worker -> worker.state() != WorkerState.DEAD)
        .forEach(worker -> alive.add(worker.incarnation()));
    topology.coordinators().stream()
        .filter(other -> other.alive() && !other.id().equals(self))
        .forEach(other -> alive.add(other.id().incarnation()));
    heardAt.keySet().retainAll(isUpToDate(now) ? alive : Set.of());
    knockAnswers.keySet().retainAll(heardAt.keySet());
    alive.forEach(incarnation -> heardAt.putIfAbsent(incarnation, now));
    refreshedAt = now;
  }

  /** The incarnations that had been silent for longer than this at the last refresh. */
  Set<Long> silentLongerThan(Duration patience) {
    return silentLongerThan(_ -> patience);
  }

  /** Likewise, with a patience that depends on what each one's port has said. */
  synchronized Set<Long> silentLongerThan(Function<KnockAnswer, Duration> patience) {
    Duration now = Objects.requireNonNullElse(refreshedAt, Duration.ZERO);
    return heardAt.entrySet().stream()
        .filter(
            entry -> {
              KnockAnswer answer = knockAnswers.getOrDefault(entry.getKey(), KnockAnswer.NONE);
              return now.minus(entry.getValue()).compareTo(patience.apply(answer)) > 0;
            })
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
