package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.SilentWorkerException;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.worker.transfer.LinkUser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Replicates newly written files to the other members of their copyset.
 *
 * <p>The job waits for two replicas, and if no member accepts one, a spare worker is used. A third
 * replica that is allowed to wait is sent in the background, and on a saturated link is left to
 * repair. Each worker that has received the files passes them on too, so a table that is replicated
 * on 600 workers reaches them all in ten steps.
 *
 * <p>{@link AwaitedReplicas} says which workers are needed, as others turn out to be late. A target
 * that falls silent becomes the last spare.
 *
 * <p>If the task is worth repeating, all members are first asked to compute their replicas. One
 * that does not goes back into the queue, and is treated as above. But if it could compute later,
 * and is not needed for the second replica, it is asked once more and may then take its time. A
 * task may also become worth repeating while its files wait for the link.
 */
final class CopysetReplication {
  /** The writer sends so many copies at a time, and every other holder one. */
  private static final int WRITER_PARALLEL_COPIES = 2;

  /** A transfer to a silent worker fails at once, so the next one must not follow at once. */
  private static final long SILENT_RETRY_MILLIS = 200;

  private final ReplicaSender sender;
  private final WorkerId self;
  private final WritingTask task;
  private final List<DataFile> files;
  private final WriteDestination.CopyPolicy policy;
  private final Deque<WorkerId> members;
  private final Deque<WorkerId> spares;
  private final CopyDelays delays;
  private final AwaitedReplicas replicas;
  private final Deque<WorkerId> idleSenders = new ArrayDeque<>();
  private final List<Hop> underWay = new ArrayList<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** The members that are computing while the job waits, and their outcomes. */
  private final Map<WorkerId, CompletableFuture<ComputedCopyOutcome>> offers =
      new ConcurrentSkipListMap<>();

  private final Set<WorkerId> offered = ConcurrentHashMap.newKeySet();

  /** The members whose transfers may yet be stopped, so that they compute instead. */
  private final Set<WorkerId> interruptible = ConcurrentHashMap.newKeySet();

  private final Set<WorkerId> mayComputeLater = new HashSet<>();
  private final Set<WorkerId> fellSilent = ConcurrentHashMap.newKeySet();

  /** What each worker had synced when a transfer to it broke off. Nobody sends that again. */
  private final Map<WorkerId, Set<FileId>> partlySent = new TreeMap<>();

  private final List<WorkerId> asked = new ArrayList<>();

  /** Whether the files are safe, or never will be. */
  private boolean isSettled;

  private double copiesSent;
  private int leftToRepair;
  private String lastRefusal = "";

  /** {@code promoted} is completed when the job must wait for a background transfer after all. */
  private record Hop(
      WorkerId from,
      WorkerId to,
      TransferPriority priority,
      boolean computed,
      CompletableFuture<Void> promoted) {
    Hop(WorkerId from, WorkerId to, TransferPriority priority, boolean computed) {
      this(from, to, priority, computed, new CompletableFuture<>());
    }

    boolean isAwaited() {
      return priority == TransferPriority.FOREGROUND || promoted.isDone();
    }
  }

  CopysetReplication(
      ReplicaSender sender,
      WorkerId self,
      WritingTask task,
      List<DataFile> files,
      WriteDestination destination,
      CopyDelays delays) {
    this.task = task;
    this.sender = sender;
    this.self = self;
    this.files = files;
    this.policy = destination.policy();
    Set<WorkerId> seen = new HashSet<>(Set.of(self));
    this.members =
        new ArrayDeque<>(sender.laggingLast(destination.copies().stream().filter(seen::add)));
    this.spares =
        new ArrayDeque<>(sender.laggingLast(destination.spares().stream().filter(seen::add)));
    this.delays = delays;
    this.replicas = new AwaitedReplicas(self, destination, delays);
    interruptible.addAll(members);
    idleSenders.addAll(Collections.nCopies(WRITER_PARALLEL_COPIES, self));
  }

  /**
   * Adds the first replicas to a batch that the caller sends. The result completes when the files
   * are safe.
   */
  CompletableFuture<Void> start(ReplicaSendBatch sendBatch) {
    nextHops().forEach(hop -> send(hop, sendBatch));
    completeIfDone();
    return second;
  }

  void writerSynced() {
    synchronized (this) {
      replicas.synced(self);
    }
    completeIfDone();
  }

  /** Done when no copy is left that is worth waiting for. */
  CompletableFuture<Void> ended() {
    return ended;
  }

  /** The files with their holders so far. */
  synchronized List<DataFile> files() {
    return files.stream().map(file -> file.heldBy(holdersOf(file))).toList();
  }

