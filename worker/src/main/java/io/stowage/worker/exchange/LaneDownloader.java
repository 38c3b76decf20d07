package io.stowage.worker.exchange;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Failures;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.Lane;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Pending;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Downloads shuffle partitions to this worker. It sends each holder one opening request for all its
 * partitions, and if they are small the reply already carries their blocks. The rest is fetched a
 * few blocks at a time, whenever the {@link TransferScheduler} allows. Each partition has one
 * request in flight and then queues again, so a receiver reads from its senders in turn, and none
 * of their links is left idle.
 */
final class LaneDownloader {
  /**
   * A holder may always include this many bytes in its first reply, however busy the link is. Less
   * would cost more in extra messages.
   */
  private static final long SMALLEST_OPENING_BYTES = 8 << 10;

  private static final int MOST_OPENINGS_AT_ONCE = 32;

  private final long attempt;
  private final Surroundings around;
  private final Pending calls = new Pending();
  private volatile boolean stopped;

  /**
   * One shuffle partition to download.
   *
   * @param arrival completed when all its blocks are in the buffer
   */
  record Download(
      Want want,
      ReceiveBuffer buffer,
      TransferScheduler.Rank rank,
      CompletableFuture<Void> arrival) {}

  private record Source(WorkerId holder, Arrangement arrangement) {}

  LaneDownloader(long attempt, Surroundings around) {
    this.attempt = attempt;
    this.around = around;
  }

  void start(List<Download> downloads) {
    Map<Source, List<Download>> unopened = new LinkedHashMap<>();
    for (Download download : downloads) {
      Want want = download.want();
      var _ = calls.add(download.arrival());
      Optional<ReceivedLane> known = download.buffer().find(want);
      if (known.isPresent()) {
        fetchRest(download, known.get());
      } else if (want.piece().worker().equals(around.self())) {
        arrangeHere(download);
      } else {
        Source source = new Source(want.piece().worker(), want.arrangement());
        unopened.computeIfAbsent(source, _ -> new ArrayList<>()).add(download);
      }
    }
    // Each worker starts at other holders, so that they are not all asked at once.
    List<List<Download>> shuffled = new ArrayList<>(unopened.values());
    Collections.shuffle(shuffled, new SplittableRandom(around.self().hashCode() + attempt));
    Queue<List<Download>> queue = new ConcurrentLinkedQueue<>(shuffled);
    CompletableFuture<Void> allArrived =
        CompletableFuture.allOf(
            downloads.stream().map(Download::arrival).toArray(CompletableFuture<?>[]::new));
    long unscheduled = around.transfers().reserveUnscheduled(allArrived);
    long byteLimit = SMALLEST_OPENING_BYTES + unscheduled / Math.max(1, queue.size());
    for (int i = 0; i < MOST_OPENINGS_AT_ONCE; i++) {
      openNext(queue, byteLimit);
    }
  }

  /** Fails the downloads that have not finished, and cancels their calls. */
  void stop() {
    stopped = true;
    calls.failAll(cancelled());
  }

  private void arrangeHere(Download download) {
    Want want = download.want();
    follow(
        () -> around.holdings().arranged(want.piece().task(), want.arrangement()).copy(),
        List.of(download),
        piece -> fetchRest(download, download.buffer().addLocal(want, piece)));
  }

  private void openNext(Queue<List<Download>> queue, long byteLimit) {
    List<Download> downloads = queue.poll();
    if (downloads == null) {
      return;
    }
    Want first = downloads.getFirst().want();
    List<Lane> lanes = downloads.stream().map(each -> each.want().lane()).toList();
    Opening opening = new Opening(attempt, first.arrangement(), lanes, byteLimit);
    follow(
        () -> {
          var portions = around.workers().link(first.piece().worker()).open(opening);
          var _ =
              portions.whenCompleteAsync(
                  (_, _) -> openNext(queue, byteLimit), Thread::startVirtualThread);
          return portions;
        },
        downloads,
        portions -> {
          for (int i = 0; i < downloads.size(); i++) {
            Download download = downloads.get(i);
            fetchRest(download, download.buffer().addRemote(download.want(), portions.get(i)));
          }
        });
  }

  private void fetchRest(Download download, ReceivedLane received) {
    if (!(received instanceof ReceivedLane.Downloaded lane) || lane.bytesLeft() == 0) {
      download.arrival().complete(null);
      return;
    }
    TransferScheduler transfers = around.transfers();
    List<Integer> sizes = lane.announced().sizes();
    int from = lane.arrived();
    int to = from;
    long bytes = 0;
    for (int limit = transfers.downloadBytes(); to < sizes.size() && bytes < limit; to++) {
      bytes += sizes.get(to);
    }
    var request =
        new TransferScheduler.Request(download.rank(), lane.holder(), bytes, lane.bytesLeft());
    int end = to;
    follow(
        () -> transfers.download(request, () -> fetch(download.want(), from, end)),
        List.of(download),
        blocks -> {
          if (blocks.size() != end - from) {
            throw FaultException.lost(lane.holder(), "left out blocks", null);
          }
          lane.add(from, blocks);
          fetchRest(download, lane);
        });
  }

  private CompletableFuture<List<ByteBuffer>> fetch(Want want, int from, int to) {
    boolean compress = around.transfers().compressionPays();
    return around
        .workers()
        .link(want.piece().worker())
        .fetch(new BlockRange(attempt, want.arrangement(), want.lane(), from, to, compress));
  }

  /**
   * Makes a call to the holder of some downloads and handles its answer. If the call fails, the
   * holder is blamed. If handling it fails, as on a full disk, the failure is this worker's own.
   */
  private <R> void follow(
      Supplier<CompletableFuture<R>> call, List<Download> downloads, Consumer<R> onAnswer) {
    WorkerId holder = downloads.getFirst().want().piece().worker();
    CompletableFuture<R> answer;
    try {
      answer = stopped ? CompletableFuture.failedFuture(cancelled()) : calls.add(call.get());
    } catch (StowageException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    if (stopped) {
      answer.completeExceptionally(cancelled());
    }
    var _ =
        answer
            .exceptionally(
                failure -> {
                  throw stopped ? cancelled() : Failures.ofHolder(failure, holder);
                })
            .thenAccept(onAnswer)
            .exceptionally(
                failure -> {
                  downloads.forEach(each -> each.arrival().completeExceptionally(failure));
                  return null;
                });
  }

  private static StowageException cancelled() {
    return new StowageException(SqlState.QUERY_CANCELED, "the task was cancelled");
  }
}
