package io.stowage.coordinator.repair;

import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.reply.ReplicaRepairList.FileRepair;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.TransferPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Starts the copies of one list of repairs, and more of them whenever some have ended, so that
 * every link stays full. For one thread.
 *
 * <p>An urgent copy has the priority of a job. Any other takes all that jobs leave of a link. Where
 * they leave nothing, a copy that replaces another gets the {@link FullLinkShare}, and a new file's
 * third copy waits.
 */
final class RepairDispatcher {
  /** With several in flight, a link has work while the end of one is noticed. */
  private static final int TRANSFERS_IN_FLIGHT = 4;

  /** What a copy may take of a full link. */
  enum Claim {
    PRIORITY_OF_A_JOB,
    SHARE,
    NOTHING
  }

  /** Starts one transfer. */
  interface Starter {
    RepairTransfer start(CopyRoute route, List<DataFile> files, TransferPriority priority);
  }

  /** Repairs with one claim. Each loses its targets as their copies are started. */
  record Queue(Claim claim, List<FileRepair> waiting) {}

  private final WorkerLoadMonitor load;
  private final RepairWindows windows;
  private final FullLinkShare share = new FullLinkShare();
  private final List<RepairTransfer> transfers = new ArrayList<>();

  RepairDispatcher(WorkerLoadMonitor load, long bytesInFlight) {
    this.load = load;
    this.windows = new RepairWindows(bytesInFlight);
  }

  /** The transfers that have not ended. */
  List<RepairTransfer> running() {
    return transfers.stream().filter(transfer -> !transfer.ended().isDone()).toList();
  }

  /** Until a transfer has been taken, its files are not copied again. */
  List<RepairTransfer> takeEnded() {
    List<RepairTransfer> ended = transfers.stream().filter(each -> each.ended().isDone()).toList();
    transfers.removeAll(new HashSet<>(ended));
    return ended;
  }

  /** Starts as much of a queue as the workers have room for, and returns it. */
  List<RepairTransfer> topUp(
      Queue queue, Set<CopyRoute> avoided, int round, Duration now, Starter starter) {
    int earlier = transfers.size();
    boolean urgent = queue.claim() == Claim.PRIORITY_OF_A_JOB;
    TransferPriority priority = urgent ? TransferPriority.FOREGROUND : TransferPriority.BACKGROUND;
    var budget = new RepairPlan.BandwidthBudget(windows::of);
    running().stream()
        .filter(transfer -> !urgent || transfer.priority() == priority)
        .forEach(transfer -> budget.spend(transfer.route(), transfer.bytes()));
    Set<WorkerId> full =
        urgent
            ? Set.of()
            : load.saturatedLinks()
                .filter(worker -> queue.claim() == Claim.SHARE || load.link(worker).hasNoGaps())
                .collect(Collectors.toSet());
    full.forEach(budget::exhaust);
    if (!urgent) {
      load.silentWorkers().forEach(budget::exhaust);
    }

    RepairPlan.of(queue.waiting(), budget, avoided, load::isLagging, round)
        .transfers()
        .forEach(
            (route, files) ->
                inBatches(route, files)
                    .forEach(batch -> transfers.add(starter.start(route, batch, priority))));
    removeStarted(queue, earlier);
    if (queue.claim() == Claim.SHARE && !full.isEmpty()) {
      startTurns(queue, full, avoided, now, starter);
      removeStarted(queue, earlier);
    }
    List<RepairTransfer> started = List.copyOf(transfers.subList(earlier, transfers.size()));
    windows.watch(started);
    return started;
  }

  /**
   * A queue of those repairs that are not under way. A background transfer of a file that has
   * become urgent is given up, to be made again.
   */
  Queue queueOf(Claim claim, List<FileRepair> repairs) {
    Set<FileId> wanted =
        repairs.stream().map(repair -> repair.file().id()).collect(Collectors.toSet());
    Set<FileId> underWay = new HashSet<>();
    for (RepairTransfer transfer : transfers) {
      List<FileId> files = transfer.files().stream().map(DataFile::id).toList();
      if (claim != Claim.PRIORITY_OF_A_JOB || transfer.priority() == TransferPriority.FOREGROUND) {
        underWay.addAll(files);
      } else if (!Collections.disjoint(wanted, files)) {
        transfer.cancel();
      }
    }
    List<FileRepair> waiting = new ArrayList<>(repairs);
    waiting.removeIf(repair -> repair.targets().isEmpty() || underWay.contains(repair.file().id()));
    return new Queue(claim, waiting);
  }

  /** To be called often, since a turn is taken to have lasted until then. */
  void noteEnded(Duration now) {
    windows.update(now);
    share.noteEndedTurns(now);
  }

  private void startTurns(
      Queue queue, Set<WorkerId> full, Set<CopyRoute> avoided, Duration now, Starter starter) {
    Map<CopyRoute, List<DataFile>> byRoute = new LinkedHashMap<>();
    for (FileRepair repair : queue.waiting()) {
      WorkerId to = repair.targets().getFirst();
      List<WorkerId> holders = repair.file().holders();
      if (full.contains(to) || full.containsAll(holders)) {
        holders.stream()
            .filter(from -> share.isTurnOf(from, now) && !load.isSilent(from) && !load.isSilent(to))
            .map(from -> new CopyRoute(from, to))
            .filter(route -> !avoided.contains(route))
            .findFirst()
            .ifPresent(
                route -> byRoute.computeIfAbsent(route, _ -> new ArrayList<>()).add(repair.file()));
      }
    }
    byRoute.forEach(
        (route, files) -> {
          if (share.isTurnOf(route.from(), now) && share.isTurnOf(route.to(), now)) {
            transfers.add(
                starter.start(
                    route, inBatches(route, files).getFirst(), TransferPriority.FOREGROUND));
            share.started(transfers.getLast());
          }
        });
  }

  private List<List<DataFile>> inBatches(CopyRoute route, List<DataFile> files) {
    List<List<DataFile>> batches = new ArrayList<>();
    long room = 0;
    for (DataFile file : files) {
      if (room <= 0) {
        batches.add(new ArrayList<>());
        room = windows.of(route.to()) / TRANSFERS_IN_FLIGHT;
      }
      batches.getLast().add(file);
      room -= file.size();
    }
    return batches;
  }

  private void removeStarted(Queue queue, int firstTransfer) {
    Map<FileId, Set<WorkerId>> started = new HashMap<>();
    for (RepairTransfer transfer : transfers.subList(firstTransfer, transfers.size())) {
      transfer
          .files()
          .forEach(
              file ->
                  started
                      .computeIfAbsent(file.id(), _ -> new HashSet<>())
                      .add(transfer.route().to()));
    }
    queue
        .waiting()
        .replaceAll(
            repair -> {
              Set<WorkerId> served = started.get(repair.file().id());
              return served == null
                  ? repair
                  : new FileRepair(
                      repair.table(),
                      repair.file(),
                      repair.copies(),
                      repair.targets().stream().filter(target -> !served.contains(target)).toList(),
                      repair.surplus());
            });
    queue.waiting().removeIf(repair -> repair.targets().isEmpty());
  }
}
