package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.Copies;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.work.Site;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the catalog, in the background, about replicas that attempts made after publishing or found
 * damaged. Reports that arrive together share a log entry. A lost report is harmless, because
 * repair finds the same facts later.
 */
final class CopyReports implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(CopyReports.class.getName());
  private static final int MOST_WAITING = 1024;
  private static final int MOST_IN_ONE_ENTRY = 64;

  /**
   * The pause after each log entry, so that a busy coordinator adds a few a second and not one for
   * each job.
   */
  private static final Duration PAUSE = Duration.ofMillis(250);

  private record Report(List<Copies> added, List<Copies> damaged) {}

  private final Catalog catalog;
  private final BlockingQueue<Report> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private final Thread sender;

  CopyReports(Catalog catalog) {
    this.catalog = catalog;
    this.sender = Thread.ofVirtual().name("copy-reports").start(this::send);
  }

  /**
   * Reports the further replicas of these published files once the copies in flight have finished.
   */
  void awaitLateCopies(Site site, List<DataFile> published) {
    Map<FileId, List<WorkerId>> known =
        published.stream().collect(Collectors.toMap(DataFile::id, DataFile::holders));
    var _ =
        site.execution()
            .finishCopies()
            .thenAccept(
                files -> {
                  Stream<Holdings.Copy> late =
                      files.stream()
                          .flatMap(
                              file ->
                                  file.holders().stream()
                                      .filter(
                                          holder ->
                                              !known
                                                  .getOrDefault(file.id(), file.holders())
                                                  .contains(holder))
                                      .map(holder -> new Holdings.Copy(file.id(), holder)));
                  offer(new Report(byWorker(late, site), List.of()));
                });
  }

  void damaged(Site site) {
    offer(new Report(List.of(), byWorker(site.damaged().stream(), site)));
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
  private static List<Copies> byWorker(Stream<Holdings.Copy> copies, Site site) {
    return copies
        .collect(
            Collectors.groupingBy(
                Holdings.Copy::worker,
                Collectors.mapping(Holdings.Copy::file, Collectors.toList())))
        .entrySet()
        .stream()
        .flatMap(
            own ->
                site.topologyAtStart().worker(own.getKey()).stream()
                    .map(
                        worker ->
                            new Copies(
                                worker.id(), worker.incarnation(), site.attempt(), own.getValue())))
        .toList();
  }

  private void send() {
    try {
      while (true) {
        List<Report> reports = new ArrayList<>(List.of(waiting.take()));
        waiting.drainTo(reports, MOST_IN_ONE_ENTRY - 1);
        tell(reports, Report::added, CopyCommand.AddCopies::new);
        tell(reports, Report::damaged, CopyCommand.DropDamaged::new);
        Thread.sleep(reports.size() < MOST_IN_ONE_ENTRY ? PAUSE : Duration.ZERO);
      }
    } catch (InterruptedException _) {
      // The coordinator is shutting down.
    }
  }

  private void tell(
      List<Report> reports,
      Function<Report, List<Copies>> part,
      Function<List<Copies>, CopyCommand> command) {
    List<Copies> copies = reports.stream().map(part).flatMap(List::stream).toList();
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
