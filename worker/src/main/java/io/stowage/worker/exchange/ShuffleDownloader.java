package io.stowage.worker.exchange;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionId;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.protocol.link.TaskFaultClassifier;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Downloads shuffle partitions to this worker. It sends each holder one opening request for all its
 * partitions, and if they are small the reply already carries their blocks. The rest is fetched a
 * few blocks at a time, whenever the {@link TransferScheduler} allows. Each partition has one
 * request in flight and then queues again, so a receiver reads from its senders in turn, and none
 * of their links is left idle.
 *
 * <p>A large input is downloaded only as far as memory allows. Its task then {@linkplain #stream
 * streams} the rest. If an output {@linkplain SenderCalls moves}, only its partition is begun
 * again.
 */
final class ShuffleDownloader {
  /**
   * A holder may always include this many bytes in its first reply, however busy the link is. Less
   * would cost more in extra messages.
   */
  private static final long SMALLEST_OPENING_BYTES = 8 << 10;

  private static final int MOST_OPENINGS_AT_ONCE = 32;

  private final long attempt;
  private final ExchangeContext exchangeContext;
  private final PendingFutures calls = new PendingFutures();
  private volatile boolean stopped;

  /**
   * One shuffle partition to download.
   *
   * @param arrival completed when the blocks that it is to fetch are in the buffer
   */
  record Download(
      ShufflePartitionRequest wanted,
      ShuffleReceiveBuffer buffer,
      TransferScheduler.Rank rank,
      Extent extent,
      CompletableFuture<Void> arrival) {}

  /** Which blocks a download fetches. It leaves the others with their holder. */
  enum Extent {
    NONE,
    WHILE_MEMORY_LASTS,
    ALL
  }

  private record Source(WorkerId holder, ShuffleReadSpec arrangement) {}

  ShuffleDownloader(long attempt, ExchangeContext exchangeContext) {
    this.attempt = attempt;
    this.exchangeContext = exchangeContext;
  }

  void start(List<Download> downloads) {
    Map<Source, List<Download>> unopened = new LinkedHashMap<>();
    for (Download asked : downloads) {
      Download download = atPresentPlace(asked);
      ShufflePartitionRequest wanted = download.wanted();
      var _ = calls.add(download.arrival());
      Optional<ReceivedShufflePartition> known = download.buffer().find(wanted);
      if (known.isPresent()) {
        fetchRest(download, known.get());
      } else if (wanted.output().worker().equals(exchangeContext.self())) {
        partitionLocally(download);
      } else {
        Source source = new Source(wanted.output().worker(), wanted.arrangement());
        unopened.computeIfAbsent(source, _ -> new ArrayList<>()).add(download);
      }
    }
    // Each worker starts at other holders, so that they are not all asked at once.
    List<List<Download>> shuffled = new ArrayList<>(unopened.values());
    Collections.shuffle(
        shuffled, new SplittableRandom(exchangeContext.self().hashCode() + attempt));
    Queue<List<Download>> queue = new ConcurrentLinkedQueue<>(shuffled);
    CompletableFuture<Void> allArrived =
        CompletableFuture.allOf(
            downloads.stream().map(Download::arrival).toArray(CompletableFuture<?>[]::new));
    long unscheduled = exchangeContext.transfers().reserveUnscheduled(allArrived);
    long byteLimit =
        SMALLEST_OPENING_BYTES + unscheduled / Math.clamp(queue.size(), 1, MOST_OPENINGS_AT_ONCE);
    for (int i = 0; i < MOST_OPENINGS_AT_ONCE; i++) {
      openNext(queue, byteLimit);
    }
  }

  SenderCalls senders() {
    return exchangeContext.senders();
  }

  /** A partition that is here already is not fetched again. */
  private Download atPresentPlace(Download asked) {
    ShufflePartitionRequest place =
        asked
            .buffer()
            .latest(asked.wanted())
            .filter(ReceivedShufflePartition::isComplete)
            .map(ReceivedShufflePartition::request)
            .orElseGet(() -> asked.wanted().at(senders().placeOf(asked.wanted().output())));
    asked.buffer().notePlace(asked.wanted(), place);
    return new Download(place, asked.buffer(), asked.rank(), asked.extent(), asked.arrival());
  }

  /** Has the holders describe these partitions, and fetches none of their blocks. */
  CompletableFuture<List<ReceivedShufflePartition>> describe(List<Download> later) {
    List<Download> openings =
        later.stream()
            .map(
                it ->
                    new Download(
                        it.wanted(),
                        it.buffer(),
                        it.rank(),
                        Extent.NONE,
                        new CompletableFuture<>()))
            .toList();
    start(openings);
    return FutureCombinators.allOrFirstFailure(openings.stream().map(Download::arrival).toList())
        .thenApply(
            _ ->
                openings.stream()
                    .map(it -> it.buffer().latest(it.wanted()).orElseThrow())
                    .toList());
  }

