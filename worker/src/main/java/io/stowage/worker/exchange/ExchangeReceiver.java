package io.stowage.worker.exchange;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.worker.transfer.TransferScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Receives the input of one exchange for all the tasks that arrived in one request. */
final class ExchangeReceiver implements CloseableResource {
  private final StageExchange exchange;
  private final ExchangeContext exchangeContext;
  private final Map<Integer, TaskInput> inputsByTask = new HashMap<>();
  private final Map<PartialDownloadCache.Key, ShuffleReceiveBuffer> buffers = new HashMap<>();
  private final Map<ShuffleReceiveBuffer, Map<ShufflePartitionRequest, ShuffleDownloader.Download>>
      downloads = new LinkedHashMap<>();
  private final Map<ShuffleReceiveBuffer, Integer> readers = new ConcurrentHashMap<>();
  private final AtomicBoolean counted = new AtomicBoolean();
  private final Optional<RepeatedKeysPolicy> repeatedKeys;

  /** The inputs that stay with their senders, of which tasks will fetch only the repeated keys. */
  private final Set<ShuffleReceiveBuffer> leftToSelect = ConcurrentHashMap.newKeySet();

  private final Set<ShuffleReceiveBuffer> unread = new HashSet<>();

  private record TaskInput(
      List<ShufflePartitionRequest> requests,
      ShuffleReceiveBuffer buffer,
      TransferScheduler.Rank rank,
      CompletableFuture<Void> arrival) {}

  ExchangeReceiver(StageExchange exchange, ExchangeContext exchangeContext) {
    this.exchange = exchange;
    this.exchangeContext = exchangeContext;
    this.repeatedKeys = RepeatedKeysPolicy.of(exchange, exchangeContext.forcesSavings());
  }

  StageExchange exchange() {
    return exchange;
  }

  /**
   * Registers the shuffle partitions that a task needs. One that an earlier task needs too is
   * downloaded only once.
   */
  void add(
      Task task,
      List<ShufflePartitionRequest> requests,
      TransferScheduler.Rank rank,
      boolean isLarge) {
    ShuffleReceiveBuffer buffer =
        buffers.computeIfAbsent(
            new PartialDownloadCache.Key(
                exchange.stage().id(),
                exchange.node(),
                exchange.isBroadcast() ? 0 : task.partition()),
            key ->
                exchangeContext
                    .interrupted()
                    .take(key)
                    .orElseGet(() -> new ShuffleReceiveBuffer(exchangeContext.space())));
    readers.merge(buffer, 1, Integer::sum);
    var known = downloads.computeIfAbsent(buffer, _ -> new LinkedHashMap<>());
    List<CompletableFuture<Void>> arrivals = new ArrayList<>();
    for (ShufflePartitionRequest wanted : requests) {
      arrivals.add(
          known
              .computeIfAbsent(
                  wanted,
                  _ ->
                      new ShuffleDownloader.Download(
                          wanted,
                          buffer,
                          rank,
                          isLarge && exchange.mayBeStreamed()
                              ? ShuffleDownloader.Extent.WHILE_MEMORY_LASTS
                              : ShuffleDownloader.Extent.ALL,
                          new CompletableFuture<>()))
              .arrival());
    }
    inputsByTask.put(
        task.id(),
        new TaskInput(requests, buffer, rank, FutureCombinators.allOrFirstFailure(arrivals)));
  }

  /** Returns the downloads that can start at once. It starts the others itself, after a sample. */
  List<ShuffleDownloader.Download> begin(ShuffleDownloader downloader) {
    List<ShuffleDownloader.Download> immediate = new ArrayList<>();
    downloads.forEach(
        (buffer, own) ->
            repeatedKeys
                .filter(policy -> policy.isWorthSampling(List.copyOf(own.keySet())))
                .ifPresentOrElse(
                    policy -> sampleFirst(policy, buffer, List.copyOf(own.values()), downloader),
                    () -> immediate.addAll(own.values())));
    return immediate;
  }

