package io.stowage.catalog.state;

import io.stowage.catalog.job.ChangedFiles;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps the pages of large commits, until their attempts end. */
final class StagedFileStore {
  /** As much as one entry of the log could hold, however small the catalog is. */
  private static final long LEAST_ROOM = 64 << 20;

  /** The pages of all attempts may take one part in so many of the catalog's capacity. */
  private static final int SHARE = 8;

  private record Page(JobCatalogCommand.StageFiles command, long bytes) {}

  /** By attempt, the pages of its latest round by number. */
  private final Map<Long, SortedMap<Integer, Page>> pages = new TreeMap<>();

  StagedFileStore(List<JobCatalogCommand.StageFiles> image) {
    image.forEach(page -> add(page, CatalogMemoryLimit.NONE));
  }

  List<JobCatalogCommand.StageFiles> image() {
    return pages.values().stream()
        .flatMap(own -> own.values().stream())
        .map(Page::command)
        .toList();
  }

  /** False for a late page of an earlier round. */
  boolean add(JobCatalogCommand.StageFiles page, long capacity) {
    SortedMap<Integer, Page> own =
        new TreeMap<>(pages.getOrDefault(page.attempt(), Collections.emptySortedMap()));
    if (own.values().stream().anyMatch(other -> other.command().round() > page.round())) {
      return false;
    }
    own.values().removeIf(other -> other.command().round() < page.round());
    own.put(page.page(), new Page(page, MetadataSize.of(page.files())));
    if (capacity != CatalogMemoryLimit.NONE) {
      requireRoom(page.attempt(), bytesOf(own), Math.max(LEAST_ROOM, capacity / SHARE));
    }
    pages.put(page.attempt(), own);
    return true;
  }

  private void requireRoom(long attempt, long bytes, long room) {
    if (bytes > room) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the job changes more files than the catalog has memory for at once; change fewer at a time, or give its members more memory");
    }
    long ofOthers =
        pages.entrySet().stream()
            .filter(each -> each.getKey() != attempt)
            .mapToLong(each -> bytesOf(each.getValue()))
            .sum();
    if (bytes + ofOthers > room) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "other jobs are committing very many files just now; try again later");
    }
  }

  private static long bytesOf(SortedMap<Integer, Page> own) {
    return own.values().stream().mapToLong(Page::bytes).sum();
  }

  /** The commit with its files. Throws unless all its pages are here. */
  JobCatalogCommand.Commit assemble(JobCatalogCommand.CommitStaged staged) {
    JobCatalogCommand.Commit commit = staged.commit();
    List<ChangedFiles> files =
        pages.getOrDefault(commit.attempt(), Collections.emptySortedMap()).values().stream()
            .map(Page::command)
            .filter(page -> page.round() == staged.round())
            .map(JobCatalogCommand.StageFiles::files)
            .toList();
    if (files.size() != staged.pages()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR, "job %d commits without all its files".formatted(commit.job()));
    }
    return commit.with(ChangedFiles.concat(files).in(commit.change()));
  }

  void remove(long attempt) {
    pages.remove(attempt);
  }
}
