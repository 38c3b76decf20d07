package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Destination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.rpc.Causes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Replicates newly written files to the other members of their copyset.
 *
 * <p>The job waits for the second replica, and if no member accepts it, a spare worker is used. A
 * third replica that is allowed to wait is sent in the background, and on a saturated link is left
 * to repair. Each worker that has received the files passes them on too, so a table that is
 * replicated on 600 workers reaches them all in ten steps.
 */
final class Fanout {
  /** The writer sends so many copies at a time, and every other holder one. */
  private static final int SIDE_BY_SIDE = 2;

  private final Courier courier;
  private final WorkerId self;
  private final List<DataFile> files;
  private final Destination.CopyPolicy policy;
  private final Deque<WorkerId> members;
  private final Deque<WorkerId> spares;
  private final List<WorkerId> holders = new ArrayList<>();
  private final Deque<WorkerId> idleSenders = new ArrayDeque<>();
  private final List<Leg> underWay = new ArrayList<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final boolean needed;
  private final List<WorkerId> asked = new ArrayList<>();
  private long parcelsSeen;
  private double copiesSent;
  private int leftToRepair;
  private String lastRefusal = "";

  private record Leg(WorkerId from, WorkerId to, Priority priority) {
    Courier.Route route() {
      return new Courier.Route(to, priority);
    }
  }

  Fanout(Courier courier, WorkerId self, List<DataFile> files, Destination destination) {
    this.courier = courier;
    this.self = self;
    this.files = files;
    this.policy = destination.policy();
    Set<WorkerId> seen = new HashSet<>(Set.of(self));
    this.members = new ArrayDeque<>(destination.copies().stream().filter(seen::add).toList());
    this.spares = new ArrayDeque<>(destination.spares().stream().filter(seen::add).toList());
    this.needed = !members.isEmpty() || !spares.isEmpty();
    holders.add(self);
    idleSenders.addAll(Collections.nCopies(SIDE_BY_SIDE, self));
  }

  /**
   * Adds the first replicas to a batch that the caller sends. The result completes when the second
   * replica has been synced.
   */
  CompletableFuture<Void> start(Consignment consignment) {
    nextLegs().forEach(leg -> follow(leg, consignment.add(files, leg.route())));
    settle();
    return second;
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /** The files with their holders so far, this worker first. */
  synchronized List<DataFile> files() {
    return files.stream().map(file -> file.heldBy(holders)).toList();
  }

  /** The bytes of the copies made, as they were sent, and the full size of those still to come. */
  synchronized long replicaBytes() {
    double copies = copiesSent + underWay.size() + members.size() + leftToRepair;
    return Math.round(files.stream().mapToLong(DataFile::size).sum() * copies);
  }

  /**
   * Called when the second replica is overdue. It tries one more worker, unless chunks are still
   * being accepted or the link is busy, in which case another transfer would only add to the
   * congestion. Returns whether to check again later.
   */
  boolean nudge() {
    Leg leg;
    synchronized (this) {
      Deque<WorkerId> candidates = members.isEmpty() ? spares : members;
      if (!lacksSecond() || candidates.isEmpty()) {
        return false;
      }
      long before = parcelsSeen;
      parcelsSeen = asked.stream().mapToLong(courier::parcelsTakenBy).sum();
      if (parcelsSeen > before || courier.linkIsBusy()) {
        return true;
      }
      leg = open(self, candidates.removeFirst(), Priority.FOREGROUND);
    }
    send(leg);
    return true;
  }

  private Leg open(WorkerId from, WorkerId to, Priority priority) {
    asked.add(to);
    parcelsSeen += courier.parcelsTakenBy(to);
    underWay.add(new Leg(from, to, priority));
    return underWay.getLast();
  }

  private boolean lacksSecond() {
    return needed && holders.size() < 2;
  }

  /** A copy in the writer's own rack is enough only once no other rack is going to get one. */
  private boolean awaitsAnotherRack() {
    return holders.size() > 1
        && policy.writersRack().containsAll(holders.subList(1, holders.size()))
        && underWay.stream()
            .anyMatch(
                leg ->
                    leg.priority() == Priority.FOREGROUND
                        && !policy.writersRack().contains(leg.to()));
  }

  private boolean needsForegroundCopy() {
    return lacksSecond()
        && underWay.stream().noneMatch(leg -> leg.priority() == Priority.FOREGROUND);
  }

  private synchronized List<Leg> nextLegs() {
    List<Leg> legs = new ArrayList<>();
    while (!idleSenders.isEmpty() && !members.isEmpty()) {
      Priority priority =
          policy.thirdMayWait() && !needsForegroundCopy()
              ? Priority.BACKGROUND
              : Priority.FOREGROUND;
      legs.add(open(idleSenders.removeFirst(), members.removeFirst(), priority));
    }
    if (needsForegroundCopy() && !spares.isEmpty()) {
      idleSenders.remove(self);
      legs.add(open(self, spares.removeFirst(), Priority.FOREGROUND));
    }
    return legs;
  }

  private void send(Leg leg) {
    follow(
        leg,
        leg.from().equals(self)
            ? courier.sendOutput(files, leg.route())
            : courier.order(files, leg.from(), leg.route()));
  }

  private void follow(Leg leg, CompletableFuture<Double> copied) {
    var _ =
        copied.whenComplete(
            (share, failure) -> {
              (failure == null ? arrived(leg, share) : failed(leg, failure)).forEach(this::send);
              settle();
            });
  }

  private synchronized List<Leg> arrived(Leg leg, double shareSent) {
    end(leg);
    copiesSent += shareSent;
    holders.add(leg.to());
    // Another holder would not give a background copy up, and repair would make it again.
    if (!policy.thirdMayWait()) {
      idleSenders.addLast(leg.to());
    }
    return nextLegs();
  }

  /**
   * Handles a failed transfer. If another holder was the sender, that holder may be at fault, so
   * the writer tries the same target once more itself.
   */
  private synchronized List<Leg> failed(Leg leg, Throwable failure) {
    if (!leg.from().equals(self)) {
      underWay.remove(leg);
      return List.of(open(self, leg.to(), leg.priority()));
    }
    end(leg);
    if (leg.priority() == Priority.BACKGROUND) {
      leftToRepair++;
      spares.addFirst(leg.to());
    }
    lastRefusal = String.valueOf(Causes.explain(failure).getMessage());
    return nextLegs();
  }

  private void end(Leg leg) {
    underWay.remove(leg);
    if (Collections.frequency(idleSenders, leg.from()) < SIDE_BY_SIDE) {
      idleSenders.addLast(leg.from());
    }
  }

  /**
   * Completes the futures whose conditions are met. Their callbacks lock other replications, so
   * they must run outside this one's lock.
   */
  private void settle() {
    boolean safe;
    boolean over;
    String refusal;
    synchronized (this) {
      safe = !lacksSecond() && !awaitsAnotherRack();
      over = underWay.isEmpty();
      refusal = lastRefusal;
    }
    if (safe) {
      second.complete(null);
    } else if (over) {
      second.completeExceptionally(
          new StowageException(
              SqlState.INSUFFICIENT_RESOURCES,
              "no other machine took a second copy of file %s (%s)"
                  .formatted(files.getFirst().id(), refusal)));
    }
    if (over) {
      ended.complete(null);
    }
  }
}
