package io.stowage.cli.backup;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads the files that only a cluster's older backups need, and mends those that workers have. */
record OlderBackupCheck(
    RemoteCatalog catalog,
    WorkerTransfers transfers,
    BackupFolder folder,
    Consumer<String> progress) {
  /** Goes back until {@code count} backups are whole, with the latest, and returns the others. */
  Set<String> findIncomplete(int count, String latestName, BackedUpCluster latest)
      throws IOException, InterruptedException {
    BackupFileListing listing = folder.files();
    Function<DataFile, List<String>> urlsOf =
        file ->
            listing.copiesOf(file).isEmpty()
                ? List.of(listing.urlAfter(Optional.of(latestName), file))
                : listing.copiesOf(file);
    Set<FileId> checked = new HashSet<>();
    latest.files().forEach(file -> checked.add(file.id()));
    Set<FileId> lost = new HashSet<>();
    Set<String> incomplete = new HashSet<>();
    int whole = 1;
    for (String name : folder.names().reversed()) {
      if (whole == count || name.compareTo(latestName) >= 0) {
        continue;
      }
      Optional<BackedUpCluster> backup = folder.readIfWhole(name);
      if (backup.isEmpty()) {
        progress.accept(
            "Warning: the older backup %s cannot be restored. Its catalog is damaged."
                .formatted(name));
      } else if (backup.get().origin().equals(latest.origin())) {
        List<DataFile> files = backup.get().files();
        withoutWholeCopy(files.stream().filter(file -> checked.add(file.id())).toList(), urlsOf)
            .forEach(file -> lost.add(file.id()));
        List<DataFile> lacking = files.stream().filter(file -> lost.contains(file.id())).toList();
        if (lacking.isEmpty()) {
          whole++;
        } else {
          incomplete.add(name);
          progress.accept(
              "Warning: the older backup %s cannot be restored. %,d of its files are missing or damaged, such as %s."
                  .formatted(name, lacking.size(), urlsOf.apply(lacking.getFirst()).getFirst()));
        }
      }
    }
    return incomplete;
  }

  private Set<DataFile> withoutWholeCopy(
      List<DataFile> files, Function<DataFile, List<String>> urlsOf) throws InterruptedException {
    Set<DataFile> lost = new HashSet<>();
    List<DataFile> left = files;
    for (int next = 0; !left.isEmpty(); next++) {
      int copy = next;
      List<DataFile> failed =
          new BackupUpload(
                  catalog, transfers, folder.location(), file -> urlsOf.apply(file).get(copy))
              .tryToMend(left);
      failed.stream().filter(file -> urlsOf.apply(file).size() == copy + 1).forEach(lost::add);
      left = failed.stream().filter(file -> !lost.contains(file)).toList();
    }
    return lost;
  }
}
