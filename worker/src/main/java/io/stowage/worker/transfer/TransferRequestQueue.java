package io.stowage.worker.transfer;

import io.stowage.model.table.WorkerId;
import io.stowage.worker.transfer.TransferScheduler.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one direction, waiting or in flight. Those in flight must fit the {@link
 * CongestionWindow}, and the peers that have requests share it equally. Those for which only
 * background requests wait take nothing from the foreground. Not safe for several threads.
 *
 * <p>No transfer waits long behind another's requests that are not using the link. When the queue
 * has stood still, a transfer that has nothing in flight may send one request as a probe. A quick
 * answer shows the others to be {@linkplain RequestsInFlight stalled}, which frees their room.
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
  private final RequestsInFlight inFlight;
  private final Map<WorkerId, Integer> requestsByPeer = new HashMap<>();
  private final Map<WorkerId, Integer> foregroundByPeer = new HashMap<>();
  private final WireDelay wire;
  private final LongSupplier nanoClock;
  private long arrivals;
  private long lastStartAt;
  private long agedAt;
  private long bytesDelivered;
  private long foregroundBacklog;

  /** A request's place in the queue. */
  final class Entry {
    final Request request;
    private final long arrival = arrivals++;
    private boolean isWaiting = true;
    private RequestsInFlight.@Nullable Flight flight;
    private long deliveredBefore;

    /** Completed when the request may start. */
    final CompletableFuture<Boolean> turn = new CompletableFuture<>();

    private Entry(Request request) {
      this.request = request;
    }

    /** Counts it as in flight, whether or not there is room. */
    void start() {
      start(false);
    }

    private void start(boolean isProbe) {
      if (isWaiting) {
        isWaiting = false;
        queue().start(request.rank().user(), this, request.bytes());
        lastStartAt = nanoClock.getAsLong();
        flight = inFlight.add(request, lastStartAt, isProbe);
        deliveredBefore = bytesDelivered;
      }
    }

    LinkSpeedMeter.Delivery succeeded(long delayNanos) {
      boolean wasFull = Math.max(foregroundBacklog, request.bytesLeft()) > window.bytes();
      window.age(0, wasFull);
      window.observe(request.bytes(), delayNanos, wasFull);
      bytesDelivered += request.bytes();
      if (flight != null) {
        inFlight.noteAnswer(flight, nanoClock.getAsLong());
      }
      land();
      return new LinkSpeedMeter.Delivery(
          bytesDelivered - deliveredBefore, inFlight.movingBytes(), delayNanos);
    }

    WireDelay wire() {
      return wire;
    }

    void leave() {
      foregroundBacklog -= request.foregroundBytes();
      isWaiting = false;
      queue().remove(request.rank().user(), this);
      countPeer(request, -1);
      land();
    }

    private FairLinkQueue<Entry> queue() {
      return request.isForeground() ? foreground : background;
    }

    private void land() {
      if (flight != null) {
        inFlight.remove(flight);
        flight = null;
      }
    }
  }

  TransferRequestQueue(CongestionWindow window, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.lastStartAt = nanoClock.getAsLong();
    this.agedAt = lastStartAt;
    this.wire = new WireDelay(lastStartAt);
    this.inFlight = new RequestsInFlight(window.largest());
    this.window = window;
  }

  WireDelay wire() {
    return wire;
  }

  CongestionWindow window() {
    return window;
  }

  /** Call it before each change, since it takes the backlog to have stood since the last call. */
  void ageWindow(long now) {
    window.age(now - agedAt, spareBytes() < 0);
    agedAt = now;
  }

  /** What the window holds beyond all that the foreground has still to move. It may be negative. */
  long spareBytes() {
    return window.bytes() - foregroundBacklog;
  }

  boolean isEmpty() {
    return requestsByPeer.isEmpty();
  }

  boolean hasForeground() {
    return !foregroundByPeer.isEmpty();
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
    Predicate<Entry> isNext = entry -> isBelowItsShare(entry.request, room);
    Optional<Entry> next =
        foreground
            .first(isNext)
            .or(() -> backgroundToo ? background.first(isNext) : Optional.empty())
            .filter(entry -> hasRoomFor(entry.request, room));
    next.ifPresent(Entry::start);
    return next.or(this::startProbe);
  }

  private Optional<Entry> startProbe() {
    if (!inFlight.isLongStill(nanoClock.getAsLong() - lastStartAt)) {
      return Optional.empty();
    }
    Optional<Entry> probe = foreground.first(entry -> !inFlight.hasAnyOf(entry.request.rank()));
    probe.ifPresent(entry -> entry.start(true));
    return probe;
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
    return inFlight.bytesAheadOf(request) < room / Math.max(2, peers);
  }

  private boolean hasRoomFor(Request request, long room) {
    int requests = inFlight.movingRequests();
    return requests < FEWEST_IN_FLIGHT
        || (requests < MOST_IN_FLIGHT && inFlight.movingBytes() + request.bytes() <= room);
  }
}