  private List<WorkerId> holdersOf(DataFile file) {
    Stream<WorkerId> others =
        partlySent.entrySet().stream()
            .filter(each -> each.getValue().contains(file.id()))
            .map(Map.Entry::getKey);
    return Stream.concat(replicas.holders().stream(), others).distinct().toList();
  }

  private synchronized List<DataFile> missingOn(WorkerId worker) {
    return files.stream().filter(file -> !holdersOf(file).contains(worker)).toList();
  }

  private synchronized void notePartlySent(WorkerId worker, Set<FileId> synced) {
    files.stream()
        .map(DataFile::id)
        .filter(synced::contains)
        .forEach(partlySent.computeIfAbsent(worker, _ -> new HashSet<>())::add);
  }

  /**
   * The bytes of the copies made, as they were sent, and the full size of those that are still to
   * be sent.
   */
  synchronized long replicaBytes() {
    double copies =
        copiesSent
            + underWay.stream().filter(hop -> !hop.computed()).count()
            + members.size()
            + leftToRepair;
    return Math.round(files.stream().mapToLong(DataFile::size).sum() * copies);
  }

  /** Turns to other workers if an awaited one is late. To be called often until it has ended. */
  void passOverLateReplicas() {
    if (!second.isDone()) {
      overdueOffers().forEach(offer -> offer.complete(ComputedCopyOutcome.FAILED));
      hopsForLateReplicas().forEach(this::send);
    }
    completeIfDone();
  }

