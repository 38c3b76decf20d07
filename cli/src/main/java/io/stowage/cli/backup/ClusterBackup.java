package io.stowage.cli.backup;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Copies one state of a running cluster to a folder. The catalog pins that state, the workers check
 * the folder's files and send those that are missing or damaged, and the catalog's image goes last.
 *
 * <p>The pin is named after the folder. A later backup to the same folder takes that name, and so
 * frees the pin of one that died, and stops one that still runs. Nothing stops another cluster in
 * that way, so a folder belongs to the cluster that wrote its latest backup.
 */
public record ClusterBackup(
    RemoteCatalog catalog, RpcTransport transport, BackupFolder folder, Consumer<String> progress) {

  /** {@code keep} is how many of this cluster's backups the folder should keep, if not all. */
  public void run(OptionalInt keep) throws IOException, InterruptedException {
    folder.closeToOthers(catalog);
    BackupFileListing earlierFiles = folder.files();
    List<BackupSummary> known =
        catalog.call(new CatalogQuery.ListBackups()).stream()
            .filter(backup -> backup.name().equals(Optional.of(url())))
            .toList();
    boolean isKnown = !known.isEmpty();
    // One that still keeps its files has not ended.
    long lastWholeAt =
        known.stream()
            .filter(backup -> !backup.keepsFiles())
            .mapToLong(BackupSummary::takenAt)
            .max()
            .orElse(0);
    var ifFailed = new AtomicReference<>(OptionalLong.of(lastWholeAt));

    try (ScratchFile image = ScratchFile.create()) {
      Instant takenAt = Instant.now();
      catalog.backUpInPlaceOf(image.path(), url());
      var cluster = new BackedUpCluster(CatalogImageFile.read(image.path()));
      long pin =
          cluster
              .pin()
              .orElseThrow(
                  () ->
                      new StowageException(
                          SqlState.CANNOT_CONNECT_NOW,
                          "no node has joined this cluster, so it has nothing to back up"));
      try (Closeable _ =
          () ->
              catalog.call(
                  new ReplicaCatalogCommand.NameBackup(
                      pin, url(), false, Objects.requireNonNull(ifFailed.get())))) {
        List<String> earlier = folder.names();
        Optional<String> latest = folder.generationAfter(earlier);
        Set<FileId> reusable = filesToContinue(earlier, cluster, isKnown);
        String name = BackupNames.after(latest, takenAt, pin);
        var pruner = new BackupPruner(folder, earlierFiles, () -> confirm(pin), progress);
        BackupFileListing before = folder.files();
        String sent;
        try {
          sent = upload(cluster.files(), before, latest, reusable);
        } catch (StowageException e) {
          if (e.state() != SqlState.DISK_FULL || !pruner.sweep(name, cluster)) {
            throw e;
          }
          sent = upload(cluster.files(), before, latest, reusable);
        }
        publish(image.path(), name, earlier, cluster);
        ifFailed.set(OptionalLong.empty());
        progress.accept(
            "Wrote backup %s of %,d tables. %s".formatted(name, cluster.tables(), sent));
        Set<String> incomplete =
            new OlderBackupCheck(
                    catalog, new WorkerTransfers(transport, progress), folder, progress)
                .findIncomplete(keep.orElse(Integer.MAX_VALUE), name, cluster);
        if (keep.isPresent()) {
          pruner.keep(keep.getAsInt(), name, cluster, incomplete);
        }
      } catch (StowageException e) {
        if (e.state() == SqlState.OBJECT_IN_USE && !isKnown) {
          catalog.call(new ReplicaCatalogCommand.ReleaseNamedBackup(url()));
        }
        throw e;
      }
    }
  }

  /**
   * Throws unless the folder is this cluster's. Returns the files of its latest whole backup, which
   * no earlier command can still be about to delete.
   *
   * @param isKnown whether the cluster, or the one that it was restored from, has used this URL
   */
  private Set<FileId> filesToContinue(
      List<String> earlier, BackedUpCluster cluster, boolean isKnown) throws IOException {
    boolean isInherited = false;
    for (String name : earlier.reversed()) {
      // That backup may have been deleted since.
      isInherited |=
          cluster
              .continuedBackup()
              .filter(last -> name.equals(last) || (isKnown && name.compareTo(last) < 0))
              .isPresent();
      Optional<BackedUpCluster> backup = folder.readIfWhole(name);
      if (backup.isPresent()) {
        if (!isInherited) {
          requireSameCluster(name, backup.get(), cluster);
        }
        return backup.get().files().stream().map(DataFile::id).collect(Collectors.toSet());
      }
    }
    if (!earlier.isEmpty() && !isInherited && !isKnown) {
      throw refusal("only damaged backups, which may be another cluster's");
    }
    return Set.of();
  }

  /** Returns a report of what was sent. */
  private String upload(
      List<DataFile> files, BackupFileListing before, Optional<String> latest, Set<FileId> reusable)
      throws InterruptedException {
    Function<DataFile, String> urlOf =
        file ->
            before.copiesOf(file).stream()
                .filter(_ -> reusable.contains(file.id()))
                .findFirst()
                .orElseGet(() -> before.urlAfter(latest, file));
    Predicate<DataFile> isListed = file -> before.sizes().containsKey(urlOf.apply(file));
    List<DataFile> missing = files.stream().filter(isListed.negate()).toList();
    var upload =
        new BackupUpload(
            catalog, new WorkerTransfers(transport, progress), folder.location(), urlOf);
    var _ = upload.run(missing);
    long damaged = upload.run(files.stream().filter(isListed).toList());

    BackupFileListing after = folder.files();
    if (!files.stream().allMatch(file -> after.fullCopiesOf(file).contains(urlOf.apply(file)))) {
      throw new StowageException(
          SqlState.UNDEFINED_FILE,
          "not all files have appeared under %s; the workers and this machine must see the same folder"
              .formatted(url()));
    }
    return "Sent %,d of its %,d files, %,d bytes.%s"
        .formatted(
            missing.size(),
            files.size(),
            missing.stream().mapToLong(DataFile::size).sum(),
            damaged == 0 ? "" : " Replaced %,d more that were damaged there.".formatted(damaged));
  }

  /**
   * A backup that has begun meanwhile may not see this one, and so may delete its files. Once the
   * second check has passed, any other sees it. Of two clusters, at least one sees the other's.
   */
  private void publish(Path image, String name, List<String> earlier, BackedUpCluster cluster)
      throws IOException {
    Set<String> checked = new HashSet<>(earlier);
    requireUndisturbed(checked, cluster);
    folder.add(image, name);
    try {
      var _ = folder.read(name);
      checked.add(name);
      requireUndisturbed(checked, cluster);
    } catch (StowageException e) {
      folder.remove(name);
      throw e;
    }
  }

  private void requireUndisturbed(Set<String> checked, BackedUpCluster cluster) throws IOException {
    confirm(cluster.pin().orElseThrow());
    for (String name : folder.names()) {
      if (!checked.contains(name)) {
        folder.readIfWhole(name).ifPresent(other -> requireSameCluster(name, other, cluster));
      }
    }
  }

  private void requireSameCluster(String name, BackedUpCluster backup, BackedUpCluster cluster) {
    if (!backup.origin().equals(cluster.origin())) {
      throw refusal("another cluster's backup " + name);
    }
  }

  private StowageException refusal(String contents) {
    return new StowageException(
        SqlState.OBJECT_IN_USE,
        "%s has %s, so nothing was backed up or deleted; run `stowage restore` if this cluster is to take that one's place, or else choose another folder"
            .formatted(url(), contents));
  }

  private void confirm(long pin) {
    catalog.call(new ReplicaCatalogCommand.NameBackup(pin, url(), true));
  }

  private String url() {
    return folder.location().url();
  }
}
