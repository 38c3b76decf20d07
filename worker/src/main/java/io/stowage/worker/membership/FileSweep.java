package io.stowage.worker.membership;

import io.stowage.model.table.FileDigests;
import io.stowage.model.table.FileId;
import java.util.List;

/**
 * One pass through a listing of a worker's files, a page at a time. It skips the files around which
 * the worker has just what the catalog lists for it, since none of those can be garbage. It lasts
 * as many pages as the whole listing would take, so that a full disk is listed no more often.
 */
final class FileSweep {
  private final List<FileId> files;
  private final FileDigests digests;
  private int next;
  private long paced;

  FileSweep(List<FileId> files) {
    this.files = files;
    digests = FileDigests.of(files);
  }

  boolean hasEnded() {
    return paced >= files.size();
  }

  /**
   * Up to so many files that the catalog should be shown. It stays the same until {@link #pass}.
   */
  List<FileId> page(int size, FileDigests listed) {
    while (next < files.size() && digests.agreesAround(files.get(next), listed)) {
      next++;
    }
    return files.subList(next, files.size()).stream()
        .filter(file -> !digests.agreesAround(file, listed))
        .limit(size)
        .toList();
  }

  /** Goes on after a page for which so many files were asked. */
  void pass(List<FileId> page, int size) {
    if (!page.isEmpty()) {
      next += files.subList(next, files.size()).indexOf(page.getLast()) + 1;
    }
    paced += size;
  }
}
