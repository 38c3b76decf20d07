package io.stowage.worker.membership;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the files that a worker no longer needs. It reports files to the catalog, and deletes
 * those that the catalog declares dead. Files of attempts that the catalog suspects of having
 * garbage are reported at once, and all others in a slow sweep. So the load on the catalog depends
 * on how much a cluster drops, and not on how much it stores.
 */
final class FileGarbageCollector {
  private static final int PAGE_FILES = 500;
  private static final int MOST_SUSPECTED_FILES = 10_000;
  private static final int MOST_LOGGED_FAILURES = 100;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  /** In a large cluster each worker asks less, so that all together stay within these. */
  private static final int CLUSTER_CALLS_PER_SECOND = 200;

  private static final int CLUSTER_PAGE_FILES = 50_000;

  private final WorkerFileInventory inventory;
  private final CoordinatorDirectory coordinators;
  private final WorkerIncarnation member;
  private final Set<FileId> loggedFailures = new HashSet<>();
  private List<FileId> unreported = List.of();
  private Set<Long> suspects = Set.of();
  private long asOf;
  private int workers = 1;
  private @Nullable DeletionVerdict unconfirmed;

  FileGarbageCollector(
      WorkerFileInventory inventory, CoordinatorDirectory coordinators, WorkerIncarnation member) {
    this.inventory = inventory;
    this.coordinators = coordinators;
    this.member = member;
    this.asOf = member.incarnation();
  }

  /**
   * Reports one page of files and deletes the dead ones. Returns how long to pause, which is zero
   * while the sweep finds much garbage.
   */
  Duration step() {
    confirm();
    List<FileId> listing =
        unreported.isEmpty() || !suspects.isEmpty() ? inventory.list() : List.of();
    if (unreported.isEmpty()) {
      unreported = listing;
    }
    int pageFiles = Math.min(PAGE_FILES, Math.ceilDiv(CLUSTER_PAGE_FILES, workers));
    int count = Math.min(pageFiles, unreported.size());
    // The catalog credits the worker with what it shows, and the listing may be old.
    List<FileId> swept = unreported.stream().limit(count).filter(inventory::has).toList();
    List<FileId> page =
        Stream.concat(
                swept.stream(),
                listing.stream()
                    .filter(file -> suspects.contains(file.attempt()))
                    .limit(MOST_SUSPECTED_FILES))
            .distinct()
            .toList();
    DeletionVerdict verdict = coordinators.ask(link -> link.findGarbage(member, asOf, page));
    asOf = verdict.asOf();
    unreported = unreported.subList(count, unreported.size());
    boolean missedMuch =
        delete(verdict.dead()).stream().filter(file -> !suspects.contains(file.attempt())).count()
            > pageFiles / 10;
    workers = missedMuch ? 1 : Math.max(1, verdict.workers());
    suspects = Set.copyOf(verdict.suspects());
    List<FileId> discarded = delete(verdict.revoked());
    if (!discarded.isEmpty()) {
      unconfirmed = new DeletionVerdict(verdict.asOf(), List.of(), discarded, List.of());
      confirm();
    }

    return missedMuch
        ? Duration.ZERO
        : Collections.max(List.of(PAUSE, Duration.ofSeconds(workers / CLUSTER_CALLS_PER_SECOND)));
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
   * Tells the catalog that the replicas it gave up have been deleted. No new verdict is requested
   * until this has succeeded: it could name the same replica again, and be acted on after the
   * confirmation had let repair put a good replica there.
   */
  private void confirm() {
    DeletionVerdict verdict = unconfirmed;
    if (verdict != null) {
      coordinators.ask(
          link -> {
            link.confirmDiscarded(member, verdict.asOf(), verdict.revoked());
            return verdict;
          });
      unconfirmed = null;
    }
  }
}
