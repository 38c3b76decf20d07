package io.stowage.worker.exchange;

import io.stowage.execution.task.IntervalCut;
import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.link.Arrangement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * One exchange in a stage's plan. It works out which shuffle partitions each task must read through
 * it.
 */
record ExchangeSite(Stage stage, int node, PhysicalPlan plan, Movement movement) {
  static List<ExchangeSite> allOf(Stage stage) {
    List<PhysicalPlan> nodes = stage.plan().nodes().toList();
    List<ExchangeSite> sites = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      if (nodes.get(node).operator() instanceof Exchange(Movement movement)) {
        sites.add(new ExchangeSite(stage, node, nodes.get(node), movement));
      }
    }
    return sites;
  }

  HeldScan scan() {
    return (HeldScan) plan.input().operator();
  }

  boolean isBroadcast() {
    return movement instanceof Movement.Broadcast;
  }

  boolean onlyRelays(Task task) {
    return task.sources().get(node) instanceof Source.Senders senders && senders.inTransit();
  }

  boolean keepsOrder() {
    return !plan.delivered().order().isEmpty();
  }

  /**
   * Returns what a task must fetch, in the senders' order. Empty outputs are left out, and so are
   * aligned outputs that are already on the task's worker.
   */
  List<Want> wantsOf(Task task) {
    Source source = task.sources().get(node);
    if (source instanceof Source.Pieces(List<Piece> pieces)) {
      return pieces.stream()
          .filter(piece -> piece.measure().rows() > 0 && !piece.worker().equals(task.worker()))
          .map(piece -> aligned(task, piece))
          .toList();
    }
    if (!(source instanceof Source.Senders(Optional<List<Piece>> own, boolean _))) {
      return List.of();
    }
    Arrangement arrangement =
        new Arrangement(
            scan(),
            movement instanceof Movement.Repartition(Scheme scheme, List<Operand> keys)
                ? Optional.of(
                    new Arrangement.Route(stage.cuts().orElse(scheme), keys, OptionalInt.empty()))
                : Optional.empty());
    int partition = arrangement.route().isPresent() ? task.partition() : 0;
    return own
        .orElseGet(
            () ->
                Objects.requireNonNull(stage.senders().get(node), "an exchange lacks its senders"))
        .stream()
        .filter(piece -> piece.measure().rows() > 0)
        .map(piece -> new Want(piece, arrangement, partition))
        .toList();
  }

  /**
   * The request for one output of an aligning exchange. If the output reaches beyond the task's
   * interval, its holder filters it. Rows whose keys an outer join padded with NULLs may route
   * outside their output's interval, and go to the task in which that interval starts, as in {@link
   * IntervalCut}.
   */
  Want aligned(Task task, Piece piece) {
    if (plan.input().distribution() instanceof Distribution.Partitioned held
        && stage.cuts().isPresent()) {
      Scheme cuts = stage.cuts().get();
      if (!cuts.interval(task.partition()).contains(piece.interval(), cuts.routing())) {
        OptionalInt strays =
            held.nullsTogether()
                ? OptionalInt.empty()
                : OptionalInt.of(piece.interval().from().map(cuts::partitionOf).orElse(0));
        Arrangement.Route route = new Arrangement.Route(cuts, held.keys(), strays);
        return new Want(piece, new Arrangement(scan(), Optional.of(route)), task.partition());
      }
    }
    return new Want(piece, Arrangement.whole(scan()), 0);
  }
}
