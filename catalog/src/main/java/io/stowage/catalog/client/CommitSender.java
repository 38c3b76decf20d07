package io.stowage.catalog.client;

import io.stowage.catalog.job.ChangedFiles;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.table.MetadataSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a job's commits, each in several entries of the log if it has many files. For one thread.
 */
public final class CommitSender {
  private final Catalog catalog;
  private int round;
  private @Nullable StagedChange staged;

  private record StagedChange(long attempt, TableChange change) {}

  public CommitSender(Catalog catalog) {
    this.catalog = catalog;
  }

  public CommitReply send(JobCatalogCommand.Commit commit) {
    ChangedFiles files = ChangedFiles.of(commit.change());
    if (MetadataSize.of(files) <= MetadataSize.PAGE) {
      return catalog.call(commit);
    }
    List<ChangedFiles> pages = pagesOf(files);
    // A commit that was deferred is sent again and again.
    var change = new StagedChange(commit.attempt(), commit.change());
    if (!change.equals(staged)) {
      staged = null;
      round++;
      for (int i = 0; i < pages.size(); i++) {
        catalog.call(new JobCatalogCommand.StageFiles(commit.attempt(), round, i, pages.get(i)));
      }
      staged = change;
    }
    return catalog.call(
        new JobCatalogCommand.CommitStaged(
            commit.with(ChangedFiles.NONE.in(commit.change())), round, pages.size()));
  }

  private static List<ChangedFiles> pagesOf(ChangedFiles files) {
    List<ChangedFiles> pages = new ArrayList<>();
    cut(
        files.written(),
        MetadataSize::inMessage,
        part -> pages.add(new ChangedFiles(part, List.of(), List.of())));
    cut(
        files.deletions(),
        each -> MetadataSize.inMessage(each.vector()),
        part -> pages.add(new ChangedFiles(List.of(), part, List.of())));
    cut(
        files.named(),
        _ -> MetadataSize.FILE,
        part -> pages.add(new ChangedFiles(List.of(), List.of(), part)));
    return pages;
  }

  private static <T> void cut(List<T> items, ToLongFunction<T> size, Consumer<List<T>> onPage) {
    for (int start = 0; start < items.size(); ) {
      List<T> page = MetadataSize.firstPage(items.subList(start, items.size()).stream(), size);
      onPage.accept(page);
      start += page.size();
    }
  }
}
