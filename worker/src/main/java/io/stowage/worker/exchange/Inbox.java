package io.stowage.worker.exchange;

import io.stowage.execution.operator.Resource;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Task;
import io.stowage.protocol.link.Futures;
import io.stowage.worker.transfer.TransferScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Receives the input of one exchange for all the tasks that arrived in one request. */
final class Inbox implements Resource {
  private final ExchangeSite site;
  private final Surroundings around;
  private final Map<Integer, TaskInput> inputsByTask = new HashMap<>();
  private final Map<InterruptedDownloads.Key, ReceiveBuffer> buffers = new HashMap<>();
  private final Map<ReceiveBuffer, Map<Want, LaneDownloader.Download>> downloads =
      new LinkedHashMap<>();
  private final AtomicBoolean counted = new AtomicBoolean();

  private record TaskInput(
      List<Want> wants, ReceiveBuffer buffer, CompletableFuture<Void> arrival) {}

  Inbox(ExchangeSite site, Surroundings around) {
    this.site = site;
    this.around = around;
  }

  ExchangeSite site() {
    return site;
  }

  /**
   * Registers the shuffle partitions that a task needs. One that an earlier task needs too is
   * downloaded only once.
   */
  void add(Task task, List<Want> wants, TransferScheduler.Rank rank) {
    ReceiveBuffer buffer =
        buffers.computeIfAbsent(
            new InterruptedDownloads.Key(
                site.stage().id(), site.node(), site.isBroadcast() ? 0 : task.partition()),
            key ->
                around.interrupted().take(key).orElseGet(() -> new ReceiveBuffer(around.space())));
    var known = downloads.computeIfAbsent(buffer, _ -> new LinkedHashMap<>());
    List<CompletableFuture<Void>> arrivals = new ArrayList<>();
    for (Want want : wants) {
      arrivals.add(
          known
              .computeIfAbsent(
                  want,
                  _ -> new LaneDownloader.Download(want, buffer, rank, new CompletableFuture<>()))
              .arrival());
    }
    inputsByTask.put(task.id(), new TaskInput(wants, buffer, Futures.allOrFirstFailure(arrivals)));
  }

  Stream<LaneDownloader.Download> downloads() {
    return downloads.values().stream().flatMap(each -> each.values().stream());
  }

  /** Completes when all of a task's shuffle partitions have arrived. */
  CompletableFuture<Void> arrival(Task task) {
    return inputOf(task).arrival();
  }

  ReceivedLane lane(Task task, Want want) {
    return inputOf(task).buffer().find(want).orElseThrow();
  }

  List<ReceivedLane> lanes(Task task) {
    return inputOf(task).wants().stream().map(want -> lane(task, want)).toList();
  }

  private TaskInput inputOf(Task task) {
    return Objects.requireNonNull(inputsByTask.get(task.id()));
  }

  /**
   * Returns the shuffled bytes to count for a task that has succeeded: the full size of its
   * partitions. A broadcast is counted for only one task.
   */
  Counters charge(Task task) {
    List<ReceivedLane> own = lanes(task);
    if (own.isEmpty() || (site.isBroadcast() && counted.getAndSet(true))) {
      return Counters.ZERO;
    }
    long shuffled = own.stream().mapToLong(lane -> lane.announced().measure().bytes()).sum();
    long wire = own.stream().mapToLong(ReceivedLane::wireBytes).sum();
    long local =
        own.stream()
            .filter(ReceivedLane.Local.class::isInstance)
            .mapToLong(ReceivedLane::wireBytes)
            .sum();
    return new Counters(0, 0, 0, site.onlyRelays(task) ? 0 : shuffled, wire, local, 0);
  }

  /** Frees the buffers that were complete, and keeps the others for the tasks' next run. */
  @Override
  public void close() {
    buffers.forEach(
        (key, buffer) -> {
          boolean complete =
              downloads.getOrDefault(buffer, Map.of()).values().stream()
                  .allMatch(each -> each.arrival().state() == Future.State.SUCCESS);
          if (complete) {
            buffer.close();
          } else {
            around.interrupted().keep(key, buffer);
          }
        });
    buffers.clear();
  }
}
