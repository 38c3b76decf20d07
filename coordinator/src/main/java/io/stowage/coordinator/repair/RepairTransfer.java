package io.stowage.coordinator.repair;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.CopyRoute;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApiProvider;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** One worker's copying of some files to another, and its outcome. */
final class RepairTransfer {
  private static final Duration LEAST_WAIT = Duration.ofSeconds(30);
  private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

  private final CopyRoute route;
  private final List<DataFile> files;
  private final TransferPriority priority;
  private final ReplicaVerifier verifier;
  private final ClusterTopology topology;
  private final long asOf;
  private final PendingFutures calls = new PendingFutures();
  private final List<FileId> made = new CopyOnWriteArrayList<>();
  private final List<ReplicaReport> damaged = new CopyOnWriteArrayList<>();
  private final List<FileId> unreadable = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> ended;
  private final Duration startedAt;
  private Duration patienceFrom;
  private volatile boolean routeFailed;

  /** Starts at once. The topology and {@code asOf} are those that the files were listed under. */
  RepairTransfer(
      CopyRoute route,
      List<DataFile> files,
      TransferPriority priority,
      WorkerApiProvider workers,
      ReplicaVerifier verifier,
      ClusterTopology topology,
      long asOf,
      Duration now) {
    this.route = route;
    this.files = files;
    this.priority = priority;
    this.verifier = verifier;
    this.topology = topology;
    this.asOf = asOf;
    this.startedAt = now;
    this.patienceFrom = now;
    this.ended = copy(workers, files).exceptionally(_ -> null);
  }

  /** One damaged file does not hold up the others. */
  private CompletableFuture<Void> copy(WorkerApiProvider workers, List<DataFile> wanted) {
    List<DataFile> bare = wanted.stream().map(file -> file.heldBy(List.of())).toList();
    return calls
        .add(workers.link(route.from()).copy(bare, route.to(), priority))
        .thenCompose(
            fault -> {
              if (fault.isEmpty()) {
                made.addAll(wanted.stream().map(DataFile::id).toList());
              } else if (fault.get() instanceof TaskFault.BadReplica) {
                return copySoundFiles(workers, wanted);
              } else {
                routeFailed = true;
              }
              return CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Void> copySoundFiles(WorkerApiProvider workers, List<DataFile> wanted) {
    return calls
        .add(verifier.verify(route.from(), wanted))
        .thenCompose(
            damage -> {
              damage.reports(route.from(), topology, asOf).forEach(damaged::add);
              unreadable.addAll(damage.unreadable());
              List<DataFile> rest =
                  wanted.stream().filter(file -> !damage.found().contains(file.id())).toList();
              return damage.found().isEmpty() || rest.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : copy(workers, rest);
            });
  }

  CopyRoute route() {
    return route;
  }

  List<DataFile> files() {
    return files;
  }

  TransferPriority priority() {
    return priority;
  }

  long bytes() {
    return files.stream().mapToLong(DataFile::size).sum();
  }

  CoordinatorActivityApi.RepairActivity activity(Duration now) {
    return new CoordinatorActivityApi.RepairActivity(
        route.from(),
        route.to(),
        files.size(),
        bytes(),
        priority == TransferPriority.FOREGROUND,
        now.minus(startedAt).toMillis());
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /**
   * Gives the transfer up if it has taken too long, unless a busy link explains that. An urgent one
   * takes another route as soon as either end is silent.
   */
  void cancelIfStuck(WorkerLoadMonitor load, Duration now) {
    Duration patience = LEAST_WAIT.plus(RepairSettings.timeFor(bytes(), SLOWEST_BYTES_PER_SECOND));
    if (priority == TransferPriority.FOREGROUND
        && (load.isSilent(route.from()) || load.isSilent(route.to()))) {
      routeFailed = true;
      cancel();
    } else if (load.link(route.from()).isBusy() || load.link(route.to()).isBusy()) {
      patienceFrom = now;
    } else if (now.minus(patienceFrom).compareTo(patience) > 0) {
      routeFailed = true;
      cancel();
    }
  }

  void cancel() {
    calls.failAll(new StowageException(SqlState.QUERY_CANCELED, "the copy was given up"));
  }

  /** Whether the target could not be reached, or could not write. */
  boolean routeFailed() {
    return routeFailed;
  }

  /** The copies that the target has gained. */
  Stream<ReplicaReport> made() {
    return ReplicaChangeReport.of(route.to(), made, topology, asOf);
  }

  /** The files that the source could not read, and no other holder either. */
  List<FileId> unreadable() {
    return unreadable;
  }

  /** The copies that the source has found damaged. */
  Stream<ReplicaReport> damaged() {
    return damaged.stream();
  }
}
