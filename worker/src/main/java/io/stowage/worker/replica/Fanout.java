package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Destination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Causes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes some files to the other members of their copyset. Spares stand in only for the second copy,
 * which the job waits for; repair makes up for a third. Each worker that has the files passes them
 * on too, so a table that is replicated on 600 workers reaches them in ten steps.
 */
final class Fanout {
  /** The writer sends so many copies at a time, and every other holder one. */
  private static final int SIDE_BY_SIDE = 2;

  private final Courier courier;
  private final WorkerId self;
  private final List<DataFile> files;
  private final Deque<WorkerId> members;
  private final Deque<WorkerId> spares;
  private final List<WorkerId> holders = new ArrayList<>();
  private final Deque<WorkerId> idleSenders = new ArrayDeque<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final boolean needed;
  private final List<WorkerId> asked = new ArrayList<>();
  private long parcelsSeen;
  private int underWay;
  private String lastRefusal = "";

  private record Leg(WorkerId from, WorkerId to) {}

  Fanout(Courier courier, WorkerId self, List<DataFile> files, Destination destination) {
    this.courier = courier;
    this.self = self;
    this.files = files;
    Set<WorkerId> seen = new HashSet<>(Set.of(self));
    this.members = new ArrayDeque<>(destination.copies().stream().filter(seen::add).toList());
    this.spares = new ArrayDeque<>(destination.spares().stream().filter(seen::add).toList());
    this.needed = !members.isEmpty() || !spares.isEmpty();
    holders.add(self);
    idleSenders.addAll(Collections.nCopies(SIDE_BY_SIDE, self));
  }

  /** The first copies go with the consignment. The result is done when one of them is synced. */
  CompletableFuture<Void> start(Consignment consignment) {
    nextLegs().forEach(leg -> follow(leg, consignment.add(files, leg.to())));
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

  /** The bytes of the copies made, under way and still to be sent. */
  synchronized long replicaBytes() {
    return files.stream().mapToLong(DataFile::size).sum()
        * (holders.size() - 1 + underWay + members.size());
  }

  /**
   * Tries one more worker if there is no second copy yet, unless those that were asked have taken
   * parcels meanwhile: then the link is only full, and another copy would fill it more. Tells
   * whether to come back.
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
      if (parcelsSeen > before) {
        return true;
      }
      leg = open(self, candidates.removeFirst());
    }
    send(leg);
    return true;
  }

  private Leg open(WorkerId from, WorkerId to) {
    underWay++;
    asked.add(to);
    parcelsSeen += courier.parcelsTakenBy(to);
    return new Leg(from, to);
  }

  private boolean lacksSecond() {
    return needed && holders.size() < 2;
  }

  private synchronized List<Leg> nextLegs() {
    List<Leg> legs = new ArrayList<>();
    while (!idleSenders.isEmpty() && !members.isEmpty()) {
      legs.add(open(idleSenders.removeFirst(), members.removeFirst()));
    }
    if (underWay == 0 && lacksSecond() && !spares.isEmpty()) {
      legs.add(open(idleSenders.removeFirst(), spares.removeFirst()));
    }

    return legs;
  }

  private void send(Leg leg) {
    follow(
        leg,
        leg.from().equals(self)
            ? courier.send(files, leg.to())
            : courier.order(files, leg.from(), leg.to()));
  }

  private void follow(Leg leg, CompletableFuture<Void> copied) {
    var _ =
        copied.whenComplete(
            (_, failure) -> {
              arrived(leg, failure).forEach(this::send);
              settle();
            });
  }

  /** A holder that fails may be at fault itself, so the writer tries that member once more. */
  private synchronized List<Leg> arrived(Leg leg, @Nullable Throwable failure) {
    if (failure != null && !leg.from().equals(self)) {
      return List.of(new Leg(self, leg.to()));
    }
    underWay--;
    if (Collections.frequency(idleSenders, leg.from()) < SIDE_BY_SIDE) {
      idleSenders.addLast(leg.from());
    }
    if (failure == null) {
      holders.add(leg.to());
      idleSenders.addLast(leg.to());
    } else {
      lastRefusal = String.valueOf(Causes.explain(failure).getMessage());
    }
    return nextLegs();
  }

  /** What waits for the futures looks at other fanouts, so it must not run under this lock. */
  private void settle() {
    boolean safe;
    boolean over;
    String refusal;
    synchronized (this) {
      safe = !lacksSecond();
      over = underWay == 0;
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
