package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.LiveRowsId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Rewrites a table for the system while users go on adding rows to it. It catches up with their
 * files in rounds, and has them wait only for the last.
 *
 * <pre>
 *   round   rewrites   added meanwhile
 *   0       a b c      d e
 *   1       d e        f
 *   last    f          nothing, since writers wait
 * </pre>
 *
 * <p>A new layout would fail a transaction that has changed the table. So before the last round it
 * waits for those that are open, while new ones wait for it.
 */
final class BackgroundRewriter {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long BYTES_OF_LAST_ROUND = 4 << 20;
  private static final int MOST_ROUNDS = 8;
  private static final int TASK_IDS_PER_ROUND = 1 << 20;

  private final Catalog catalog;
  private final PartitionRewriter rewriter;
  private final TablePartitioning partitioning;
  private final Predicate<DataFile> misfits;
  private final String name;

  /** The files that have been kept or rewritten so far. */
  private final Set<LiveRowsId> covered = new HashSet<>();

  private final List<FileId> kept = new ArrayList<>();
  private final List<DataFile> written = new ArrayList<>();
  private long dataVersion;
  private int round;

  private BackgroundRewriter(
      Catalog catalog,
      PartitionRewriter rewriter,
      TablePartitioning partitioning,
      Predicate<DataFile> misfits) {
    this.catalog = catalog;
    this.rewriter = rewriter;
    this.partitioning = partitioning;
    this.misfits = misfits;
    this.name = rewriter.table().name();
  }

  /**
   * The change that gives a table this partitioning. For a user, it covers only the pinned files.
   */
  static TableChange rewrite(
      Catalog catalog,
      PartitionRewriter rewriter,
      TablePartitioning partitioning,
      Predicate<DataFile> misfits)
      throws InterruptedException {
    if (rewriter.snapshot().user().equals(UserIdentity.SYSTEM)) {
      return new BackgroundRewriter(catalog, rewriter, partitioning, misfits).run();
    }
    List<DataFile> replaced = rewriter.filesWhere(misfits);
    return rewriter.rewrite(partitioning, replaced, rewriter.write(replaced, partitioning));
  }

  private TableChange run() throws InterruptedException {
    // A long transaction is found out before anything is written, and before anybody waits.
    awaitOpenTransactions();
    cover(rewriter.attemptContext().input(name));
    Optional<TableManifest> latest = readIfOnlyAddedTo();
    while (latest.isPresent()
        && round < MOST_ROUNDS
        && uncovered(latest.get()).stream().mapToLong(DataFile::size).sum() > BYTES_OF_LAST_ROUND) {
      catchUpWith(latest.get());
      latest = readIfOnlyAddedTo();
    }
    if (latest.isPresent()) {
      hold(Duration.ZERO);
      awaitOpenTransactions();
      hold(LONGEST_WAIT);
      latest = readIfOnlyAddedTo();
    }
    if (latest.isPresent()) {
      catchUpWith(latest.get());
    }
    Table table = rewriter.table();
    return new TableChange.Rewrite(
        table.layoutVersion(),
        dataVersion,
        table.layout().withPartitioning(partitioning),
        kept,
        written);
  }

  /** Empty after any other change, which the commit then reports as a conflict. */
  private Optional<TableManifest> readIfOnlyAddedTo() {
    return ManifestReader.current(catalog, name)
        .filter(latest -> latest.table().layoutVersion() == rewriter.table().layoutVersion())
        .filter(latest -> LiveRowsId.allOf(latest.files()).containsAll(covered));
  }

  private List<DataFile> uncovered(TableManifest version) {
    return version.files().stream().filter(file -> !covered.contains(file.liveRowsId())).toList();
  }

  private void catchUpWith(TableManifest version) throws InterruptedException {
    rewriter.attemptContext().alsoRead(uncovered(version));
    cover(version);
  }

  private void cover(TableManifest version) throws InterruptedException {
    List<DataFile> files = uncovered(version);
    written.addAll(
        rewriter.write(
            files.stream().filter(misfits).toList(), partitioning, round++ * TASK_IDS_PER_ROUND));
    files.stream().filter(misfits.negate()).forEach(file -> kept.add(file.id()));
    covered.addAll(LiveRowsId.allOf(files));
    dataVersion = version.table().dataVersion();
  }

  private void hold(Duration ofCommits) {
    catalog.call(
        new JobCatalogCommand.HoldWriters(
            rewriter.attemptContext().attempt(), ofCommits.toMillis(), LONGEST_WAIT.toMillis()));
  }

  private void awaitOpenTransactions() throws InterruptedException {
    var query = new CatalogQuery.ListChangingTransactions(name);
    Set<Long> open = new HashSet<>(catalog.call(query));
    for (long polls = LONGEST_WAIT.dividedBy(POLL_INTERVAL); !open.isEmpty(); polls--) {
      if (polls == 0) {
        throw new StowageException(
            SqlState.OBJECT_IN_USE,
            "a long transaction has changed table \"%s\", so it will be split later"
                .formatted(name));
      }
      Thread.sleep(POLL_INTERVAL);
      open.retainAll(catalog.call(query));
    }
  }
}
