package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the catalog, in the background, about replicas that attempts made after publishing or found
 * damaged. Reports that arrive together share a log entry. A lost report is harmless, because
 * repair finds the same facts later.
 */
final class ReplicaReporter implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(ReplicaReporter.class.getName());
  private static final int MOST_WAITING = 1024;
  private static final int MOST_IN_ONE_ENTRY = 64;

  /**
   * The pause after each log entry, so that a busy coordinator adds a few a second and not one for
   * each job.
   */
  private static final Duration PAUSE = Duration.ofMillis(250);

  private record Report(List<ReplicaReport> added, List<ReplicaReport> damaged) {}

  private final Catalog catalog;
  private final BlockingQueue<Report> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private final Thread sender;

  ReplicaReporter(Catalog catalog) {
    this.catalog = catalog;
    this.sender = Thread.ofVirtual().name("copy-reports").start(this::send);
  }

  /**
   * Reports at once the unlisted replicas that an attempt has relied on. It may have written a
   * deletion vector beside one, and a file is listed as readable only where both are.
   */
  void reportUnlisted(AttemptContext attemptContext) {
    tell(
        byWorker(attemptContext.unlistedReplicas().stream(), attemptContext),
        ReplicaCatalogCommand.AddReplicas::new);
  }

  /**
   * Reports the further replicas of these published files once the copies in flight have finished.
   */
  void awaitLateCopies(AttemptContext attemptContext, List<DataFile> published) {
    Map<FileId, List<WorkerId>> known =
        published.stream().collect(Collectors.toMap(DataFile::id, DataFile::holders));
    var _ =
        attemptContext
            .execution()
            .finishCopies()
            .thenAccept(
                files -> {
                  Stream<AttemptDataTracker.FileReplica> late =
                      files.stream()
                          .flatMap(
                              file ->
                                  file.holders().stream()
                                      .filter(
                                          holder ->
                                              !known
                                                  .getOrDefault(file.id(), file.holders())
                                                  .contains(holder))
                                      .map(
                                          holder ->
                                              new AttemptDataTracker.FileReplica(
                                                  file.id(), holder)));
                  offer(new Report(byWorker(late, attemptContext), List.of()));
                });
  }

  /**
   * Reports the replicas that tasks could not read. That of a table's file is given up only once
   * another holder has read its own, since the fault may pass, and the others may be lost.
   */
  void damaged(AttemptContext attemptContext) {
    Map<FileId, List<AttemptDataTracker.FileReplica>> unread =
        attemptContext.damaged().stream()
            .collect(
                Collectors.groupingBy(
                    AttemptDataTracker.FileReplica::file, TreeMap::new, Collectors.toList()));
    if (unread.isEmpty()) {
      return;
    }
    for (DataFile file : attemptContext.tableFiles().toList()) {
      List<AttemptDataTracker.FileReplica> replicas = unread.remove(file.id());
      if (replicas != null) {
        var _ = offerIfExpendable(file, replicas, attemptContext);
      }
    }
    offerDamaged(
        unread.values().stream().flatMap(List::stream).toList(), Optional.empty(), attemptContext);
  }

  private CompletableFuture<Void> offerIfExpendable(
      DataFile file, List<AttemptDataTracker.FileReplica> damaged, AttemptContext attemptContext) {

    return findIntactHolder(file, damaged, attemptContext)
        .thenAccept(
            intactOn -> {
              if (intactOn.isPresent()) {
                offerDamaged(damaged, intactOn, attemptContext);
              } else if (attemptContext.topologyAtStart().clusterVersion()
                  >= SoftwareRelease.UNREADABLE_FILES_VERSION) {
                offer(
                    new Report(
                        List.of(),
                        byWorker(damaged.stream(), attemptContext).stream()
                            .map(ReplicaReport::asIntactNowhere)
                            .toList()));
              }
            });
  }

  private static CompletableFuture<Optional<WorkerId>> findIntactHolder(
      DataFile file, List<AttemptDataTracker.FileReplica> damaged, AttemptContext attemptContext) {
    CompletableFuture<Optional<WorkerId>> intact =
        CompletableFuture.completedFuture(Optional.empty());
    for (WorkerId holder : file.holders()) {
      if (attemptContext.topologyAtStart().serves(holder)
          && !damaged.contains(new AttemptDataTracker.FileReplica(file.id(), holder))) {
        intact =
            intact.thenCompose(
                found ->
                    found.isPresent()
                        ? CompletableFuture.completedFuture(found)
                        : attemptContext
                            .execution()
                            .verify(file, holder)
                            .thenApply(read -> Optional.of(holder).filter(_ -> read)));
      }
    }
    return intact;
  }

  private void offerDamaged(
      List<AttemptDataTracker.FileReplica> replicas,
      Optional<WorkerId> intactOn,
      AttemptContext attemptContext) {
    offer(
        new Report(
            List.of(),
            byWorker(replicas.stream(), attemptContext).stream()
                .map(report -> report.relyingOn(intactOn))
                .toList()));
  }

  private void offer(Report report) {
    if (!report.added().isEmpty() || !report.damaged().isEmpty()) {
      var _ = waiting.offer(report);
    }
  }

  /**
   * Groups replicas by worker. It uses the incarnations that the attempt began with, since it knows
   * nothing about later ones.
   */
  private static List<ReplicaReport> byWorker(
      Stream<AttemptDataTracker.FileReplica> copies, AttemptContext attemptContext) {
    return copies
        .collect(
            Collectors.groupingBy(
                AttemptDataTracker.FileReplica::worker,
                Collectors.mapping(AttemptDataTracker.FileReplica::file, Collectors.toList())))
        .entrySet()
        .stream()
        .flatMap(
            own ->
                attemptContext.topologyAtStart().worker(own.getKey()).stream()
                    .map(
                        worker ->
                            new ReplicaReport(
                                worker.id(),
                                worker.incarnation(),
                                attemptContext.attempt(),
                                own.getValue())))
        .toList();
  }

  private void send() {
    try {
      while (true) {
        List<Report> reports = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(reports, MOST_IN_ONE_ENTRY - 1);
        tell(partsOf(reports, Report::added), ReplicaCatalogCommand.AddReplicas::new);
        tell(partsOf(reports, Report::damaged), ReplicaCatalogCommand.DropDamagedReplicas::new);
        Thread.sleep(reports.size() < MOST_IN_ONE_ENTRY ? PAUSE : Duration.ZERO);
      }
    } catch (InterruptedException _) {
      // The coordinator is shutting down.
    }
  }

  private static List<ReplicaReport> partsOf(
      List<Report> reports, Function<Report, List<ReplicaReport>> part) {
    return reports.stream().map(part).flatMap(List::stream).toList();
  }

  private void tell(
      List<ReplicaReport> copies, Function<List<ReplicaReport>, ReplicaCatalogCommand> command) {
    try {
      if (!copies.isEmpty()) {
        catalog.call(command.apply(copies));
      }
    } catch (StowageException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "a report on copies is left to repair", e);
    }
  }

  @Override
  public void close() {
    sender.interrupt();
  }
}
