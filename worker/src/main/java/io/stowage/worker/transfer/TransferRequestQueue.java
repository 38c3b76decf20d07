package io.stowage.worker.transfer;

import io.stowage.model.table.WorkerId;
import io.stowage.worker.transfer.TransferScheduler.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one direction, waiting or in flight. Those in flight must fit the {@link
 * CongestionWindow}, and the peers that have requests share it equally. Those for which only
 * background requests wait take nothing from the foreground. Not safe for several threads.
 */
final class TransferRequestQueue {
  private static final int FEWEST_IN_FLIGHT = 2;
  private static final int MOST_IN_FLIGHT = 32;
  private static final Comparator<Entry> SOONEST_DUE_FIRST =
      Comparator.<Entry>comparingLong(each -> each.request.rank().dueNanos())
          .thenComparingLong(each -> each.arrival);

  private final CongestionWindow window;
  private final FairLinkQueue<Entry> foreground = new FairLinkQueue<>(SOONEST_DUE_FIRST);
  private final FairLinkQueue<Entry> background = new FairLinkQueue<>(SOONEST_DUE_FIRST);
  private final Map<WorkerId, Long> bytesByPeer = new HashMap<>();
  private final Map<WorkerId, Integer> requestsByPeer = new HashMap<>();
  private final Map<WorkerId, Integer> foregroundByPeer = new HashMap<>();
  private final WireDelay wire;
  private long arrivals;
  private long bytesInFlight;
  private long bytesDelivered;
  private int requestsInFlight;
  private long foregroundBacklog;

  /** A request's place in the queue. */
  final class Entry {
    final Request request;
    private final long arrival = arrivals++;
    private boolean isWaiting = true;
    private boolean inFlight;
    private long deliveredBefore;

    /** Completed when the request may start. */
    final CompletableFuture<Boolean> turn = new CompletableFuture<>();

    private Entry(Request request) {
      this.request = request;
    }

    /** Counts it as in flight, whether or not there is room. */
    void start() {
      if (isWaiting) {
        isWaiting = false;
        queue().start(request.rank().user(), this, request.bytes());
        inFlight = true;
        deliveredBefore = bytesDelivered;
        count(1);
      }
    }

    LinkSpeedMeter.Delivery succeeded(long delayNanos) {
      boolean wasFull = Math.max(foregroundBacklog, request.bytesLeft()) > window.bytes();
      window.observe(request.bytes(), delayNanos, wasFull);
      bytesDelivered += request.bytes();
      return new LinkSpeedMeter.Delivery(
          bytesDelivered - deliveredBefore, bytesInFlight - request.bytes(), delayNanos);
    }

    WireDelay wire() {
      return wire;
    }

    void leave() {
      foregroundBacklog -= request.foregroundBytes();
      isWaiting = false;
      queue().remove(request.rank().user(), this);
      countPeer(request, -1);
      if (inFlight) {
        count(-1);
      }
    }

    private FairLinkQueue<Entry> queue() {
      return request.isForeground() ? foreground : background;
    }

    private void count(int sign) {
      requestsInFlight += sign;
      bytesInFlight += sign * request.bytes();
      bytesByPeer.merge(request.peer(), sign * request.bytes(), Long::sum);
    }
  }

  TransferRequestQueue(CongestionWindow window, WireDelay wire) {
    this.wire = wire;
    this.window = window;
  }

  WireDelay wire() {
    return wire;
  }

  CongestionWindow window() {
    return window;
  }

  /** What the window holds beyond all that the foreground has still to move. It may be negative. */
  long spareBytes() {
    return window.bytes() - foregroundBacklog;
  }

  boolean isEmpty() {
    return requestsByPeer.isEmpty();
  }

  Entry add(Request request) {
    Entry entry = new Entry(request);
    entry.queue().add(request.rank().user(), entry);
    countPeer(request, 1);
    foregroundBacklog += request.foregroundBytes();
    return entry;
  }

  /**
   * Starts the first request that may start. It passes over those of a peer that has its share, but
   * not over one that is too large.
   */
  Optional<Entry> startNext(boolean backgroundToo, long leastRoom) {
    long room = Math.max(window.bytes(), leastRoom);
    Predicate<Entry> isNext =
        entry -> !hasRoomFor(entry.request, room) || isBelowItsShare(entry.request, room);
    Optional<Entry> next =
        foreground
            .first(isNext)
            .or(() -> backgroundToo ? background.first(isNext) : Optional.empty())
            .filter(entry -> hasRoomFor(entry.request, room));
    next.ifPresent(Entry::start);
    return next;
  }

  private void countPeer(Request request, int more) {
    requestsByPeer.merge(request.peer(), more, TransferRequestQueue::sumUnlessZero);
    if (request.isForeground()) {
      foregroundByPeer.merge(request.peer(), more, TransferRequestQueue::sumUnlessZero);
    }
  }

  private static @Nullable Integer sumUnlessZero(int one, int other) {
    return one + other == 0 ? null : one + other;
  }

  private boolean isBelowItsShare(Request request, long room) {
    int peers = (request.isForeground() ? foregroundByPeer : requestsByPeer).size();
    return bytesByPeer.getOrDefault(request.peer(), 0L) < room / Math.max(2, peers);
  }

  private boolean hasRoomFor(Request request, long room) {
    return requestsInFlight < FEWEST_IN_FLIGHT
        || (requestsInFlight < MOST_IN_FLIGHT && bytesInFlight + request.bytes() <= room);
  }
}
