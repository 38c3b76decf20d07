package io.stowage.worker.exchange;

import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.task.HeldInputs;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.link.Futures;
import io.stowage.worker.held.PieceRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** All that the tasks of one message read from earlier stages. */
public final class StageInputs implements Resource {
  private final Surroundings around;
  private final Map<Integer, Inbox> inboxes = new HashMap<>();

  public StageInputs(Stage stage, List<Task> tasks, Surroundings around) {
    this.around = around;
    for (ExchangeSite site : ExchangeSite.allOf(stage)) {
      inboxes.put(site.node(), new Inbox(site, tasks, around));
    }
  }

  /** Opens every exchange. No task should take a slot before this is done: it would only wait. */
  public CompletableFuture<Void> open() {
    return Futures.allOrFirstFailure(inboxes.values().stream().map(Inbox::open).toList());
  }

  public HeldInputs of(Task task) {
    return new HeldInputs() {
      @Override
      public Operator piece(TaskContext context, int node, HeldScan scan, Piece piece) {
        if (piece.measure().rows() == 0) {
          return Operator.of(scan.columns(), List.of());
        }
        if (piece.worker().equals(around.self())) {
          return new PieceRows(around.holdings().piece(piece.task()), scan);
        }
        Inbox inbox = inbox(node);
        return rows(scan, List.of(inbox.delivery(inbox.site().aligned(task, piece))), 1);
      }

      @Override
      public List<Operator> senders(TaskContext context, int node, HeldScan scan) {
        Inbox inbox = inbox(node);
        List<Delivery> lanes =
            inbox.deliveriesFor(task).stream()
                .filter(lane -> lane.portion().measure().rows() > 0)
                .toList();
        return inbox.site().keepsOrder() && lanes.size() > 1
            ? lanes.stream().map(lane -> rows(scan, List.of(lane), 1)).toList()
            : List.of(rows(scan, lanes, Feed.WINDOW));
      }
    };
  }

  /** The shuffled and wire bytes of a task that has succeeded. Ask once for each. */
  public Counters charge(Task task) {
    return inboxes.values().stream()
        .map(inbox -> inbox.charge(task))
        .reduce(Counters.ZERO, Counters::plus);
  }

  private Inbox inbox(int node) {
    return Objects.requireNonNull(inboxes.get(node), "only an exchange reads another's pieces");
  }

  private Operator rows(HeldScan scan, List<Delivery> lanes, int window) {
    return new ReceivedRows(scan.columns(), lanes, window, around);
  }

  @Override
  public void close() {
    Resource.closeAll(inboxes.values());
  }
}
