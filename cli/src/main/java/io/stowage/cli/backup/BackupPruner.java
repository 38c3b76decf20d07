package io.stowage.cli.backup;

import com.google.common.collect.Iterables;
import io.stowage.catalog.state.BackedUpCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Deletes a cluster's older backups, and the files that no other backup needs.
 *
 * @param earlierFiles what the folder had before the latest backup began. Nothing else is deleted.
 * @param requireLatest throws if another backup has begun
 */
record BackupPruner(
    BackupFolder folder,
    BackupFileListing earlierFiles,
    Runnable requireLatest,
    Consumer<String> progress) {
  private static final int DELETIONS_PER_CHECK = 100;

  /**
   * Another cluster's backups stay. Neither they nor damaged or incomplete ones count among those
   * to keep.
   */
  void keep(int count, String latestName, BackedUpCluster latest, Set<String> incomplete)
      throws IOException {
    List<String> earlier =
        folder.names().stream().filter(name -> !name.equals(latestName)).toList();
    requireLatest.run();
    Set<String> unused = new HashSet<>(earlierFiles.sizes().keySet());
    Consumer<BackedUpCluster> spare = backup -> spare(backup, unused);
    spare.accept(latest);
    List<String> outdated = new ArrayList<>();
    int kept = 1;
    for (String name : earlier.reversed()) {
      Optional<BackedUpCluster> backup = folder.readIfWhole(name);
      if (backup.filter(other -> !other.origin().equals(latest.origin())).isPresent()) {
        spare.accept(backup.get());
        progress.accept("Left backup %s, which is another cluster's.".formatted(name));
      } else if (kept == count) {
        outdated.add(name);
      } else if (backup.isPresent()) {
        spare.accept(backup.get());
        kept += incomplete.contains(name) ? 0 : 1;
      } else {
        unused.clear();
        progress.accept(
            "Backup %s is damaged. No file is deleted while it is kept.".formatted(name));
      }
    }
    outdated.reversed().forEach(folder::remove);
    delete(unused);
    progress.accept(
        "Deleted %,d older backups, and %,d files that no other needs."
            .formatted(outdated.size(), unused.size()));
  }

  /**
   * Deletes what copies that broke off have left, unless the one under way needs it. Returns
   * whether there was any.
   */
  boolean sweep(String name, BackedUpCluster underWay) throws IOException {
    Set<String> unused = new HashSet<>(earlierFiles.sizes().keySet());
    spare(underWay, unused);
    for (String stored : folder.names()) {
      folder.readIfWhole(stored).ifPresentOrElse(backup -> spare(backup, unused), unused::clear);
    }
    if (!unused.isEmpty()) {
      folder.addSweep(name);
      delete(unused);
      progress.accept(
          "The folder was full. Deleted %,d files that no backup needs.".formatted(unused.size()));
    }
    return !unused.isEmpty();
  }

  private void spare(BackedUpCluster backup, Set<String> unused) {
    backup.files().forEach(file -> earlierFiles.copiesOf(file).forEach(unused::remove));
  }

  private void delete(Set<String> files) {
    for (List<String> some : Iterables.partition(files, DELETIONS_PER_CHECK)) {
      requireLatest.run();
      some.parallelStream().forEach(folder::deleteFile);
    }
  }
}
