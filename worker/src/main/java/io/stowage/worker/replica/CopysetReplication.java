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
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Replicates newly written files to the other members of their copyset.
 *
 * <p>The job waits for the second replica, and if no member accepts it, a spare worker is used. A
 * third replica that is allowed to wait is sent in the background, and on a saturated link is left
 * to repair. Each worker that has received the files passes them on too, so a table that is
 * replicated on 600 workers reaches them all in ten steps.
 *
 * <p>A copy on its way to a worker that lags does not keep a quick one from being sent its own, and
 * a target that falls silent becomes the last spare. So neither is waited for if another worker can
 * give the files their second machine, or their second rack. A copy that merely stalls has the
 * third one take its place in the foreground, which costs no more bytes.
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
  private final List<WorkerId> copyset;
  private final List<WorkerId> holders = new ArrayList<>();
  private final Deque<WorkerId> idleSenders = new ArrayDeque<>();
  private final List<Hop> underWay = new ArrayList<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final boolean needed;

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
  private long chunksSeen;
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
      WriteDestination destination) {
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
    this.needed = !members.isEmpty() || !spares.isEmpty();
    this.copyset = List.copyOf(members);
    interruptible.addAll(members);
    holders.add(self);
    idleSenders.addAll(Collections.nCopies(WRITER_PARALLEL_COPIES, self));
  }

  /**
   * Adds the first replicas to a batch that the caller sends. The result completes when the second
   * replica has been synced.
   */
  CompletableFuture<Void> start(ReplicaSendBatch sendBatch) {
    nextHops().forEach(hop -> send(hop, sendBatch));
    completeIfDone();
    return second;
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /** The files with their holders so far, this worker first. */
  synchronized List<DataFile> files() {
    return files.stream().map(file -> file.heldBy(holdersOf(file))).toList();
  }

  private List<WorkerId> holdersOf(DataFile file) {
    Stream<WorkerId> others =
        partlySent.entrySet().stream()
            .filter(each -> each.getValue().contains(file.id()))
            .map(Map.Entry::getKey);
    return Stream.concat(holders.stream(), others).distinct().toList();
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

  /**
   * Called when the second replica is overdue. It tries one more worker, unless chunks are still
   * being accepted or the link is busy, in which case another transfer would only add to the
   * congestion. A member that is still computing is sent the bytes first.
   */
  void tryAnotherTarget() {
    Runnable next;
    synchronized (this) {
      Deque<WorkerId> candidates = members.isEmpty() ? spares : members;
      if (second.isDone() || !lacksSecond() || (candidates.isEmpty() && offers.isEmpty())) {
        return;
      }
      long before = chunksSeen;
      chunksSeen = asked.stream().mapToLong(sender::chunksAcceptedBy).sum();
      if (chunksSeen > before || sender.linkIsBusy()) {
        return;
      }
      if (offers.isEmpty()) {
        Hop hop = open(self, candidates.removeFirst(), TransferPriority.FOREGROUND);
        next = () -> send(hop);
      } else {
        var late = List.copyOf(offers.values());
        next = () -> late.forEach(offer -> offer.complete(ComputedCopyOutcome.FAILED));
      }
    }
    next.run();
  }

  /** Turns to quick workers if an awaited one has begun to lag, or has stalled. */
  void passOverLaggingTargets() {
    if (!second.isDone() && awaitsLateTarget()) {
      hopToPromote().ifPresent(hop -> hop.promoted().complete(null));
      nextHops().forEach(this::send);
    }
  }

  private synchronized boolean awaitsLateTarget() {
    return awaitedTargets().anyMatch(this::isLate);
  }

  private boolean isLate(WorkerId target) {
    return sender.isLagging(target) || sender.isStalled(target);
  }

  private synchronized Optional<Hop> hopToPromote() {
    return underWay.stream()
        .filter(hop -> !hop.isAwaited() && !hop.computed() && hop.from().equals(self))
        .filter(hop -> needsForegroundCopyOn(hop.to()) || isFirstInAnotherRack(hop.to()))
        .findFirst();
  }

  private Stream<WorkerId> awaitedTargets() {
    return underWay.stream().filter(Hop::isAwaited).map(Hop::to);
  }

  /**
   * The awaited targets that should be as quick as the candidate. A member needs its copy anyway,
   * and so steps in on less evidence than a spare.
   */
  private Stream<WorkerId> rivalsOf(WorkerId candidate) {
    Predicate<WorkerId> isBehind = copyset.contains(candidate) ? this::isLate : sender::isLagging;
    return awaitedTargets().filter(to -> !isBehind.test(to) || isBehind.test(candidate));
  }

  private Hop open(WorkerId from, WorkerId to, TransferPriority priority) {
    return open(new Hop(from, to, priority, false));
  }

  private Hop open(Hop hop) {
    asked.add(hop.to());
    chunksSeen += sender.chunksAcceptedBy(hop.to());
    underWay.add(hop);
    return hop;
  }

  private boolean lacksSecond() {
    return needed && holders.size() < 2;
  }

  /** A copy in the writer's own rack is enough only once no other rack is going to get one. */
  private boolean awaitsAnotherRack() {
    return holders.size() > 1
        && policy.writersRack().containsAll(holders.subList(1, holders.size()))
        && !awaitedTargets().allMatch(policy.writersRack()::contains);
  }

  private boolean needsForegroundCopyOn(WorkerId candidate) {
    return lacksSecond() && rivalsOf(candidate).findAny().isEmpty();
  }

  /** Whether a member would be the first outside the writer's rack to have or await the files. */
  private boolean isFirstInAnotherRack(WorkerId member) {
    Stream<WorkerId> others = Stream.concat(holders.stream().skip(1), rivalsOf(member));
    return !policy.writersRack().contains(member)
        && others.allMatch(policy.writersRack()::contains);
  }

  private synchronized List<Hop> nextHops() {
    List<Hop> hops = new ArrayList<>();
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
      boolean mayWait =
          policy.thirdMayWait() && !needsForegroundCopyOn(member) && !isFirstInAnotherRack(member);
      if (mayWait && !offered.isEmpty() && (lacksSecond() || awaitsAnotherRack())) {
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
    for (WorkerId spare : List.copyOf(spares)) {
      if (needsForegroundCopyOn(spare)
          || (isFirstInAnotherRack(spare)
              && members.stream().noneMatch(this::isFirstInAnotherRack))) {
        spares.remove(spare);
        idleSenders.remove(self);
        hops.add(open(self, spare, TransferPriority.FOREGROUND));
      }
    }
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
              unsent -> stopToCompute(hop.to(), unsent),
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
    // The transfer may have broken off among other tasks' files.
    if (missingOn(hop.to()).isEmpty()) {
      return arrived(hop, 1);
    }
    end(hop);
    boolean wasStopped = FailureUnwrapper.unwrap(failure).state() == SqlState.QUERY_CANCELED;
    if (wasStopped && task.mayBeRepeated() && interruptible.remove(hop.to())) {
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
