package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.rpc.FailureUnwrapper;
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
final class CopysetReplication {
  /** The writer sends so many copies at a time, and every other holder one. */
  private static final int WRITER_PARALLEL_COPIES = 2;

  private final ReplicaSender sender;
  private final WorkerId self;
  private final List<DataFile> files;
  private final WriteDestination.CopyPolicy policy;
  private final Deque<WorkerId> members;
  private final Deque<WorkerId> spares;
  private final List<WorkerId> holders = new ArrayList<>();
  private final Deque<WorkerId> idleSenders = new ArrayDeque<>();
  private final List<Hop> underWay = new ArrayList<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final boolean needed;
  private final List<WorkerId> asked = new ArrayList<>();
  private long chunksSeen;
  private double copiesSent;
  private int leftToRepair;
  private String lastRefusal = "";

  private record Hop(WorkerId from, WorkerId to, TransferPriority priority) {
    ReplicaSender.Route route() {
      return new ReplicaSender.Route(to, priority);
    }
  }

  CopysetReplication(
      ReplicaSender sender, WorkerId self, List<DataFile> files, WriteDestination destination) {
    this.sender = sender;
    this.self = self;
    this.files = files;
    this.policy = destination.policy();
    Set<WorkerId> seen = new HashSet<>(Set.of(self));
    this.members = new ArrayDeque<>(destination.copies().stream().filter(seen::add).toList());
    this.spares = new ArrayDeque<>(destination.spares().stream().filter(seen::add).toList());
    this.needed = !members.isEmpty() || !spares.isEmpty();
    holders.add(self);
    idleSenders.addAll(Collections.nCopies(WRITER_PARALLEL_COPIES, self));
  }

  /**
   * Adds the first replicas to a batch that the caller sends. The result completes when the second
   * replica has been synced.
   */
  CompletableFuture<Void> start(ReplicaSendBatch sendBatch) {
    nextHops().forEach(hop -> follow(hop, sendBatch.add(files, hop.route())));
    completeIfDone();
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
  boolean tryAnotherTarget() {
    Hop hop;
    synchronized (this) {
      Deque<WorkerId> candidates = members.isEmpty() ? spares : members;
      if (!lacksSecond() || candidates.isEmpty()) {
        return false;
      }
      long before = chunksSeen;
      chunksSeen = asked.stream().mapToLong(sender::chunksAcceptedBy).sum();
      if (chunksSeen > before || sender.linkIsBusy()) {
        return true;
      }
      hop = open(self, candidates.removeFirst(), TransferPriority.FOREGROUND);
    }
    send(hop);
    return true;
  }

  private Hop open(WorkerId from, WorkerId to, TransferPriority priority) {
    asked.add(to);
    chunksSeen += sender.chunksAcceptedBy(to);
    underWay.add(new Hop(from, to, priority));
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
                hop ->
                    hop.priority() == TransferPriority.FOREGROUND
                        && !policy.writersRack().contains(hop.to()));
  }

  private boolean needsForegroundCopy() {
    return lacksSecond()
        && underWay.stream().noneMatch(hop -> hop.priority() == TransferPriority.FOREGROUND);
  }

  private synchronized List<Hop> nextHops() {
    List<Hop> hops = new ArrayList<>();
    while (!idleSenders.isEmpty() && !members.isEmpty()) {
      TransferPriority priority =
          policy.thirdMayWait() && !needsForegroundCopy()
              ? TransferPriority.BACKGROUND
              : TransferPriority.FOREGROUND;
      hops.add(open(idleSenders.removeFirst(), members.removeFirst(), priority));
    }
    if (needsForegroundCopy() && !spares.isEmpty()) {
      idleSenders.remove(self);
      hops.add(open(self, spares.removeFirst(), TransferPriority.FOREGROUND));
    }
    return hops;
  }

  private void send(Hop hop) {
    follow(
        hop,
        hop.from().equals(self)
            ? sender.sendOutput(files, hop.route())
            : sender.sendFrom(files, hop.from(), hop.route()));
  }

  private void follow(Hop hop, CompletableFuture<Double> copied) {
    var _ =
        copied.whenComplete(
            (share, failure) -> {
              (failure == null ? arrived(hop, share) : failed(hop, failure)).forEach(this::send);
              completeIfDone();
            });
  }

  private synchronized List<Hop> arrived(Hop hop, double shareSent) {
    end(hop);
    copiesSent += shareSent;
    holders.add(hop.to());
    // Another holder would not give a background copy up, and repair would make it again.
    if (!policy.thirdMayWait()) {
      idleSenders.addLast(hop.to());
    }
    return nextHops();
  }

  /**
   * Handles a failed transfer. If another holder was the sender, that holder may be at fault, so
   * the writer tries the same target once more itself.
   */
  private synchronized List<Hop> failed(Hop hop, Throwable failure) {
    if (!hop.from().equals(self)) {
      underWay.remove(hop);
      return List.of(open(self, hop.to(), hop.priority()));
    }
    end(hop);
    if (hop.priority() == TransferPriority.BACKGROUND) {
      leftToRepair++;
      spares.addFirst(hop.to());
    }
    lastRefusal = String.valueOf(FailureUnwrapper.unwrap(failure).getMessage());
    return nextHops();
  }

  private void end(Hop hop) {
    underWay.remove(hop);
    if (Collections.frequency(idleSenders, hop.from()) < WRITER_PARALLEL_COPIES) {
      idleSenders.addLast(hop.from());
    }
  }

  /**
   * Completes the futures whose conditions are met. Their callbacks lock other replications, so
   * they must run outside this one's lock.
   */
  private void completeIfDone() {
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
