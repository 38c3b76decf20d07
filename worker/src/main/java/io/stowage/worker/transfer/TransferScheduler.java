package io.stowage.worker.transfer;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.LinkState;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.rpc.WireStopwatch;
import io.stowage.worker.scheduler.DecayingAverage;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when each of a worker's transfers may make its next request: a fetch of exchange blocks,
 * or a chunk of a file's copy. A link carries both directions at once, so downloads and uploads
 * each have a {@link TransferRequestQueue} with its own window.
 *
 * <p>Pools and their users {@linkplain FairLinkQueue share} each direction. One user's requests go
 * in the order in which they are due. Each transfer is due when a link of 10 MB/s would have
 * carried it. Suppose that a download of 100 MB starts at 0 s: it is due at 10 s. One of 1 MB that
 * starts at 3 s is due at 3.1 s and overtakes it, but nothing that starts after 10 s does. So small
 * jobs are not held up by large ones, and large ones do not starve.
 *
 * <p>Background requests wait while the foreground has more to move than a window holds. That goes
 * for downloads too: in an exchange, a worker sends about as much as it receives.
 */
public final class TransferScheduler {
  /** A peer discards the start of a file whose sender seems gone, so a chunk never waits longer. */
  private static final Duration LONGEST_CHUNK_WAIT = WorkerApi.LEASE.dividedBy(4);

  /** With fewer requests in flight, too many peers' links would be idle by chance. */
  private static final int DOWNLOADS_PER_WINDOW = 16;

  /** Copies go to few peers, so chunks are larger. Two of them fit one peer's share. */
  private static final int UPLOADS_PER_WINDOW = 4;

  /**
   * 10 MB/s. It is the same everywhere, so that all workers serve jobs in the same order: a stage
   * is not done until its last task is.
   */
  private static final long NOMINAL_NANOS_PER_BYTE = 100;

  private static final int SMALLEST_REQUEST_BYTES = 32 << 10;
  private static final Duration PRESSURE_MEMORY = Duration.ofSeconds(10);

  private final LongSupplier nanoClock;
  private final int largestRequest;
  private final TransferRequestQueue downloads;
  private final TransferRequestQueue uploads;
  private final LinkSpeedMeter speed = new LinkSpeedMeter();
  private long unscheduledBytes;
  private boolean willLookAgain;

  private final DecayingAverage pressure;

  /** A transfer's place in the order. Transfers that are useful only together share one. */
  public record Rank(TransferPriority priority, LinkUser user, long dueNanos) {}

  /**
   * One step of a transfer.
   *
   * @param bytesLeft of the whole transfer, this request included
   */
  public record Request(Rank rank, WorkerId peer, long bytes, long bytesLeft) {
    boolean isForeground() {
      return rank.priority() == TransferPriority.FOREGROUND;
    }

    long foregroundBytes() {
      return isForeground() ? bytesLeft : 0;
    }
  }

  /** A window never grows beyond sixteen of the largest requests. */
  public TransferScheduler(int largestRequest, LongSupplier nanoClock) {
    long largestWindow = (long) DOWNLOADS_PER_WINDOW * largestRequest;
    this.largestRequest = largestRequest;
    this.nanoClock = nanoClock;
    this.downloads = new TransferRequestQueue(new CongestionWindow(largestWindow), nanoClock);
    this.uploads = new TransferRequestQueue(new CongestionWindow(largestWindow), nanoClock);
    this.pressure = new DecayingAverage(PRESSURE_MEMORY, nanoClock.getAsLong());
  }

  /** The rank of a transfer of about so many bytes that starts now. */
  public Rank rank(TransferPriority priority, LinkUser user, long bytes) {
    return new Rank(priority, user, nanoClock.getAsLong() + bytes * NOMINAL_NANOS_PER_BYTE);
  }

  /** How much one fetch should ask for. */
  public synchronized int downloadBytes() {
    return requestBytes(downloads, DOWNLOADS_PER_WINDOW);
  }

  /** How much one chunk should carry. */
  public synchronized int uploadBytes(TransferPriority priority) {
    return priority == TransferPriority.BACKGROUND && isBacklogged()
        ? SMALLEST_REQUEST_BYTES
        : requestBytes(uploads, UPLOADS_PER_WINDOW);
  }

  private int requestBytes(TransferRequestQueue queue, int perWindow) {
    return Math.clamp(queue.window().bytes() / perWindow, SMALLEST_REQUEST_BYTES, largestRequest);
  }

  /**
   * How much may be asked for without a turn, so that a small exchange takes one round trip. Each
   * caller gets half of what the others have left of the window, until its download has ended.
   */
  public synchronized long reserveUnscheduled(CompletableFuture<?> download) {
    long bytes = Math.max(0, downloads.spareBytes() - unscheduledBytes) / 2;
    unscheduledBytes += bytes;
    var _ = download.whenComplete((_, _) -> update(() -> unscheduledBytes -= bytes));
    return bytes;
  }

  public synchronized NetworkLinkLoad load() {
    return new NetworkLinkLoad(catchUp(), downloads.wire().isLong() || uploads.wire().isLong());
  }

  synchronized double uploadBytesPerSecond() {
    return uploads.window().bytes() * 1e9 / CongestionWindow.TARGET_DELAY.toNanos();
  }

  /** Whether the link is slow and busy enough that compressing costs less time than it saves. */
  public synchronized boolean compressionPays() {
    return mayBeSlow()
        && downloads.window().isSmall()
        && uploads.window().isSmall()
        && (load().isBusy() || speed.wasSlowRecently(nanoClock.getAsLong()));
  }

