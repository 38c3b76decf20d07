package io.stowage.worker.exchange;

import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.task.TaskOutputReader;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.worker.output.TaskOutputScanOperator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that the tasks of one request read from earlier stages. A task's input is downloaded
 * completely before the task is scheduled. So a core never waits for the network, and the network
 * does not wait for a core: while one task computes, the input of the next ones arrives.
 */
public final class StageShuffleInputs implements CloseableResource {
  private final ExchangeContext exchangeContext;
  private final ShuffleDownloader downloader;
  private final Map<Integer, ExchangeReceiver> receivers = new HashMap<>();

  public StageShuffleInputs(Stage stage, List<Task> tasks, ExchangeContext exchangeContext) {
    this.exchangeContext = exchangeContext;
    this.downloader = new ShuffleDownloader(stage.attempt(), exchangeContext);
    for (StageExchange exchange : StageExchange.allOf(stage)) {
      receivers.put(exchange.node(), new ExchangeReceiver(exchange, exchangeContext));
    }
    // Earlier tasks rank first, so that they can start while the later ones still download.
    long expectedBytes = 0;
    for (Task task : tasks) {
      Map<ExchangeReceiver, List<ShufflePartitionRequest>> requests = new LinkedHashMap<>();
      receivers
          .values()
          .forEach(receiver -> requests.put(receiver, receiver.exchange().requestsOf(task)));
      expectedBytes +=
          requests.values().stream()
              .flatMap(List::stream)
              .mapToLong(ShufflePartitionRequest::expectedBytes)
              .sum();
      var rank = exchangeContext.transfers().rank(TransferPriority.FOREGROUND, expectedBytes);
      requests.forEach((receiver, own) -> receiver.add(task, own, rank));
    }
  }

  public void startDownloads() {
    downloader.start(receivers.values().stream().flatMap(ExchangeReceiver::downloads).toList());
  }

  /** Fails the arrival of every task whose input is still on its way. */
  public void stopDownloads() {
    downloader.stop();
  }

  /** Done when all of a task's input is on this worker. */
  public CompletableFuture<Void> arrival(Task task) {
    return FutureCombinators.allOrFirstFailure(
        receivers.values().stream().map(receiver -> receiver.arrival(task)).toList());
  }

  /** The input of a task, once it has arrived. */
  public TaskOutputReader of(Task task) {
    return new TaskOutputReader() {
      @Override
      public BatchOperator taskOutput(
          TaskContext context, int node, MaterializedScan scan, TaskOutput piece) {
        if (piece.measure().rows() == 0) {
          return BatchOperator.of(scan.columns(), List.of());
        }
        if (piece.worker().equals(exchangeContext.self())) {
          return new TaskOutputScanOperator(exchangeContext.outputs().output(piece.task()), scan);
        }
        ExchangeReceiver receiver = receiver(node);
        return rows(
            scan, List.of(receiver.partition(task, receiver.exchange().aligned(task, piece))));
      }

      @Override
      public List<BatchOperator> senders(TaskContext context, int node, MaterializedScan scan) {
        ExchangeReceiver receiver = receiver(node);
        List<ReceivedShufflePartition> shufflePartitions =
            receiver.partitions(task).stream()
                .filter(shufflePartition -> shufflePartition.announced().measure().rows() > 0)
                .toList();
        return receiver.exchange().keepsOrder() && shufflePartitions.size() > 1
            ? shufflePartitions.stream()
                .map(shufflePartition -> rows(scan, List.of(shufflePartition)))
                .toList()
            : List.of(rows(scan, shufflePartitions));
      }
    };
  }

  /** The shuffled and wire bytes of a task that has succeeded. Ask once for each. */
  public TaskCounters charge(Task task) {
    return receivers.values().stream()
        .map(receiver -> receiver.charge(task))
        .reduce(TaskCounters.ZERO, TaskCounters::plus);
  }

  private ExchangeReceiver receiver(int node) {
    return Objects.requireNonNull(receivers.get(node), "only an exchange reads another's pieces");
  }

  private BatchOperator rows(
      MaterializedScan scan, List<ReceivedShufflePartition> shufflePartitions) {
    return new ShuffleReadOperator(
        scan.columns(), shufflePartitions, exchangeContext.cancellation());
  }

  @Override
  public void close() {
    stopDownloads();
    CloseableResource.closeAll(receivers.values());
  }
}