  /** Fails the downloads that have not finished, and cancels their calls. */
  void stop() {
    stopped = true;
    if (!calls.isEmpty()) {
      calls.failAll(cancelled());
    }
  }

  private void partitionLocally(Download download) {
    ShufflePartitionRequest wanted = download.wanted();
    follow(
        () ->
            exchangeContext
                .outputs()
                .partitioned(wanted.output().task(), wanted.arrangement())
                .thenApply(Optional::of),
        List.of(download),
        piece -> fetchRest(download, download.buffer().addLocal(wanted, piece)));
  }

  private void openNext(Queue<List<Download>> queue, long byteLimit) {
    List<Download> downloads = queue.poll();
    if (downloads == null) {
      return;
    }
    ShufflePartitionRequest first = downloads.getFirst().wanted();
    List<ShufflePartitionId> shufflePartitions =
        downloads.stream().map(each -> each.wanted().shufflePartition()).toList();
    OpenShuffleRequest openShuffleRequest =
        new OpenShuffleRequest(
            attempt,
            first.arrangement(),
            shufflePartitions,
            downloads.getFirst().extent() == Extent.NONE ? 0 : byteLimit,
            exchangeContext.transfers().linkState());
    follow(
        () -> {
          var portions =
              senders()
                  .callUnlessMoved(
                      downloads.stream().map(each -> each.wanted().output()).toList(),
                      onSend -> {
                        onSend.run();
                        return exchangeContext
                            .workers()
                            .link(first.output().worker())
                            .open(openShuffleRequest);
                      });
          var _ =
              portions.whenCompleteAsync(
                  (_, _) -> openNext(queue, byteLimit), Thread::startVirtualThread);
          return portions;
        },
        downloads,
        portions -> {
          for (int i = 0; i < downloads.size(); i++) {
            Download download = downloads.get(i);
            exchangeContext.space().spills().add(portions.get(i).spilledBytes());
            fetchRest(download, download.buffer().addRemote(download.wanted(), portions.get(i)));
          }
        });
  }

  private void fetchRest(Download download, ReceivedShufflePartition received) {
    boolean mayStream = download.extent() == Extent.WHILE_MEMORY_LASTS;
    BlockRange next =
        new BlockRange(received, received.arrived(), received.blocks()).head(requestBytes());
    if (!(received instanceof ReceivedShufflePartition.Downloaded partition)
        || next.from() == next.to()
        || download.extent() == Extent.NONE
        || (mayStream && !partition.store().tryReserve(next.bytes()))) {
      download.arrival().complete(null);
      return;
    }
    long reserved = mayStream ? next.bytes() : 0;
    follow(
        () -> {
          var fetched =
              senders()
                  .callUnlessMoved(
                      List.of(partition.request().output()),
                      fetch(next, download.rank(), partition.bytesFrom(next.from())));
          var _ =
              fetched.whenComplete(
                  (blocks, _) ->
                      partition
                          .store()
                          .unreserve(
                              reserved - (blocks == null ? 0 : bytesOf(blocks.orElse(List.of())))));
          return fetched;
        },
        List.of(download),
        blocks -> {
          partition.add(next.from(), complete(next, blocks));
          fetchRest(download, partition);
        });
  }

  int requestBytes() {
    return exchangeContext.transfers().downloadBytes();
  }

  /**
   * Fetches blocks for a running task, without keeping them. Cancelling the result cancels the
   * call.
   *
   * @param bytesLeft what the task has yet to fetch, as far as no other request counts it
   */
  CompletableFuture<List<ByteBuffer>> stream(
      BlockRange range, TransferScheduler.Rank rank, long bytesLeft) {
    var partition = (ReceivedShufflePartition.Downloaded) range.partition();
    CompletableFuture<List<ByteBuffer>> answer =
        call(() -> senders().call(partition.request().output(), fetch(range, rank, bytesLeft)));
    CompletableFuture<List<ByteBuffer>> result =
        blaming(partition.request().output(), answer)
            .thenApply(
                blocks -> {
                  partition.noteDelivery(range.from(), complete(range, blocks));
                  return blocks;
                });
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    return result;
  }

  /** The announced size of the blocks that one {@link #query} may be about. */
  int pieceBytes() {
    return exchangeContext.space().messageBytes();
  }

  /**
   * Cuts partitions into pieces to query. This worker's own come last, since it answers those at
   * once.
   */
  List<BlockRange> piecesOf(List<ReceivedShufflePartition> partitions) {
    List<BlockRange> pieces = new ArrayList<>();
    for (ReceivedShufflePartition partition : partitions) {
      for (int from = 0; from < partition.blocks(); from = pieces.getLast().to()) {
        pieces.add(new BlockRange(partition, from, partition.blocks()).head(pieceBytes()));
      }
    }
    pieces.sort(
        Comparator.comparing(it -> it.partition() instanceof ReceivedShufflePartition.Local));
    return pieces;
  }

