package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.tiling.Slot;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.Measure;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One stage of an attempt: its slots, and what has come of each. */
public final class StageRun {
  private final int id;
  private final PhysicalPlan plan;
  private final Optional<Stage.Sampling> sampling;
  private final List<Slot> slots;
  private final List<SlotRun> runs;
  private List<Piece> pieces = List.of();
  private boolean disturbed;

  public StageRun(int id, PhysicalPlan plan, Optional<Stage.Sampling> sampling, List<Slot> slots) {
    this.id = id;
    this.plan = plan;
    this.sampling = sampling;
    this.slots = slots;
    this.runs =
        IntStream.range(0, slots.size())
            .mapToObj(index -> new SlotRun(this, index, slots.get(index)))
            .toList();
  }

  public int id() {
    return id;
  }

  public PhysicalPlan plan() {
    return plan;
  }

  public Optional<Stage.Sampling> sampling() {
    return sampling;
  }

  public List<Slot> slots() {
    return slots;
  }

  /** Once the stage is finished: the first report of each slot. */
  public List<TaskReport> reports() {
    return runs.stream().map(SlotRun::report).toList();
  }

  /** Once the stage is finished: where each slot's output is, or last was. */
  public List<Piece> pieces() {
    if (pieces.isEmpty()) {
      pieces = runs.stream().map(SlotRun::piece).toList();
    }
    return pieces;
  }

  public Measure output() {
    return reports().stream().map(TaskReport::output).reduce(Measure.ZERO, Measure::plus);
  }

  /** Whether any task ran elsewhere than planned, or more than once. */
  public boolean wasDisturbed() {
    return disturbed;
  }

  List<SlotRun> runs() {
    return runs;
  }

  void disturb() {
    disturbed = true;
  }

  void piecesChanged() {
    pieces = List.of();
  }
}
