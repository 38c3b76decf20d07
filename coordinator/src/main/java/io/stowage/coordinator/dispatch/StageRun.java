package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.tiling.Feed;
import io.stowage.coordinator.tiling.Relays;
import io.stowage.coordinator.tiling.Slot;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Measure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One stage of an attempt: its task assignments, and the state of each. */
public final class StageRun {
  private final int id;
  private final PhysicalPlan plan;
  private final Optional<Stage.Sampling> sampling;
  private final List<Slot> slots;
  private final List<SlotRun> runs;
  private PhysicalPlan planAsSent;
  private List<Piece> pieces = List.of();
  private boolean disturbed;

  public StageRun(int id, PhysicalPlan plan, Optional<Stage.Sampling> sampling, List<Slot> slots) {
    this.id = id;
    this.plan = plan;
    this.planAsSent = plan;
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

  /** The first report of each task. Valid once the stage has finished. */
  public List<TaskReport> reports() {
    return runs.stream().map(SlotRun::report).toList();
  }

  /** Where each task's output is, or was before it was lost. Valid once the stage has finished. */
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

  /** Whether its tasks download rows or send copies of files. */
  boolean usesNetwork() {
    return plan.nodes()
        .map(PhysicalPlan::operator)
        .anyMatch(it -> it instanceof Exchange || it instanceof TableWrite);
  }

  /** The plan, in which exchanges that have relays read those. */
  PhysicalPlan planAsSent() {
    return planAsSent;
  }

  /** The tasks that read from all senders of an exchange, by the exchange's node number. */
  Map<Integer, List<SlotRun>> receivers() {
    Map<Integer, List<SlotRun>> receivers = new TreeMap<>();
    for (SlotRun run : runs) {
      run.slot()
          .feeds()
          .forEach(
              (node, feed) -> {
                if (feed instanceof Feed.Senders) {
                  receivers.computeIfAbsent(node, _ -> new ArrayList<>()).add(run);
                }
              });
    }
    return receivers;
  }

  /**
   * Makes an exchange read from relays instead of its senders, and returns the stage of those
   * relays.
   */
  StageRun reroute(int node, List<SlotRun> receivers, Relays relays, int relayId) {
    PhysicalPlan scan = relays.plan().input();
    // Relays hold just the columns that the exchange carries.
    HeldScan relayed = HeldScan.whole(((HeldScan) scan.operator()).held(), scan.columns());
    planAsSent =
        planAsSent.replacing(
            scan, new PhysicalPlan(relayed, List.of(), scan.delivered(), scan.estimate()));
    for (int i = 0; i < receivers.size(); i++) {
      receivers.get(i).refeed(node, new Feed.Shares(relayId, relays.readBy().get(i), false));
    }
    return new StageRun(relayId, relays.plan(), Optional.empty(), relays.slots());
  }

  List<SlotRun> runs() {
    return runs;
  }

  /** The most bytes of its output that one worker still holds. */
  long largestHolding() {
    Map<WorkerId, Long> bytes = new HashMap<>();
    for (SlotRun run : runs) {
      if (!run.isReleased()) {
        bytes.merge(run.piece().worker(), run.piece().measure().bytes(), Long::sum);
      }
    }
    return bytes.values().stream().reduce(0L, Math::max);
  }

  void disturb() {
    disturbed = true;
  }

  void piecesChanged() {
    pieces = List.of();
  }
}
