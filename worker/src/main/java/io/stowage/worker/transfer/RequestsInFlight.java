package io.stowage.worker.transfer;

import io.stowage.model.table.WorkerId;
import io.stowage.worker.transfer.TransferScheduler.Rank;
import io.stowage.worker.transfer.TransferScheduler.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The unanswered requests of one direction, and which of them are taken to be using the link. One
 * that a later request has overtaken by far is <i>stalled</i>: it waits at its peer, or on that
 * peer's link. It then holds up only further requests of its own transfer to that peer. Not safe
 * for several threads.
 */
final class RequestsInFlight {
  private static final long LEAST_STALL_NANOS = 4 * CongestionWindow.TARGET_DELAY.toNanos();

  /** A stalled request has taken so many times as long for each byte as a later one. */
  private static final int STALL_FACTOR = 4;

  /** The time of a smaller request is mostly its round trip. */
  private static final double LEAST_TIMED_BYTES = 8 << 10;

  private static final long LEAST_PATIENCE_NANOS = 2 * CongestionWindow.TARGET_DELAY.toNanos();
  private static final double RECENT_WEIGHT = 0.125;

  private final long mostStalledBytes;
  private final Set<Flight> moving = new LinkedHashSet<>();
  private final Map<WorkerId, Long> movingByPeer = new HashMap<>();
  private final Map<Flow, Long> stalledByFlow = new HashMap<>();
  private final Map<Rank, Long> requestsByTransfer = new HashMap<>();
  private long movingBytes;
  private long stalledBytes;
  private double usualNanos;

  private record Flow(Rank transfer, WorkerId peer) {
    Flow(Request request) {
      this(request.rank(), request.peer());
    }
  }

  /** One request, from when it is sent. */
  static final class Flight {
    private final Request request;
    private final long sentAt;
    private final boolean isProbe;

    private Flight(Request request, long sentAt, boolean isProbe) {
      this.request = request;
      this.sentAt = sentAt;
      this.isProbe = isProbe;
    }
  }

  /** The limit bounds the memory of answers that may all arrive at once. */
  RequestsInFlight(long mostStalledBytes) {
    this.mostStalledBytes = mostStalledBytes;
  }

  /** A probe is a request for which the window had no room. */
  Flight add(Request request, long now, boolean isProbe) {
    Flight flight = new Flight(request, now, isProbe);
    moving.add(flight);
    countMoving(request, 1);
    count(requestsByTransfer, request.rank(), 1);
    return flight;
  }

  /** Notes which of the earlier requests this one's answer shows to be stalled. */
  void noteAnswer(Flight answered, long now) {
    if (moving.contains(answered)) {
      // One long pause must not hide the next.
      double delay = Math.min((double) (now - answered.sentAt), 2 * usualPatience());
      usualNanos += RECENT_WEIGHT * (delay - usualNanos);
    }
    double nanosPerByte = (now - answered.sentAt) / timedBytes(answered);
    List<Flight> overtaken = new ArrayList<>();
    for (Flight earlier : moving) {
      long age = now - earlier.sentAt;
      if (age <= LEAST_STALL_NANOS) {
        break;
      }
      if (age > STALL_FACTOR * nanosPerByte * Math.max(timedBytes(earlier), timedBytes(answered))) {
        overtaken.add(earlier);
      }
    }
    for (Flight flight : overtaken) {
      if (stalledBytes + flight.request.bytes() <= mostStalledBytes) {
        moving.remove(flight);
        countMoving(flight.request, -1);
        countStalled(flight.request, 1);
      }
    }
  }

  void remove(Flight flight) {
    if (moving.remove(flight)) {
      countMoving(flight.request, -1);
    } else {
      countStalled(flight.request, -1);
    }
    count(requestsByTransfer, flight.request.rank(), -1);
  }

  int movingRequests() {
    return moving.size();
  }

  long movingBytes() {
    return movingBytes;
  }

  /** Whether so long without a new request is unusual. Each unanswered probe doubles the time. */
  boolean isLongStill(long nanos) {
    return nanos >= usualPatience()
        && nanos
            >= Math.scalb(usualPatience(), (int) moving.stream().filter(it -> it.isProbe).count());
  }

  private double usualPatience() {
    return Math.max((double) LEAST_PATIENCE_NANOS, 2 * usualNanos);
  }

  /** What counts against the share of this request's peer. */
  long bytesAheadOf(Request request) {
    return movingByPeer.getOrDefault(request.peer(), 0L)
        + (stalledBytes == 0 ? 0 : stalledByFlow.getOrDefault(new Flow(request), 0L));
  }

  boolean hasAnyOf(Rank transfer) {
    return requestsByTransfer.containsKey(transfer);
  }

  private void countMoving(Request request, int sign) {
    movingBytes += sign * request.bytes();
    count(movingByPeer, request.peer(), sign * request.bytes());
  }

  private void countStalled(Request request, int sign) {
    stalledBytes += sign * request.bytes();
    count(stalledByFlow, new Flow(request), sign * request.bytes());
  }

  private static <K> void count(Map<K, Long> sums, K key, long more) {
    if (sums.merge(key, more, Long::sum) == 0) {
      sums.remove(key);
    }
  }

  private static double timedBytes(Flight flight) {
    return Math.max(LEAST_TIMED_BYTES, (double) flight.request.bytes());
  }
}
