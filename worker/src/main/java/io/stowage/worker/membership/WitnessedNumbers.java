package io.stowage.worker.membership;

import io.stowage.model.table.FileId;
import io.stowage.protocol.origin.HighWaterMarkFile;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.storage.disk.Disk;
import io.stowage.storage.disk.DiskSet;
import io.stowage.storage.store.LocalDataFileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The numbers of the catalog's sequence that a worker has been given, in answers and as the
 * attempts of files that it has stored. A catalog that has not issued one of them has gone back in
 * time. The names of files that it merely finds prove nothing, since anybody can put those there.
 *
 * <p>Each disk keeps the highest number. That alone would not do while the worker runs: a catalog
 * that has gone back skips ahead, so its next number would replace the evidence.
 */
public final class WitnessedNumbers {
  private static final int MOST_UNVERIFIED = 10_000;

  /** Each costs a read before the worker can start. */
  private static final int MOST_FROM_FILES = 100;

  private final JoinedCatalogIdentityFile joined;
  private final NavigableSet<Long> unverified = new ConcurrentSkipListSet<>();

  private volatile BiConsumer<Path, Runnable> onDisk = (_, write) -> write.run();

  public WitnessedNumbers(JoinedCatalogIdentityFile joined) {
    this.joined = joined;
  }

  /**
   * For disks that have joined but keep no number, as after an upgrade or damage. Their newest
   * files are then the only evidence, and a false stop is better than an unnoticed loss.
   */
  public void fallBackOn(WorkerFileInventory inventory) {
    if (joined.origin().isPresent() && toPresent().isEmpty()) {
      inventory.list().stream()
          .collect(Collectors.groupingBy(FileId::attempt, TreeMap::new, Collectors.toList()))
          .descendingMap()
          .values()
          .stream()
          .filter(files -> files.stream().anyMatch(inventory::recognizes))
          .limit(MOST_FROM_FILES)
          .forEach(files -> unverified.add(files.getFirst().attempt()));
    }
  }

  /** From now on, the attempt of each file in the store is as durable as the file. */
  public void follow(LocalDataFileStore store) {
    joined.witnessedByFolder().forEach((disk, mark) -> mark.recoverFrom(store.folderIn(disk)));
    store.beforeSyncingNames((disk, attempt) -> noteFile(disk, store.folderIn(disk), attempt));
    onDisk = (folder, write) -> writeUnlessGivenUp(store.disks(), folder.toAbsolutePath(), write);
  }

  /** The thread that registers the worker must get past a disk that hangs. */
  private static void writeUnlessGivenUp(DiskSet disks, Path folder, Runnable write) {
    List<Disk> used = disks.working().stream().filter(it -> it.folder().equals(folder)).toList();
    try {
      if (!used.isEmpty()) {
        var _ =
            disks.untilGivenUp(
                used,
                () -> {
                  write.run();
                  return folder;
                });
      }
    } catch (IOException _) {
      // The other disks have the number.
    }
  }

  private void noteFile(Path disk, Path files, long attempt) {
    HighWaterMarkFile mark = joined.witnessedByFolder().get(disk);
    if (mark != null) {
      unverified.add(attempt);
      if (unverified.size() > MOST_UNVERIFIED) {
        unverified.pollFirst();
      }
      mark.raiseWithNextSyncOf(files, attempt);
    }
  }

  /** The numbers to present to the catalog. */
  public List<Long> toPresent() {
    return Stream.concat(
            unverified.stream(),
            joined.witnessedByFolder().values().stream().map(HighWaterMarkFile::highest))
        .filter(number -> number > 0)
        .distinct()
        .toList();
  }

  /** Takes note that the catalog has accepted some numbers, and has answered with a later one. */
  void verified(List<Long> presented, long answer) {
    presented.forEach(unverified::remove);
    joined
        .witnessedByFolder()
        .forEach((disk, mark) -> onDisk.accept(disk, () -> mark.raiseTo(answer)));
  }
}
