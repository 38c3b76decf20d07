package io.stowage.worker.exchange;

import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.task.TaskOutputReader;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.worker.transfer.LinkUser;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Everything that the tasks of one request read from earlier stages. A task's input is downloaded
 * before the task is scheduled, so the network does not wait for a core: while one task computes,
 * the input of the next ones arrives. Only the part of a large input that finds no memory is
 * fetched while its task runs.
 */
public final class StageShuffleInputs implements CloseableResource {
  /** What a task may fetch ahead of itself, however many ordered streams share that. */
  private static final long FEWEST_AHEAD_BYTES = 64 << 10;

  private static final long MOST_AHEAD_BYTES = 8 << 20;

  private final ExchangeContext exchangeContext;
  private final List<Task> tasks;
  private final ShuffleDownloader downloader;
  private final Map<Integer, ExchangeReceiver> receivers = new HashMap<>();

  public StageShuffleInputs(Stage stage, List<Task> tasks, ExchangeContext exchangeContext) {
    this.exchangeContext = exchangeContext;
    this.tasks = tasks;
    this.downloader = new ShuffleDownloader(stage.attempt(), exchangeContext);
    for (StageExchange exchange : StageExchange.allOf(stage)) {
      receivers.put(exchange.node(), new ExchangeReceiver(exchange, exchangeContext));
    }
    Map<Integer, Map<ExchangeReceiver, List<ShufflePartitionRequest>>> requests = new HashMap<>();
    for (Task task : tasks) {
      Map<ExchangeReceiver, List<ShufflePartitionRequest>> own = new LinkedHashMap<>();
      receivers
          .values()
          .forEach(receiver -> own.put(receiver, receiver.exchange().requestsOf(task)));
      requests.put(task.id(), own);
    }
    boolean isLarge =
        requests.values().stream().mapToLong(StageShuffleInputs::expectedBytes).sum()
            > exchangeContext.space().largestItem();
    // Earlier tasks rank first, so that they can start while the later ones still download.
    long expectedBytes = 0;
    for (Task task : tasks) {
      var own = Objects.requireNonNull(requests.get(task.id()));
      expectedBytes += expectedBytes(own);
      var rank =
          exchangeContext
              .transfers()
              .rank(TransferPriority.FOREGROUND, LinkUser.of(stage), expectedBytes);
      own.forEach((receiver, wanted) -> receiver.add(task, wanted, rank, isLarge));
    }
  }

  private static long expectedBytes(Map<ExchangeReceiver, List<ShufflePartitionRequest>> requests) {
    return requests.values().stream()
        .flatMap(List::stream)
        .mapToLong(ShufflePartitionRequest::expectedBytes)
        .sum();
  }

  public void startDownloads() {
    downloader.start(
        receivers.values().stream().flatMap(it -> it.begin(downloader).stream()).toList());
  }

  /** Fails the arrival of every task whose input is still on its way. */
  public void stopDownloads() {
    downloader.stop();
  }

  /** Done when a task's input is on this worker, apart from what it will stream. */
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
          return exchangeContext.outputs().output(piece.task()).scan(scan);
        }
        ExchangeReceiver receiver = receiver(node);
        var aligned = List.of(receiver.partition(task, receiver.exchange().aligned(task, piece)));
        return rows(
            context,
            scan,
            aligned,
            receiver.fetchOf(task, downloader),
            receiver.exchange().keepsOrder() ? receiver.partitions(task).size() : 1);
      }

      @Override
      public List<BatchOperator> senders(TaskContext context, int node, MaterializedScan scan) {
        ExchangeReceiver receiver = receiver(node);
        RunningFetch fetch = receiver.fetchOf(task, downloader);
        List<ReceivedShufflePartition> shufflePartitions =
            receiver.partitions(task).stream()
                .map(fetch::atPresentPlace)
                .filter(shufflePartition -> shufflePartition.announced().measure().rows() > 0)
                .toList();
        Optional<FingerprintQuery> fingerprints = receiver.fingerprints(task);
        if (fingerprints.isPresent()) {
          var everyRow = rows(context, scan, shufflePartitions, fetch, 1);
          return List.of(
              new RepeatedKeysReadOperator(
                  everyRow,
                  shufflePartitions,
                  fingerprints.get(),
                  downloader,
                  fetch.rank(),
                  context));
        }
        return receiver.exchange().keepsOrder() && shufflePartitions.size() > 1
            ? shufflePartitions.stream()
                .<BatchOperator>map(
                    shufflePartition ->
                        rows(
                            context,
                            scan,
                            List.of(shufflePartition),
                            fetch,
                            shufflePartitions.size()))
                .toList()
            : List.of(rows(context, scan, shufflePartitions, fetch, 1));
      }
    };
  }

  /** Frees the input of a task that has succeeded, and returns the bytes that it counts. */
  public TaskCounters charge(Task task) {
    receivers.values().forEach(receiver -> receiver.release(task));
    long spilled = exchangeContext.space().spills().take();
    return receivers.values().stream()
        .map(receiver -> receiver.charge(task))
        .reduce(new TaskCounters(0, 0, spilled, 0, 0, 0, 0), TaskCounters::plus);
  }

  /** Frees the input of a task that will run elsewhere, and returns the bytes fetched in vain. */
  public long discard(Task task) {
    receivers.values().forEach(receiver -> receiver.release(task));
    return receivers.values().stream().mapToLong(receiver -> receiver.fetchedBytes(task)).sum();
  }

  private ExchangeReceiver receiver(int node) {
    return Objects.requireNonNull(receivers.get(node), "only an exchange reads another's pieces");
  }

  /**
   * One of so many streams that a task reads side by side. The order of its rows depends on their
   * number, and not on the memory that happens to be free.
   */
  private ShuffleReadOperator rows(
      TaskContext context,
      MaterializedScan scan,
      List<ReceivedShufflePartition> partitions,
      RunningFetch fetch,
      int streams) {
    long largest = exchangeContext.space().largestItem();
    long bytes = partitions.stream().mapToLong(it -> it.request().expectedBytes()).sum();
    List<BlockRange> ranges =
        bytes > Math.max(largest, MOST_AHEAD_BYTES) / 4
                && partitions.getFirst().request().arrangement().partitions() > 1
            ? BlockRange.interleaved(partitions)
            : BlockRange.inOrder(partitions);
    long ahead = Math.max(FEWEST_AHEAD_BYTES, Math.min(largest / 4, MOST_AHEAD_BYTES) / streams);
    List<DataType> types = ColumnPositions.types(scan.columns());
    return new ShuffleReadOperator(
        scan.columns(),
        partitions,
        () -> new ShuffleBlockStream(types, ranges, fetch, context, ahead),
        context);
  }

  @Override
  public void close() {
    stopDownloads();
    for (Task task : tasks) {
      if (receivers.values().stream()
          .anyMatch(it -> it.arrival(task).state() != Future.State.SUCCESS)) {
        receivers.values().forEach(receiver -> receiver.keepInputOf(task));
      }
    }
    CloseableResource.closeAll(receivers.values());
  }
}
