package io.stowage.worker.member;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Verdict;
import java.time.Duration;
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
final class GarbageCollector {
  private static final int PAGE_FILES = 500;
  private static final int MOST_SUSPECTED_FILES = 10_000;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private final Shelf shelf;
  private final Coordinators coordinators;
  private final Member member;
  private List<FileId> unshown = List.of();
  private Set<Long> suspects = Set.of();
  private long asOf;
  private @Nullable Verdict unconfirmed;

  GarbageCollector(Shelf shelf, Coordinators coordinators, Member member) {
    this.shelf = shelf;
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
    List<FileId> listing = unshown.isEmpty() || !suspects.isEmpty() ? shelf.list() : List.of();
    if (unshown.isEmpty()) {
      unshown = listing;
    }
    int count = Math.min(PAGE_FILES, unshown.size());
    // The catalog credits the worker with what it shows, and the listing may be old.
    List<FileId> swept = unshown.stream().limit(count).filter(shelf::has).toList();
    List<FileId> page =
        Stream.concat(
                swept.stream(),
                listing.stream()
                    .filter(file -> suspects.contains(file.attempt()))
                    .limit(MOST_SUSPECTED_FILES))
            .distinct()
            .toList();
    Verdict verdict = coordinators.ask(link -> link.findGarbage(member, asOf, page));
    asOf = verdict.asOf();
    unshown = unshown.subList(count, unshown.size());
    boolean missedMuch =
        verdict.dead().stream().filter(file -> !suspects.contains(file.attempt())).count()
            > PAGE_FILES / 10;
    suspects = Set.copyOf(verdict.suspects());
    verdict.dead().forEach(shelf::delete);
    verdict.givenUp().forEach(shelf::delete);
    if (!verdict.givenUp().isEmpty()) {
      unconfirmed = verdict;
      confirm();
    }
    return missedMuch ? Duration.ZERO : PAUSE;
  }

  /**
   * Tells the catalog that the replicas it gave up have been deleted. No new verdict is requested
   * until this has succeeded: it could name the same replica again, and be acted on after the
   * confirmation had let repair put a good replica there.
   */
  private void confirm() {
    Verdict verdict = unconfirmed;
    if (verdict != null) {
      coordinators.ask(
          link -> {
            link.confirmDiscarded(member, verdict.asOf(), verdict.givenUp());
            return verdict;
          });
      unconfirmed = null;
    }
  }
}
