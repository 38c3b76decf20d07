package io.stowage.coordinator.repair;

import io.stowage.catalog.placement.CopyRoute;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives repair its share of the links that jobs keep full, whatever their speed. A worker takes
 * part in one such transfer at a time, with the priority of a job, and then rests three times as
 * long as that took. For one thread.
 */
final class FullLinkShare {
  private static final int RESTS_PER_TURN = 3;

  /** A link that is full only briefly needs no turns. */
  private static final Duration FIRST_REST = Duration.ofSeconds(3);

  private final Map<WorkerId, Duration> restsUntil = new HashMap<>();
  private final Map<CopyRoute, RepairTransfer> turns = new LinkedHashMap<>();
  private final Set<WorkerId> busy = new HashSet<>();

  boolean isTurnOf(WorkerId worker, Duration now) {
    return !busy.contains(worker)
        && restsUntil.computeIfAbsent(worker, _ -> now.plus(FIRST_REST)).compareTo(now) <= 0;
  }

  void started(RepairTransfer transfer) {
    turns.put(transfer.route(), transfer);
    busy.addAll(endsOf(transfer));
  }

  void noteEndedTurns(Duration now) {
    for (RepairTransfer transfer : List.copyOf(turns.values())) {
      if (transfer.ended().isDone()) {
        turns.remove(transfer.route());
        for (WorkerId worker : endsOf(transfer)) {
          busy.remove(worker);
          restsUntil.put(
              worker, now.plusMillis(RESTS_PER_TURN * transfer.activity(now).runningMs()));
        }
      }
    }
  }

  private static List<WorkerId> endsOf(RepairTransfer transfer) {
    return List.of(transfer.route().from(), transfer.route().to());
  }
}
