package io.stowage.worker.exchange;

import io.stowage.execution.task.TaskKeyRangeFilter;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One exchange in a stage's plan. It works out which shuffle partitions each task must read through
 * it.
 */
record StageExchange(Stage stage, int node, PhysicalPlan plan, ExchangeKind movement) {
  static List<StageExchange> allOf(Stage stage) {
    List<PhysicalPlan> nodes = stage.plan().nodes().toList();
    List<StageExchange> sites = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      if (nodes.get(node).operator() instanceof Exchange(ExchangeKind movement)) {
        sites.add(new StageExchange(stage, node, nodes.get(node), movement));
      }
    }
    return sites;
  }

  MaterializedScan scan() {
    return (MaterializedScan) plan.input().operator();
  }

  boolean isBroadcast() {
    return movement instanceof ExchangeKind.Broadcast;
  }

  /**
   * Whether a large input may be read without being kept. Several tasks read a broadcast. A gather
   * crosses one link, which would carry the whole exchange again if its task were run again.
   */
  boolean mayBeStreamed() {
    return !isBroadcast() && !(movement instanceof ExchangeKind.Gather);
  }

  boolean onlyRelays(Task task) {
    return task.sources().get(node) instanceof TaskInput.Senders senders && senders.inTransit();
  }

  boolean keepsOrder() {
    return !plan.delivered().order().isEmpty();
  }

  /**
   * Returns what a task must fetch, in the senders' order. Empty outputs are left out, and so are
   * aligned outputs that are already on the task's worker.
   */
  List<ShufflePartitionRequest> requestsOf(Task task) {
    TaskInput source = task.sources().get(node);
    if (source instanceof TaskInput.TaskOutputs(List<TaskOutput> pieces)) {
      return pieces.stream()
          .filter(piece -> piece.measure().rows() > 0 && !piece.worker().equals(task.worker()))
          .map(piece -> aligned(task, piece))
          .toList();
    }
    if (!(source instanceof TaskInput.Senders(Optional<List<TaskOutput>> own, boolean _))) {
      return List.of();
    }
    ShuffleReadSpec readSpec =
        new ShuffleReadSpec(
            scan(),
            movement instanceof ExchangeKind.Repartition(Scheme scheme, List<ColumnOrLiteral> keys)
                ? Optional.of(
                    new ShuffleReadSpec.Route(
                        stage.cuts().orElse(scheme), keys, OptionalInt.empty()))
                : Optional.empty());
    int partition = readSpec.route().isPresent() ? task.partition() : 0;
    return own
        .orElseGet(
            () ->
                Objects.requireNonNull(stage.senders().get(node), "an exchange lacks its senders"))
        .stream()
        .filter(piece -> piece.measure().rows() > 0)
        .map(piece -> new ShufflePartitionRequest(piece, readSpec, partition))
        .toList();
  }

  /**
   * The request for one output of an aligning exchange. If the output reaches beyond the task's
   * interval, its holder filters it. Rows whose keys an outer join padded with NULLs may route
   * outside their output's interval, and go to the task in which that interval starts, as in {@link
   * TaskKeyRangeFilter}.
   */
  ShufflePartitionRequest aligned(Task task, TaskOutput piece) {
    if (plan.input().distribution() instanceof Distribution.Partitioned held
        && stage.cuts().isPresent()) {
      Scheme cuts = stage.cuts().get();
      if (!cuts.interval(task.partition()).contains(piece.interval(), cuts.routing())) {
        OptionalInt strays =
            held.nullsTogether()
                ? OptionalInt.empty()
                : OptionalInt.of(piece.interval().from().map(cuts::partitionOf).orElse(0));
        ShuffleReadSpec.Route route = new ShuffleReadSpec.Route(cuts, held.keys(), strays);
        return new ShufflePartitionRequest(
            piece, new ShuffleReadSpec(scan(), Optional.of(route)), task.partition());
      }
    }
    return new ShufflePartitionRequest(piece, ShuffleReadSpec.whole(scan()), 0);
  }
}