  private synchronized List<CompletableFuture<ComputedCopyOutcome>> overdueOffers() {
    return offers.entrySet().stream()
        .filter(offer -> delays.hasComputedForTooLong(offer.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private synchronized List<Hop> hopsForLateReplicas() {
    return replicas.isAnyLate() ? nextHops() : List.of();
  }

  private Hop open(WorkerId from, WorkerId to, TransferPriority priority) {
    return open(new Hop(from, to, priority, false));
  }

  private Hop open(Hop hop) {
    asked.add(hop.to());
    underWay.add(hop);
    if (hop.isAwaited()) {
      replicas.await(hop.to(), hop.computed());
    }
    return hop;
  }

  private void promoteNeededHops() {
    for (Hop hop : underWay) {
      if (!hop.isAwaited()
          && !hop.computed()
          && hop.from().equals(self)
          && replicas.needs(hop.to())) {
        replicas.await(hop.to(), false);
        hop.promoted().complete(null);
      }
    }
  }

  /** Opens further transfers, beyond the writer's usual number, for as long as any is needed. */
  private void openNeededHops(List<Hop> hops) {
    while (!isSettled) {
      Optional<WorkerId> next =
          replicas.mostNeeded(Stream.concat(members.stream(), spares.stream()));
      if (next.isEmpty()) {
        return;
      }
      members.remove(next.get());
      spares.remove(next.get());
      idleSenders.remove(self);
      hops.add(open(self, next.get(), TransferPriority.FOREGROUND));
    }
  }

  private synchronized List<Hop> nextHops() {
    List<Hop> hops = new ArrayList<>();
    if (!isSettled) {
      promoteNeededHops();
    }
    if (task.isWorthRepeating(1)) {
      for (WorkerId member :
          members.stream().filter(it -> !sender.isLagging(it)).filter(offered::add).toList()) {
        members.remove(member);
        offers.put(member, new CompletableFuture<>());
        hops.add(open(new Hop(self, member, TransferPriority.FOREGROUND, true)));
      }
    }
    while (!idleSenders.isEmpty() && !members.isEmpty()) {
      WorkerId member = members.getFirst();
      boolean mayWait = policy.thirdMayWait() && !replicas.needs(member);
      if (mayWait && !offered.isEmpty() && !replicas.sufficeWithWriter()) {
        // It stays in the queue, since the other member may decline too.
        break;
      }
      hops.add(
          open(
              new Hop(
                  idleSenders.removeFirst(),
                  members.removeFirst(),
                  mayWait ? TransferPriority.BACKGROUND : TransferPriority.FOREGROUND,
                  mayWait && mayComputeLater.remove(member))));
    }
    openNeededHops(hops);
    return hops;
  }

  private void send(Hop hop) {
    if (fellSilent.contains(hop.to())) {
      var _ =
          new CompletableFuture<Hop>()
              .completeOnTimeout(hop, SILENT_RETRY_MILLIS, TimeUnit.MILLISECONDS)
              .thenAcceptAsync(this::sendAlone, Thread::startVirtualThread);
    } else {
      sendAlone(hop);
    }
  }

  private void sendAlone(Hop hop) {
    ReplicaSendBatch alone = new ReplicaSendBatch();
    send(hop, alone);
    alone.dispatch(sender);
  }

  private void send(Hop hop, ReplicaSendBatch batch) {
    var route = new ReplicaSender.Route(hop.to(), hop.priority(), LinkUser.of(task.stage()));
    if (!hop.from().equals(self)) {
      follow(hop, sender.sendFrom(files, hop.from(), route));
    } else if (!hop.computed()) {
      follow(
          hop,
          batch.add(
              task,
              missingOn(hop.to()),
              route,
              hop.promoted(),
              unsent -> stopToCompute(hop.to(), unsent) || isLeftToRepair(hop.to()),
              synced -> notePartlySent(hop.to(), synced)));
    } else if (hop.priority() == TransferPriority.BACKGROUND) {
      followComputing(
          hop, sender.askToCompute(List.of(task), hop.to(), true).thenApply(List::getFirst));
    } else {
      CompletableFuture<ComputedCopyOutcome> outcome = Objects.requireNonNull(offers.get(hop.to()));
      FutureCombinators.forward(batch.offer(task, hop.to()), outcome);
      followComputing(hop, outcome);
    }
  }

  /** Repair paces its copies, whereas writers would pile theirs up before a slow disk. */
  private boolean isLeftToRepair(WorkerId to) {
    return policy.thirdMayWait() && second.isDone() && sender.isLagging(to) && sender.isStalled(to);
  }

  /** A transfer to each member is stopped at most once, so that wavering cannot starve it. */
  private boolean stopToCompute(WorkerId to, double unsentShare) {
    return interruptible.contains(to)
        && !offered.contains(to)
        && task.isWorthRepeating(unsentShare);
  }

  private void followComputing(Hop hop, CompletableFuture<ComputedCopyOutcome> computed) {
    var _ =
        computed
            .exceptionally(_ -> ComputedCopyOutcome.FAILED)
            .thenAccept(
                outcome -> {
                  computingEnded(hop, outcome).forEach(this::send);
                  completeIfDone();
                });
  }

  private synchronized List<Hop> computingEnded(Hop hop, ComputedCopyOutcome outcome) {
    offers.remove(hop.to());
    if (outcome == ComputedCopyOutcome.SYNCED) {
      return arrived(hop, 0);
    }
    end(hop);
    if (outcome == ComputedCopyOutcome.NOT_NOW && hop.priority() == TransferPriority.FOREGROUND) {
      mayComputeLater.add(hop.to());
    }
    members.add(hop.to());
    List<WorkerId> inOrder =
        members.stream().sorted(Comparator.comparingInt(asked::indexOf)).toList();
    members.clear();
    members.addAll(inOrder);
    return nextHops();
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
    replicas.synced(hop.to());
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
    // The transfer may have broken off among other tasks' files.
    if (missingOn(hop.to()).isEmpty()) {
      return arrived(hop, 1);
    }
    end(hop);
    boolean wasStopped = FailureUnwrapper.unwrap(failure).state() == SqlState.QUERY_CANCELED;
    if (wasStopped && isLeftToRepair(hop.to())) {
      leftToRepair++;
    } else if (wasStopped && task.mayBeRepeated() && interruptible.remove(hop.to())) {
      members.addFirst(hop.to());
    } else if (SilentWorkerException.isCauseOf(failure)) {
      fellSilent.add(hop.to());
      spares.addLast(hop.to());
    } else if (hop.priority() == TransferPriority.BACKGROUND) {
      leftToRepair++;
      spares.addFirst(hop.to());
    }
    lastRefusal = String.valueOf(FailureUnwrapper.unwrap(failure).getMessage());
    return nextHops();
  }

  private void end(Hop hop) {
    underWay.remove(hop);
    replicas.ended(hop.to());
    if (Collections.frequency(idleSenders, hop.from()) < WRITER_PARALLEL_COPIES) {
      idleSenders.addLast(hop.from());
    }
  }

  /** Their copies go on, and repair finds them. A replicated table need not wait for that. */
  private boolean onlyLaggingTargetsAreLeft() {
    return members.isEmpty()
        && underWay.stream().map(Hop::to).allMatch(delays::hasLaggedForAWhile)
        && replicas.areOnThreeMachines();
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
      safe = replicas.areSafe();
      over = underWay.isEmpty() && (safe || isSettled || !replicas.sufficeWithWriter());
      isSettled |= safe || over;
      over |= safe && onlyLaggingTargetsAreLeft();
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