  /**
   * Asks about some blocks by fingerprints. If the answer cannot be decoded, its holder is blamed.
   */
  <R> CompletableFuture<R> query(
      BlockRange range,
      FingerprintQuery query,
      TransferScheduler.Rank rank,
      long expectedBytes,
      Function<List<ByteBuffer>, R> decoder) {
    ReceivedShufflePartition partition = range.partition();
    var turn =
        new TransferScheduler.Request(rank, partition.holder(), expectedBytes, expectedBytes);
    CompletableFuture<List<ByteBuffer>> answer =
        call(
            () ->
                partition instanceof ReceivedShufflePartition.Local
                    ? exchangeContext.outputs().fetch(message(range, Optional.of(query)))
                    : senders()
                        .call(
                            partition.request().output(), fetch(range, Optional.of(query), turn)));
    long asked =
        query.question() instanceof FingerprintQuery.RowsWith(ImmutableBytes list)
            ? list.size()
            : 0;
    CompletableFuture<R> result =
        blaming(
            partition.request().output(),
            answer.thenApply(
                blocks -> {
                  if (partition instanceof ReceivedShufflePartition.Downloaded remote) {
                    remote.noteQuery(asked + bytesOf(blocks));
                  }
                  return decoder.apply(blocks);
                }));
    var _ = result.whenComplete((_, _) -> answer.cancel(false));
    return result;
  }

  static <R> R await(CompletableFuture<R> answer) {
    try {
      return answer.join();
    } catch (CompletionException | CancellationException e) {
      throw FailureUnwrapper.unwrap(e);
    }
  }

  private Function<Runnable, CompletableFuture<List<ByteBuffer>>> fetch(
      BlockRange range, TransferScheduler.Rank rank, long bytesLeft) {
    return fetch(
        range,
        Optional.empty(),
        new TransferScheduler.Request(rank, range.partition().holder(), range.bytes(), bytesLeft));
  }

  private Function<Runnable, CompletableFuture<List<ByteBuffer>>> fetch(
      BlockRange range, Optional<FingerprintQuery> query, TransferScheduler.Request turn) {
    return onSend ->
        exchangeContext
            .transfers()
            .download(
                turn,
                () -> {
                  onSend.run();
                  return exchangeContext.workers().link(turn.peer()).fetch(message(range, query));
                });
  }

  private ShuffleBlockRange message(BlockRange range, Optional<FingerprintQuery> query) {
    ShufflePartitionRequest wanted = range.partition().request();
    return new ShuffleBlockRange(
        attempt,
        wanted.arrangement(),
        wanted.shufflePartition(),
        range.from(),
        range.to(),
        exchangeContext.transfers().linkState(),
        query);
  }

  private static List<ByteBuffer> complete(BlockRange range, List<ByteBuffer> blocks) {
    if (blocks.size() != range.to() - range.from()) {
      throw TaskFaultException.lost(range.partition().holder(), "left out blocks", null);
    }
    return blocks;
  }

  private static long bytesOf(List<ByteBuffer> blocks) {
    return blocks.stream().mapToLong(ByteBuffer::remaining).sum();
  }

  /**
   * Makes a call to the holder of some downloads and handles its answer. If the call fails, the
   * holder is blamed. If handling it fails, as on a full disk, the failure is this worker's own.
   * Without an answer, an output has moved.
   */
  private <R> void follow(
      Supplier<CompletableFuture<Optional<R>>> call,
      List<Download> downloads,
      Consumer<R> onAnswer) {

    var _ =
        blaming(downloads.getFirst().wanted().output(), call(call))
            .thenAccept(answer -> answer.ifPresentOrElse(onAnswer, () -> start(downloads)))
            .exceptionally(failure -> failAll(downloads, failure));
  }

  static @Nullable Void failAll(List<Download> downloads, Throwable failure) {
    downloads.forEach(each -> each.arrival().completeExceptionally(failure));
    return null;
  }

  /** Makes a call that {@link #stop} can cancel. */
  private <R> CompletableFuture<R> call(Supplier<CompletableFuture<R>> call) {
    CompletableFuture<R> answer;
    try {
      answer = stopped ? CompletableFuture.failedFuture(cancelled()) : calls.add(call.get());
    } catch (StowageException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    if (stopped) {
      answer.completeExceptionally(cancelled());
    }
    return answer;
  }

  private <R> CompletableFuture<R> blaming(TaskOutput output, CompletableFuture<R> answer) {
    return answer.exceptionally(
        failure -> {
          throw stopped ? cancelled() : TaskFaultClassifier.ofHolder(failure, output);
        });
  }

  static StowageException cancelled() {
    return new StowageException(SqlState.QUERY_CANCELED, "the task was cancelled");
  }
}