  private void sampleFirst(
      RepeatedKeysPolicy policy,
      ShuffleReceiveBuffer buffer,
      List<ShuffleDownloader.Download> input,
      ShuffleDownloader downloader) {
    var _ =
        downloader
            .describe(input)
            .thenComposeAsync(
                partitions -> policy.pays(partitions, downloader, input.getFirst().rank()),
                Thread::startVirtualThread)
            .thenAccept(
                pays -> {
                  if (pays) {
                    leftToSelect.add(buffer);
                    input.forEach(each -> each.arrival().complete(null));
                  } else {
                    downloader.start(input);
                  }
                })
            .exceptionally(failure -> ShuffleDownloader.failAll(input, failure));
  }

  /** The query for the fingerprints of a task's input, if it is to fetch only the repeated keys. */
  Optional<FingerprintQuery> fingerprints(Task task) {
    return repeatedKeys
        .filter(_ -> leftToSelect.contains(inputOf(task).buffer()))
        .map(policy -> policy.listing(partitions(task)));
  }

  /** Completes when all of a task's shuffle partitions have arrived. */
  CompletableFuture<Void> arrival(Task task) {
    return inputOf(task).arrival();
  }

  /** What a running task fetches the rest of its input with. */
  RunningFetch fetchOf(Task task, ShuffleDownloader downloader) {
    return new RunningFetch(downloader, inputOf(task).buffer(), inputOf(task).rank());
  }

  ReceivedShufflePartition partition(Task task, ShufflePartitionRequest wanted) {
    return inputOf(task).buffer().latest(wanted).orElseThrow();
  }

  List<ReceivedShufflePartition> partitions(Task task) {
    return inputOf(task).requests().stream().map(wanted -> partition(task, wanted)).toList();
  }

  private TaskInput inputOf(Task task) {
    return Objects.requireNonNull(inputsByTask.get(task.id()));
  }

  /**
   * Returns the shuffled bytes to count for a task that has succeeded: the full size of its
   * partitions. A broadcast is counted for only one task.
   */
  TaskCounters charge(Task task) {
    List<ReceivedShufflePartition> own = partitions(task);
    if (own.isEmpty() || (exchange.isBroadcast() && counted.getAndSet(true))) {
      return TaskCounters.ZERO;
    }
    long shuffled =
        own.stream()
            .mapToLong(shufflePartition -> shufflePartition.announced().measure().bytes())
            .sum();
    long wire =
        own.stream().mapToLong(ReceivedShufflePartition::wireBytes).sum()
            + inputOf(task).buffer().takeAbandonedBytes();
    long local =
        own.stream()
            .filter(ReceivedShufflePartition.Local.class::isInstance)
            .mapToLong(ReceivedShufflePartition::wireBytes)
            .sum();
    return new TaskCounters(0, 0, 0, exchange.onlyRelays(task) ? 0 : shuffled, wire, local, 0);
  }

  /** What was fetched for this task alone. Its other blocks are still with their senders. */
  long fetchedBytes(Task task) {
    return exchange.isBroadcast()
        ? 0
        : partitions(task).stream().mapToLong(ReceivedShufflePartition::fetchedBytes).sum();
  }

  /** Frees the input of a task that has succeeded, unless another task reads it too. */
  void release(Task task) {
    ShuffleReceiveBuffer buffer = inputOf(task).buffer();
    if (readers.merge(buffer, -1, Integer::sum) == 0) {
      buffer.close();
    }
  }

  /** Notes that a task never started, so that its input is kept even if it is complete. */
  void keepInputOf(Task task) {
    unread.add(inputOf(task).buffer());
  }

  /**
   * Keeps what has arrived of incomplete or unread inputs for their tasks' next run, and frees the
   * rest.
   */
  @Override
  public void close() {
    buffers.forEach(
        (key, buffer) -> {
          if (readers.getOrDefault(buffer, 0) == 0
              || (!unread.contains(buffer) && buffer.hasAllBlocks())) {
            buffer.close();
          } else {
            exchangeContext.interrupted().keep(key, buffer);
          }
        });
    buffers.clear();
  }
}
