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
import io.stowage.protocol.link.Priority;
import io.stowage.worker.held.PieceRows;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that the tasks of one request read from earlier stages. A task's input is downloaded
 * completely before the task takes an execution slot. So a core never waits for the network, and
 * the network does not wait for a core: while one task computes, the input of the next ones
 * arrives.
 */
public final class StageInputs implements Resource {
  private final Surroundings around;
  private final LaneDownloader downloader;
  private final Map<Integer, Inbox> inboxes = new HashMap<>();

  public StageInputs(Stage stage, List<Task> tasks, Surroundings around) {
    this.around = around;
    this.downloader = new LaneDownloader(stage.attempt(), around);
    for (ExchangeSite site : ExchangeSite.allOf(stage)) {
      inboxes.put(site.node(), new Inbox(site, around));
    }
    // Earlier tasks rank first, so that they can start while the later ones still download.
    long expectedBytes = 0;
    for (Task task : tasks) {
      Map<Inbox, List<Want>> wants = new LinkedHashMap<>();
      inboxes.values().forEach(inbox -> wants.put(inbox, inbox.site().wantsOf(task)));
      expectedBytes +=
          wants.values().stream().flatMap(List::stream).mapToLong(Want::expectedBytes).sum();
      var rank = around.transfers().rank(Priority.FOREGROUND, expectedBytes);
      wants.forEach((inbox, own) -> inbox.add(task, own, rank));
    }
  }

  public void startDownloads() {
    downloader.start(inboxes.values().stream().flatMap(Inbox::downloads).toList());
  }

  /** Fails the arrival of every task whose input is still on its way. */
  public void stopDownloads() {
    downloader.stop();
  }

  /** Done when all of a task's input is on this worker. */
  public CompletableFuture<Void> arrival(Task task) {
    return Futures.allOrFirstFailure(
        inboxes.values().stream().map(inbox -> inbox.arrival(task)).toList());
  }

  /** The input of a task, once it has arrived. */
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
        return rows(scan, List.of(inbox.lane(task, inbox.site().aligned(task, piece))));
      }

      @Override
      public List<Operator> senders(TaskContext context, int node, HeldScan scan) {
        Inbox inbox = inbox(node);
        List<ReceivedLane> lanes =
            inbox.lanes(task).stream()
                .filter(lane -> lane.announced().measure().rows() > 0)
                .toList();
        return inbox.site().keepsOrder() && lanes.size() > 1
            ? lanes.stream().map(lane -> rows(scan, List.of(lane))).toList()
            : List.of(rows(scan, lanes));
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

  private Operator rows(HeldScan scan, List<ReceivedLane> lanes) {
    return new ReceivedRows(scan.columns(), lanes, around.cancellation());
  }

  @Override
  public void close() {
    stopDownloads();
    Resource.closeAll(inboxes.values());
  }
}
