package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.tiling.Feed;
import io.stowage.coordinator.tiling.Slot;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.coordinator.tiling.Whereabouts;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of one task assignment across its first run, its retries and its speculative copies.
 */
final class SlotRun {
  private final StageRun stage;
  private final int index;
  private Slot slot;

  /** The workers that are running it now. */
  private final Set<WorkerId> running = new HashSet<>();

  private final Set<WorkerId> declined = new HashSet<>();
  private @Nullable TaskReport report;
  private @Nullable Piece piece;
  private int launches;
  private boolean released;

  SlotRun(StageRun stage, int index, Slot slot) {
    this.stage = stage;
    this.index = index;
    this.slot = slot;
  }

  StageRun stage() {
    return stage;
  }

  int index() {
    return index;
  }

  Slot slot() {
    return slot;
  }

  void refeed(int node, Feed feed) {
    slot = slot.with(Map.of(node, feed));
  }

  int launches() {
    return launches;
  }

  int runners() {
    return running.size();
  }

  boolean isReported() {
    return report != null;
  }

  TaskReport report() {
    return Objects.requireNonNull(report, "the task has not run");
  }

  Piece piece() {
    return Objects.requireNonNull(piece, "the task has not run");
  }

  /** Whether its output can be read. An empty one needs no worker. */
  boolean isAvailable(Whereabouts whereabouts) {
    return piece != null
        && (piece.measure().rows() == 0 || (!released && whereabouts.isUsable(piece.worker())));
  }

  /** Its output counts as lost from now on. */
  void release() {
    released = true;
  }

  boolean isReleased() {
    return released;
  }

  boolean mayTry(WorkerId worker) {
    return !running.contains(worker) && !declined.contains(worker);
  }

  void started(WorkerId worker) {
    running.add(worker);
    if (++launches > 1 || !worker.equals(slot.preferred().getFirst())) {
      stage.disturb();
    }
  }

  void ended(WorkerId worker) {
    running.remove(worker);
  }

  void declinedBy(WorkerId worker) {
    declined.add(worker);
  }

  /**
   * Accepts a run's output as the task's output. Other tasks may have read part of an earlier run's
   * output, so both must have the same rows. A LIMIT or a tie in a ranking can make them differ,
   * and then the attempt fails.
   */
  void accept(TaskReport latest, WorkerId worker) {
    if (report == null) {
      report = latest;
    } else if (report.fingerprint() != latest.fingerprint()
        || !report.output().equals(latest.output())) {
      throw new Unavailable(
          SqlState.SERIALIZATION_FAILURE,
          "a task that was lost gave other rows when it was run again; run the job again");
    }
    piece = new Piece(latest.task(), worker, slot.interval(), latest.output());
    released = false;
    stage.piecesChanged();
  }
}
