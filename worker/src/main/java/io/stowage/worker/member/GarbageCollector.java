package io.stowage.worker.member;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Verdict;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.store.StoredFile;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows the catalog a worker's files, a page at a time, and deletes those that it names. */
final class GarbageCollector {
  private static final int PAGE_FILES = 4000;
  private static final Duration PAUSE = Duration.ofSeconds(4);

  private final FileStore store;
  private final Coordinators coordinators;
  private final Member member;
  private List<FileId> unshown = List.of();
  private long asOf;
  private @Nullable Verdict unconfirmed;

  GarbageCollector(FileStore store, Coordinators coordinators, Member member) {
    this.store = store;
    this.coordinators = coordinators;
    this.member = member;
    this.asOf = member.incarnation();
  }

  /** Returns how long to pause: not at all amid much garbage. */
  Duration step() {
    confirm();
    if (unshown.isEmpty()) {
      unshown = store.inventory().stream().filter(StoredFile::synced).map(StoredFile::id).toList();
    }
    int count = Math.min(PAGE_FILES, unshown.size());
    // The catalog credits the worker with what it shows, and the listing may be old.
    List<FileId> page =
        unshown.stream().limit(count).filter(file -> Files.exists(store.pathOf(file))).toList();
    Verdict verdict = coordinators.ask(link -> link.findGarbage(member, asOf, page));
    asOf = verdict.asOf();
    unshown = List.copyOf(unshown.subList(count, unshown.size()));
    verdict.dead().forEach(store::delete);
    verdict.givenUp().forEach(store::delete);
    if (!verdict.givenUp().isEmpty()) {
      unconfirmed = verdict;
      confirm();
    }
    return verdict.dead().size() > PAGE_FILES / 10 ? Duration.ZERO : PAUSE;
  }

  /**
   * No new verdict is asked for while a confirmation may be under way. It could name the same copy,
   * and be acted on after the confirmation had let repair put a good one there.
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
