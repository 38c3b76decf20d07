package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.WorkerApiProvider;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries out the repairs that the catalog lists. A file that is down to one copy, or has reached
 * its {@link ReplicaDeadlineTracker}, is copied with the priority of a job. The {@link
 * RepairDispatcher} paces the others. Transfers outlast rounds, so a slow one never delays an
 * urgent one. For one thread.
 */
public final class ReplicaRepairer {
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final Duration BETWEEN_TOP_UPS = Duration.ofMillis(25);
  private static final int REPAIRS_PER_ROUND = 4000;
  private static final long VERIFIED_BYTES_AT_ONCE = 64 << 20;

  /**
   * The catalog knows an attempt's replicas this many rounds after the attempt and its writers'
   * copying have ended.
   */
  private static final int ROUNDS_LEFT_TO_WRITERS = 3;

  /** They are sent to the catalog in every round. */
  private static final int MOST_UNREADABLE_FILES = 100_000;

  private final Catalog catalog;
  private final WorkerApiProvider workers;
  private final ReplicaVerifier verifier;

  private final WorkerLoadMonitor load;
  private final RepairSettings settings;
  private final Supplier<Duration> clock;
  private final ReplicaDeadlineTracker deadline;
  private final SurplusReplicaRemover surplus;
  private final FailedRouteTracker failedRoutes = new FailedRouteTracker();
  private final RepairDispatcher dispatcher;
  private final Deque<LiveAttempts> recentlyLive = new ArrayDeque<>();

  /** The files that no holder could read. They are tried again, but after all others. */
  private final Set<FileId> unreadable = new LinkedHashSet<>();

  private volatile List<RepairTransfer> published = List.of();
  private int round;

  /** The files of all earlier attempts have once had all their copies. */
  private long completeBefore;

  /** The clock must be monotonic, and may have any origin. */
  public ReplicaRepairer(
      Catalog catalog,
      WorkerApiProvider workers,
      WorkerLoadMonitor load,
      RepairSettings settings,
      Supplier<Duration> clock) {
    this.catalog = catalog;
    this.workers = workers;
    this.verifier = new ReplicaVerifier(catalog, workers);
    this.load = load;
    this.settings = settings;
    this.clock = clock;

    this.surplus = new SurplusReplicaRemover(catalog, workers, VERIFIED_BYTES_AT_ONCE);
    this.dispatcher = new RepairDispatcher(load, settings.bytesInFlight());
    this.deadline = new ReplicaDeadlineTracker(settings.copyDeadline());
  }

  /** A scrubber whose reports of damage are checked against this one's. */
  ChecksumScrubber newScrubber() {
    return new ChecksumScrubber(catalog, workers, settings);
  }

  /** Runs one round, and returns how long after its start the next is due. */
  public Duration round(ClusterTopology topology, Instant now) {
    Set<WorkerId> members = topology.placement().members();
    List<RegisteredWorker> absent =
        topology.workers().values().stream()
            .filter(worker -> !worker.serves() && members.contains(worker.id()))
            .toList();
    giveUpOverdueMembers(absent, now);
    dispatcher.running().forEach(transfer -> transfer.cancelIfStuck(load, clock.get()));
    reportEndedTransfers();
    surplus.reportEnded(this::noteUnreadable, unreadable::remove);
    noteLiveAttempts();
    Set<CopyRoute> avoided = failedRoutes.avoidedAt(clock.get());
    ReplicaRepairList listed =
        catalog.call(
            new CatalogQuery.FindRepairs(
                REPAIRS_PER_ROUND, List.copyOf(avoided), List.copyOf(unreadable)));
    if (listed.repairs().isEmpty()) {
      unreadable.clear();
    }
    // While a member is awaited, the copies that it should get are not listed.
    if (!members.isEmpty() && absent.isEmpty()) {
      deadline.recall(
          listed, clock.get(), ago -> newestAttemptAt(now.minus(ago)).orElse(listed.asOf()));
    }
    deadline.observe(listed, clock.get());
    noteCompleteAttempts(listed);
    List<ReplicaRepairList.FileRepair> due = listed.repairs().stream().filter(this::isDue).toList();
    List<ReplicaRepairList.FileRepair> readableFirst =
        due.stream()
            .sorted(Comparator.comparing(it -> unreadable.contains(it.file().id())))
            .toList();
    List<RepairTransfer> started =
        copy(
            queuesOf(due),
            avoided,
            surplus.start(readableFirst, listed.asOf()),
            (route, files, priority) ->
                new RepairTransfer(
                    route,
                    files,
                    priority,
                    workers,
                    verifier,
                    topology,
                    listed.asOf(),
                    clock.get()));
    round++;

    reportEndedTransfers();
    surplus.reportEnded(this::noteUnreadable, unreadable::remove);
    int made =
        started.stream()
            .flatMap(RepairTransfer::made)
            .mapToInt(report -> report.files().size())
            .sum();
    return made >= REPAIRS_PER_ROUND / 2 ? Duration.ZERO : ROUND;
  }

