package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one attempt believes of each worker. It changes only between the dispatcher's decisions, so
 * that each of those sees one state.
 *
 * <p>Changes are numbered, and a message to a worker notes the {@link #epoch} in which it was sent.
 * Say that a task is sent in epoch 4, that a sender of its input pauses in epoch 5 and returns in
 * epoch 6, and that the task then reports a failed fetch. The pause explains that, so neither the
 * link nor the task is blamed.
 */
final class AttemptWorkers {
  enum Standing {
    ACTIVE,
    /** It answers, but gets a task only if no other worker can run that. */
    CORDONED,
    /** It gets no tasks. Its outputs are made elsewhere too, and count again if it returns. */
    SILENT,
    /** Its outputs are gone. It is used again once it has a later incarnation. */
    LOST
  }

  /** Active workers have no entry. */
  private final Map<WorkerId, Standing> standings = new TreeMap<>();

  private final Map<WorkerId, Long> lostIncarnations = new HashMap<>();
  private final Map<WorkerId, Long> lastAbsent = new HashMap<>();
  private final Map<WorkerId, Long> lastLost = new HashMap<>();
  private long epoch;

  long epoch() {
    return epoch;
  }

  Standing standingOf(WorkerId worker) {
    return standings.getOrDefault(worker, Standing.ACTIVE);
  }

  List<WorkerId> allIn(Standing standing) {
    return standings.keySet().stream().filter(worker -> standingOf(worker) == standing).toList();
  }

  /** Whether the worker has been silent or lost at any time since that epoch. */
  boolean wasAbsentSince(WorkerId worker, long since) {
    return isAbsent(standingOf(worker)) || lastAbsent.getOrDefault(worker, -1L) >= since;
  }

  boolean wasLostSince(WorkerId worker, long since) {
    return standingOf(worker) == Standing.LOST || lastLost.getOrDefault(worker, -1L) >= since;
  }

  boolean hasOutlivedLoss(WorkerId worker, long incarnation) {
    return incarnation > lostIncarnations.getOrDefault(worker, Long.MAX_VALUE);
  }

  void lose(WorkerId worker, long incarnation) {
    lostIncarnations.put(worker, incarnation);
    set(worker, Standing.LOST);
  }

  void set(WorkerId worker, Standing standing) {
    Standing was = standingOf(worker);
    if (standing == was) {
      return;
    }
    if (isAbsent(was)) {
      lastAbsent.put(worker, epoch);
    }
    if (was == Standing.LOST) {
      lastLost.put(worker, epoch);
    }
    standings.compute(worker, (_, _) -> standing == Standing.ACTIVE ? null : standing);
    epoch++;
  }

  private static boolean isAbsent(Standing standing) {
    return standing == Standing.SILENT || standing == Standing.LOST;
  }
}