  public LinkState linkState() {
    return compressionPays() ? LinkState.LIMIT : LinkState.FREE;
  }

  /**
   * Makes the call, on a virtual thread, when the request's turn has come. Cancelling the result
   * withdraws the request or cancels the call.
   */
  public <R> CompletableFuture<R> download(Request request, Supplier<CompletableFuture<R>> call) {
    return run(enqueue(downloads, request), call);
  }

  /** As {@link #download}, for a chunk. */
  public <R> CompletableFuture<R> upload(Request request, Supplier<CompletableFuture<R>> call) {
    return upload(request, new CompletableFuture<>(), call);
  }

  /** Likewise. A background chunk that still waits when it is {@code promoted} goes at once. */
  public <R> CompletableFuture<R> upload(
      Request request, CompletableFuture<?> promoted, Supplier<CompletableFuture<R>> call) {
    TransferRequestQueue.Entry entry = enqueue(uploads, request);
    if (!request.isForeground()) {
      CompletableFuture<Boolean> turn = entry.turn;
      var _ = promoted.thenRun(() -> turn.complete(true));
    }
    var _ =
        entry.turn.completeOnTimeout(true, LONGEST_CHUNK_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    return run(entry, call);
  }

  private synchronized TransferRequestQueue.Entry enqueue(
      TransferRequestQueue queue, Request request) {
    catchUp();
    return queue.add(request);
  }

  private <R> CompletableFuture<R> run(
      TransferRequestQueue.Entry entry, Supplier<CompletableFuture<R>> call) {
    CompletableFuture<R> result = new CompletableFuture<>();
    var _ =
        result.whenComplete(
            (_, _) -> {
              update(entry::leave);
              entry.turn.cancel(false);
              startWaiting();
            });
    var _ = entry.turn.thenRunAsync(() -> start(entry, call, result), Thread::startVirtualThread);
    startWaiting();
    return result;
  }

  private <R> void start(
      TransferRequestQueue.Entry entry,
      Supplier<CompletableFuture<R>> call,
      CompletableFuture<R> result) {
    if (result.isDone()) {
      return;
    }
    update(entry::start);
    long startedAt = nanoClock.getAsLong();
    try {
      WireStopwatch wire = new WireStopwatch();
      CompletableFuture<R> answer = wire.time(call);
      var _ = result.whenComplete((_, _) -> answer.cancel(false));
      FutureCombinators.forward(
          answer.thenApply(
              value -> {
                long now = nanoClock.getAsLong();
                long whole = now - startedAt;
                update(() -> observe(entry, whole, wire.nanos().orElse(whole), now));
                return value;
              }),
          result);
    } catch (RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
    }
  }

  /**
   * The window learns from the wire. If it counted all the time for which busy peers hold its
   * requests, it would close although the link has room, and make them busier with small requests.
   */
  private void observe(
      TransferRequestQueue.Entry entry, long wholeNanos, long wireNanos, long now) {
    entry.wire().observe(entry.request.bytes(), wholeNanos, wireNanos, now);
    long delay = mayBeSlow() ? CongestionWindow.delayOf(wholeNanos, wireNanos) : wireNanos;
    OptionalLong largest = speed.observe(entry.succeeded(delay), now);
    if (largest.isPresent()) {
      entry.wire().observeSlowDelivery(wholeNanos, wireNanos);
    }
    if (mayBeSlow()) {
      // A link is about as fast in both directions, and a window that is too small soon grows.
      largest.ifPresent(downloads.window()::shrinkTo);
      largest.ifPresent(uploads.window()::shrinkTo);
    }
  }

  private void startWaiting() {
    for (var next = startNext(); next.isPresent(); next = startNext()) {
      next.get().turn.complete(true);
    }
    lookAgainSoon();
  }

  /** A queue whose requests have all stalled has no event at which to send a probe. */
  private synchronized void lookAgainSoon() {
    if (willLookAgain || !(downloads.hasForeground() || uploads.hasForeground())) {
      return;
    }
    willLookAgain = true;
    var _ =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(
                true, CongestionWindow.TARGET_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .thenRunAsync(
                () -> {
                  update(() -> willLookAgain = false);
                  startWaiting();
                },
                Thread::startVirtualThread);
  }

  private synchronized Optional<TransferRequestQueue.Entry> startNext() {
    // A slow link's queue has room for both of the smallest windows, and one alone leaves gaps.
    long leastRoom =
        downloads.isEmpty() || uploads.isEmpty() ? 2 * CongestionWindow.SMALLEST_BYTES : 0;
    return downloads
        .startNext(false, leastRoom)
        .or(() -> uploads.startNext(!isBacklogged(), leastRoom));
  }

  private synchronized void update(Runnable change) {
    catchUp();
    change.run();
  }

  /** A link may be slow until one direction has proved quick, and while either proves slow. */
  private boolean mayBeSlow() {
    WireDelay down = downloads.wire();
    WireDelay up = uploads.wire();
    return down.isLong() || up.isLong() || !(down.isShort() || up.isShort());
  }

  private boolean isBacklogged() {
    return downloads.spareBytes() < 0 || uploads.spareBytes() < 0;
  }

  /** Accounts for the time since the last event, and returns the pressure. */
  private double catchUp() {
    long now = nanoClock.getAsLong();
    double share = pressure.advance(now, isBacklogged() && mayBeSlow() ? 1 : 0);
    downloads.ageWindow(now);
    uploads.ageWindow(now);
    return share;
  }
}