  /** The queues in the order in which they get room. Unreadable files come after all others. */
  private List<RepairDispatcher.Queue> queuesOf(List<ReplicaRepairList.FileRepair> due) {
    List<RepairDispatcher.Queue> queues = new ArrayList<>();
    for (boolean last : List.of(false, true)) {
      due.stream()
          .filter(repair -> unreadable.contains(repair.file().id()) == last)
          .collect(Collectors.groupingBy(this::claimOf, TreeMap::new, Collectors.toList()))
          .forEach((claim, repairs) -> queues.add(dispatcher.queueOf(claim, repairs)));
    }
    return queues;
  }

  /** Keeps the links full until the round is over, or nothing is left to start or to wait for. */
  private List<RepairTransfer> copy(
      List<RepairDispatcher.Queue> queues,
      Set<CopyRoute> avoided,
      List<CompletableFuture<Void>> verifications,
      RepairDispatcher.Starter starter) {
    List<RepairTransfer> started = new ArrayList<>();
    for (long step = 0; step < ROUND.dividedBy(BETWEEN_TOP_UPS); step++) {
      dispatcher.noteEnded(clock.get());
      if (step == 0 || published.stream().anyMatch(transfer -> transfer.ended().isDone())) {
        List<RepairTransfer> watched = new ArrayList<>(dispatcher.running());
        for (RepairDispatcher.Queue queue : queues) {
          List<RepairTransfer> more = dispatcher.topUp(queue, avoided, round, clock.get(), starter);
          started.addAll(more);
          watched.addAll(more);
        }
        queues.removeIf(queue -> queue.waiting().isEmpty());
        published = watched;
      }
      List<CompletableFuture<Void>> awaited = new ArrayList<>(verifications);
      (queues.isEmpty() ? started : published).forEach(transfer -> awaited.add(transfer.ended()));
      awaited.removeIf(CompletableFuture::isDone);
      if (awaited.isEmpty() && (queues.isEmpty() || published.isEmpty())) {
        break;
      }
      FutureCombinators.allOf(awaited)
          .completeOnTimeout(null, BETWEEN_TOP_UPS.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return started;
  }

  /** The copies that have not ended. Unlike the rest of this class, any thread may ask. */
  public List<CoordinatorActivityApi.RepairActivity> underWay() {
    return published.stream()
        .filter(transfer -> !transfer.ended().isDone())
        .map(transfer -> transfer.activity(clock.get()))
        .toList();
  }

  /**
   * While another coordinator repairs, keeps track of deadlines, so that a takeover resets none.
   */
  public void standBy() {
    if (deadline.needsSample(clock.get())) {
      deadline.observe(catalog.call(new CatalogQuery.FindRepairs(1)), clock.get());
    }
  }

  /**
   * The catalog decides by its own clock. This check only avoids log entries that would change
   * nothing.
   */
  private void giveUpOverdueMembers(List<RegisteredWorker> absent, Instant now) {
    Predicate<Duration> isExceeded =
        patience ->
            absent.stream()
                .anyMatch(worker -> !worker.changedWithin(patience.toMillis(), now.toEpochMilli()));
    if (isExceeded.test(settings.patience())) {
      Map<WorkerId, Long> held = catalog.call(new CatalogQuery.SumReplicaBytesByWorker());
      Duration patience =
          settings.patienceFor(
              absent.stream().mapToLong(worker -> held.getOrDefault(worker.id(), 0L)).sum());
      if (isExceeded.test(patience)) {
        catalog.call(new MembershipCatalogCommand.Rebalance(patience.toMillis()));
      }
    }
  }

  /** A number that no attempt had exceeded at this time, if any job has been begun since. */
  private OptionalLong newestAttemptAt(Instant time) {
    var filter =
        new JobFilter(
            JobFilter.Range.ALL,
            new JobFilter.Range(time.toEpochMilli(), Long.MAX_VALUE),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    return catalog
        .call(new CatalogQuery.ListJobs(filter, false, false, CatalogQuery.MAX_PAGE))
        .stream()
        .filter(filter::accepts)
        .flatMap(job -> job.attempt().stream())
        .mapToLong(later -> later.number() - 1)
        .min();
  }

  private void noteLiveAttempts() {
    LiveAttempts live = catalog.call(new CatalogQuery.ListLiveAttempts());
    Set<Long> unfinished =
        Stream.concat(live.numbers().stream(), load.copyingAttempts()).collect(Collectors.toSet());
    recentlyLive.add(new LiveAttempts(live.asOf(), unfinished));
    if (recentlyLive.size() > ROUNDS_LEFT_TO_WRITERS) {
      recentlyLive.removeFirst();
    }
  }

  private boolean isDue(ReplicaRepairList.FileRepair repair) {
    // A holder that is to compute its copy may wait for longer than the deadline allows.
    return repair.copies() < Copyset.SAFE_COPIES
        || deadline.isOverdue(repair.file().id())
        || recentlyLive.stream().allMatch(live -> live.hasEnded(repair.file().id().attempt()));
  }

  private RepairDispatcher.Claim claimOf(ReplicaRepairList.FileRepair repair) {
    if (repair.copies() < Copyset.SAFE_COPIES || deadline.isOverdue(repair.file().id())) {
      return RepairDispatcher.Claim.PRIORITY_OF_A_JOB;
    }
    return repair.copies() >= Copyset.COPIES || repair.file().id().attempt() < completeBefore
        ? RepairDispatcher.Claim.SHARE
        : RepairDispatcher.Claim.NOTHING;
  }

  private void noteCompleteAttempts(ReplicaRepairList listed) {
    LiveAttempts live = recentlyLive.getLast();
    Stream<Long> incomplete =
        Stream.concat(
            live.numbers().stream(),
            listed.repairs().stream().map(repair -> repair.file().id().attempt()));
    completeBefore = Math.max(completeBefore, incomplete.reduce(live.asOf() + 1, Math::min));
  }

  private void reportEndedTransfers() {
    List<RepairTransfer> ended = dispatcher.takeEnded();
    for (RepairTransfer transfer : ended) {
      noteUnreadable(transfer.unreadable());
      transfer.made().forEach(made -> made.files().forEach(unreadable::remove));
      if (transfer.routeFailed()) {
        failedRoutes.failed(transfer.route(), clock.get());
      } else if (transfer.made().findAny().isPresent()) {
        failedRoutes.worked(transfer.route());
      }
    }
    List<ReplicaReport> made = ended.stream().flatMap(RepairTransfer::made).toList();
    if (!made.isEmpty()) {
      catalog.call(new ReplicaCatalogCommand.AddReplicas(made));
    }
    catalog.dropDamaged(ended.stream().flatMap(RepairTransfer::damaged).toList());
  }

  private void noteUnreadable(Collection<FileId> files) {
    files.stream().limit(MOST_UNREADABLE_FILES - unreadable.size()).forEach(unreadable::add);
  }
}
