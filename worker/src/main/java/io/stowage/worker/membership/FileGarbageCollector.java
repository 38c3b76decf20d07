package io.stowage.worker.membership;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileDigests;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the files that a worker no longer needs. It reports files to the catalog, and deletes
 * those that the catalog declares dead. Files of attempts that the catalog suspects of having
 * garbage are reported at once, and others in a slow {@link FileSweep}, as far as their digests
 * differ from the catalog's. So the load on the catalog depends on how much a cluster drops, and
 * not on how much it stores. A digest deletes nothing: only a verdict on a named file does.
 */
final class FileGarbageCollector {
  private static final int PAGE_FILES = 500;
  private static final int MOST_SUSPECTED_FILES = 10_000;
  private static final int MOST_LOGGED_FAILURES = 100;
  private static final long RECALLED_BYTES_PER_STEP = 256 << 20;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  /** In a large cluster each worker asks less, so that all together stay within these. */
  private static final int CLUSTER_CALLS_PER_SECOND = 200;

  private static final int CLUSTER_PAGE_FILES = 50_000;

  private final WorkerFileInventory inventory;
  private final WitnessedNumbers witnessed;
  private final CoordinatorDirectory coordinators;
  private final WorkerIncarnation member;
  private final Set<FileId> loggedFailures = new HashSet<>();

  /** Recalled replicas that could not be read. They are tried again once all others have been. */
  private final Set<FileId> unreadable = new HashSet<>();

  private FileSweep sweep = new FileSweep(List.of());
  private FileDigests listed = new FileDigests();
  private Set<Long> suspects = Set.of();
  private long asOf;
  private int workers = 1;
  private @Nullable Consumer<CoordinatorApi> unconfirmed;

  FileGarbageCollector(
      WorkerFileInventory inventory,
      WitnessedNumbers witnessed,
      CoordinatorDirectory coordinators,
      WorkerIncarnation member) {
    this.inventory = inventory;
    this.coordinators = coordinators;
    this.witnessed = witnessed;
    this.member = member;
    this.asOf = member.incarnation();
  }

  /**
   * Reports one page of files and deletes the dead ones. Returns how long to pause, which is zero
   * while the sweep finds much garbage.
   */
  Duration step() {
    confirm();
    List<FileId> listing = sweep.hasEnded() || !suspects.isEmpty() ? inventory.list() : List.of();
    if (sweep.hasEnded()) {
      sweep = new FileSweep(listing);
    }
    int pageFiles = Math.min(PAGE_FILES, Math.ceilDiv(CLUSTER_PAGE_FILES, workers));
    List<FileId> swept = sweep.page(pageFiles, listed);
    // The catalog credits the worker with what it shows, and the listing may be old.
    List<FileId> page =
        Stream.concat(
                swept.stream().filter(inventory::has),
                listing.stream()
                    .filter(file -> suspects.contains(file.attempt()))
                    .limit(MOST_SUSPECTED_FILES))
            .distinct()
            .toList();
    List<Long> numbers = witnessed.toPresent();
    DeletionVerdict verdict =
        coordinators.ask(link -> link.findGarbage(member, asOf, page, numbers));
    witnessed.verified(numbers, verdict.asOf());
    asOf = verdict.asOf();
    sweep.pass(swept, pageFiles);
    listed = FileDigests.fromList(verdict.digests());
    boolean missedMuch =
        delete(verdict.dead()).stream().filter(file -> !suspects.contains(file.attempt())).count()
            > pageFiles / 10;
    workers = missedMuch ? 1 : Math.max(1, verdict.workers());
    suspects = Set.copyOf(verdict.suspects());
    boolean hasMoreToRead = settleRevokedReplicas(verdict);

    return missedMuch || hasMoreToRead
        ? Duration.ZERO
        : Collections.max(List.of(PAUSE, Duration.ofSeconds(workers / CLUSTER_CALLS_PER_SECOND)));
  }

  /** Returns whether it has reinstated some recalled replicas, and left others unread. */
  private boolean settleRevokedReplicas(DeletionVerdict verdict) {
    List<DataFile> read = nextToRead(verdict.recalled());
    Set<FileId> damaged = read.isEmpty() ? Set.of() : Set.copyOf(inventory.verify(read).join());
    unreadable.addAll(damaged);
    List<FileId> intact =
        read.stream().map(DataFile::id).filter(file -> !damaged.contains(file)).toList();
    if (!intact.isEmpty()) {
      unconfirmed = link -> link.reinstate(member, verdict.asOf(), intact);
      confirm();
    }
    Set<FileId> kept =
        verdict.recalled().stream()
            .map(DataFile::id)
            .filter(file -> !damaged.contains(file))
            .collect(Collectors.toSet());
    List<FileId> discarded =
        delete(verdict.revoked().stream().filter(file -> !kept.contains(file)).toList());
    if (!discarded.isEmpty()) {
      unconfirmed = link -> link.confirmDiscarded(member, verdict.asOf(), discarded);
      confirm();
    }
    return !intact.isEmpty() && read.size() < verdict.recalled().size();
  }

  /** This thread also registers the worker, so it must not read for long. */
  private List<DataFile> nextToRead(List<DataFile> recalled) {
    List<DataFile> next = new ArrayList<>();
    long bytes = 0;
    for (DataFile file : recalled) {
      if (bytes < RECALLED_BYTES_PER_STEP && !unreadable.contains(file.id())) {
        next.add(file);
        bytes += file.size();
      }
    }
    if (next.isEmpty()) {
      unreadable.clear();
    }
    return next;
  }

  /** Returns the files that are gone. The others are named again by a later verdict. */
  private List<FileId> delete(List<FileId> files) {
    List<FileId> gone = new ArrayList<>();
    for (FileId file : files) {
      try {
        inventory.delete(file);
        gone.add(file);
      } catch (StowageException e) {
        if (loggedFailures.size() < MOST_LOGGED_FAILURES && loggedFailures.add(file)) {
          System.getLogger(FileGarbageCollector.class.getName())
              .log(System.Logger.Level.WARNING, String.valueOf(e.getMessage()));
        }
      }
    }
    return gone;
  }

  /**
   * Tells the catalog what has become of the replicas that it gave up. No new verdict is requested
   * until this has succeeded: it could name the same replica again, and be acted on after the
   * confirmation had let repair put a good replica there.
   */
  private void confirm() {
    Consumer<CoordinatorApi> report = unconfirmed;
    if (report != null) {
      coordinators.ask(
          link -> {
            report.accept(link);
            return report;
          });
      unconfirmed = null;
    }
  }
}
