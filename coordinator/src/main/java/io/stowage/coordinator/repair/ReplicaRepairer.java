package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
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
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApiProvider;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries out the repairs that the catalog lists. A file that is down to one copy, or has reached
 * its {@link ReplicaDeadlineTracker}, is copied with the priority of a job. Any other copy starts
 * only between workers whose links are not saturated, and yields to jobs as it goes. Transfers
 * outlast rounds, so a slow one never delays an urgent one. For one thread.
 */
public final class ReplicaRepairer {
  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);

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
  private final List<RepairTransfer> transfers = new ArrayList<>();
  private final Deque<LiveAttempts> recentlyLive = new ArrayDeque<>();

  /** The files that no holder could read. They are tried again, but after all others. */
  private final Set<FileId> unreadable = new LinkedHashSet<>();

  private volatile List<RepairTransfer> published = List.of();
  private int round;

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

    this.surplus = new SurplusReplicaRemover(catalog, workers, settings.repairBytesPerSecond());
    this.deadline = new ReplicaDeadlineTracker(settings.copyDeadline());
  }

  /** A scrubber whose reports of damage are checked against this one's. */
  ChecksumScrubber newScrubber() {
    return new ChecksumScrubber(catalog, workers, settings);
  }

  /**
   * Runs one round, and returns how long it should have taken to stay within the bandwidth limit.
   */
  public Duration round(ClusterTopology topology, Instant now) {
    if (hasOverdueMember(topology, now)) {
      catalog.call(new MembershipCatalogCommand.Rebalance(settings.patience().toMillis()));
    }
    transfers.forEach(transfer -> transfer.cancelIfStuck(load, clock.get()));
    reportEndedTransfers();
    surplus.reportEnded(this::noteUnreadable, unreadable::remove);
    noteLiveAttempts();
    Set<CopyRoute> avoided = failedRoutes.avoidedAt(clock.get());
    ReplicaRepairList listed =
        catalog.call(
            new CatalogQuery.FindRepairs(
                CatalogQuery.MAX_PAGE, List.copyOf(avoided), List.copyOf(unreadable)));
    if (listed.repairs().isEmpty()) {
      unreadable.clear();
    }
    if (isComplete(topology)) {
      deadline.recall(
          listed, clock.get(), ago -> newestAttemptAt(now.minus(ago)).orElse(listed.asOf()));
    }
    deadline.observe(listed, clock.get());
    List<ReplicaRepairList.FileRepair> due = listed.repairs().stream().filter(this::isDue).toList();
    Map<Boolean, List<ReplicaRepairList.FileRepair>> byUnreadable =
        due.stream().collect(Collectors.partitioningBy(it -> unreadable.contains(it.file().id())));
    int earlier = transfers.size();
    long heaviestLoad = 0;
    for (boolean last : List.of(false, true)) {
      Map<TransferPriority, List<ReplicaRepairList.FileRepair>> byPriority =
          byUnreadable.getOrDefault(last, List.of()).stream()
              .collect(Collectors.groupingBy(this::priorityOf));
      for (TransferPriority priority : TransferPriority.values()) {
        RepairPlan plan = plan(byPriority.getOrDefault(priority, List.of()), priority, avoided);
        carryOut(plan, priority, topology, listed.asOf());
        heaviestLoad = Math.max(heaviestLoad, plan.heaviestLoad());
      }
    }
    round++;
    published = List.copyOf(transfers);
    List<ReplicaRepairList.FileRepair> readableFirst =
        due.stream()
            .sorted(Comparator.comparing(it -> unreadable.contains(it.file().id())))
            .toList();
    List<CompletableFuture<Void>> started =
        new ArrayList<>(surplus.start(readableFirst, listed.asOf()));
    transfers.subList(earlier, transfers.size()).forEach(transfer -> started.add(transfer.ended()));
    awaitBriefly(started);
    reportEndedTransfers();
    surplus.reportEnded(this::noteUnreadable, unreadable::remove);
    return Collections.max(
        List.of(
            SHORTEST_ROUND, RepairSettings.timeFor(heaviestLoad, settings.repairBytesPerSecond())));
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
  private boolean hasOverdueMember(ClusterTopology topology, Instant now) {
    return topology.placement().members().stream()
        .flatMap(member -> topology.worker(member).stream())
        .anyMatch(
            worker ->
                !worker.serves()
                    && !worker.changedWithin(settings.patience().toMillis(), now.toEpochMilli()));
  }

  /** While a member is awaited, the copies that it should get are not listed. */
  private static boolean isComplete(ClusterTopology topology) {
    Set<WorkerId> members = topology.placement().members();
    return !members.isEmpty() && members.stream().allMatch(topology::serves);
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
    return repair.copies() < Copyset.SAFE_COPIES
        || recentlyLive.stream().allMatch(live -> live.hasEnded(repair.file().id().attempt()));
  }

  private TransferPriority priorityOf(ReplicaRepairList.FileRepair repair) {
    return repair.copies() < Copyset.SAFE_COPIES || deadline.isOverdue(repair.file().id())
        ? TransferPriority.FOREGROUND
        : TransferPriority.BACKGROUND;
  }

  /** A background transfer of a file that has become urgent is given up, and made again. */
  private RepairPlan plan(
      List<ReplicaRepairList.FileRepair> repairs,
      TransferPriority priority,
      Set<CopyRoute> avoided) {
    boolean urgent = priority == TransferPriority.FOREGROUND;
    Set<FileId> wanted =
        repairs.stream().map(repair -> repair.file().id()).collect(Collectors.toSet());
    RepairPlan.BandwidthBudget budget =
        new RepairPlan.BandwidthBudget(settings.repairBytesPerSecond());
    Set<FileId> underWay = new HashSet<>();
    for (RepairTransfer transfer : transfers) {
      List<FileId> files = transfer.files().stream().map(DataFile::id).toList();
      if (!urgent || transfer.priority() == priority) {
        budget.spend(transfer.route(), transfer.bytes());
        underWay.addAll(files);
      } else if (!Collections.disjoint(wanted, files)) {
        transfer.cancel();
      }
    }
    if (!urgent) {
      load.saturatedLinks().forEach(budget::exhaust);
    }
    return RepairPlan.of(
        repairs.stream().filter(repair -> !underWay.contains(repair.file().id())).toList(),
        budget,
        avoided,
        round);
  }

  private void carryOut(
      RepairPlan plan, TransferPriority priority, ClusterTopology topology, long asOf) {
    plan.transfers()
        .forEach(
            (route, files) ->
                transfers.add(
                    new RepairTransfer(
                        route, files, priority, workers, verifier, topology, asOf, clock.get())));
  }

  private static void awaitBriefly(List<CompletableFuture<Void>> started) {
    FutureCombinators.allOf(started)
        .completeOnTimeout(null, SHORTEST_ROUND.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private void reportEndedTransfers() {
    List<RepairTransfer> ended = transfers.stream().filter(each -> each.ended().isDone()).toList();
    transfers.removeAll(ended);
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
