package io.stowage.cli.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Copies one state of a running cluster to a folder. The catalog pins that state, the workers send
 * the files that the folder lacks, and the catalog's image goes last.
 *
 * <p>The pin is named after the folder. A later backup to the same folder takes that name, and so
 * frees the pin of one that died, and stops one that still runs.
 */
public record ClusterBackup(
    RemoteCatalog catalog, RpcTransport transport, BackupFolder folder, Consumer<String> progress) {
  /** Each round tries another holder, and together they outlast a worker's restart. */
  private static final int MOST_FRUITLESS_ROUNDS = 6;

  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(2);
  private static final int DELETIONS_PER_CHECK = 100;

  /** {@code keep} is how many backups the folder should have afterwards, if not all. */
  public void run(OptionalInt keep) throws IOException, InterruptedException {
    folder.closeToOthers(catalog);
    Set<String> earlierFiles = folder.files().keySet();

    try (ScratchFile image = ScratchFile.create()) {
      Instant takenAt = Instant.now();
      catalog.backUpInPlaceOf(image.path(), folder.location().url());
      var cluster = new BackedUpCluster(CatalogImageFile.read(image.path()));
      long pin = cluster.pin().orElseThrow();
      try (Closeable _ = () -> confirm(pin, false)) {
        List<DataFile> files = cluster.files();
        List<DataFile> missing = folder.missingAmong(files);
        upload(missing);
        if (!folder.missingAmong(files).isEmpty()) {
          throw new StowageException(
              SqlState.UNDEFINED_FILE,
              "not all files have appeared under %s; the workers and this machine must see the same folder"
                  .formatted(folder.location().url()));
        }
        String name = publish(image.path(), takenAt, pin);
        progress.accept(
            "Wrote backup %s of %,d tables. Sent %,d of its %,d files, %,d bytes."
                .formatted(
                    name,
                    cluster.tables(),
                    missing.size(),
                    files.size(),
                    missing.stream().mapToLong(DataFile::size).sum()));
        if (keep.isPresent()) {
          prune(name, earlierFiles, keep.getAsInt() - 1, cluster);
        }
      }
    }
  }

  /**
   * A backup that has begun meanwhile may not see this one, and so may delete its files. Once the
   * second check has passed, any other begins later and sees it.
   */
  private String publish(Path image, Instant takenAt, long pin) throws IOException {
    confirm(pin, true);
    String name = folder.add(image, takenAt);
    try {
      confirm(pin, true);
    } catch (StowageException e) {
      folder.remove(name);
      throw e;
    }
    return name;
  }

  private void confirm(long pin, boolean keepsFiles) {
    catalog.call(new ReplicaCatalogCommand.NameBackup(pin, folder.location().url(), keepsFiles));
  }

  private void upload(List<DataFile> all) throws InterruptedException {
    List<DataFile> left = all;
    for (int round = 0, fruitless = 0; !left.isEmpty(); round++) {
      Thread.sleep(BETWEEN_ROUNDS.multipliedBy(fruitless));
      Map<FileId, StowageException> failures =
          uploadOnce(round == 0 ? left : withPresentHolders(left), round);
      fruitless = failures.size() == left.size() ? fruitless + 1 : 0;
      if (fruitless == MOST_FRUITLESS_ROUNDS) {
        throw failures.values().iterator().next();
      }
      left = left.stream().filter(file -> failures.containsKey(file.id())).toList();
    }
  }

  private Map<FileId, StowageException> uploadOnce(List<DataFile> files, int round)
      throws InterruptedException {
    ClusterTopology topology = catalog.topology();
    Map<FileId, StowageException> failures = new HashMap<>();
    Map<WorkerId, List<DataFile>> byWorker = new HashMap<>();
    for (DataFile file : files) {
      List<WorkerId> holders = file.holders().stream().filter(topology::serves).toList();
      if (holders.isEmpty()) {
        failures.put(
            file.id(),
            new StowageException(
                SqlState.UNDEFINED_FILE,
                "no worker that holds file %s is up".formatted(file.id())));
      } else {
        byWorker
            .computeIfAbsent(
                holders.get(Math.floorMod(file.id().hashCode() + round, holders.size())),
                _ -> new ArrayList<>())
            .add(file);
      }
    }
    failures.putAll(
        new WorkerTransfers(transport, progress)
            .run(topology, byWorker, (worker, some) -> worker.upload(folder.location(), some)));
    return failures;
  }

  /** Repair may have moved the files since they were pinned. */
  private List<DataFile> withPresentHolders(List<DataFile> files) {
    NavigableMap<FileId, DataFile> byId = new TreeMap<>(Maps.uniqueIndex(files, DataFile::id));
    for (FileId next = byId.firstKey(); next != null; ) {
      var before = new FileId(next.attempt(), next.task() - 1, Integer.MAX_VALUE);
      List<DataFile> page =
          catalog.call(
              new CatalogQuery.ListLiveFiles(
                  Optional.of(
                      next.sequence() == 0
                          ? before
                          : new FileId(next.attempt(), next.task(), next.sequence() - 1))));
      page.forEach(file -> byId.replace(file.id(), file));
      next = page.isEmpty() ? null : byId.higherKey(page.getLast().id());
    }
    return List.copyOf(byId.values());
  }

  /** Only what was there before this backup began is deleted, and only while no other has begun. */
  private void prune(String own, Set<String> earlierFiles, int kept, BackedUpCluster latest)
      throws IOException {
    // Another may have appeared while this one was starting.
    List<String> earlier = folder.names().stream().filter(name -> !name.equals(own)).toList();
    confirm(latest.pin().orElseThrow(), true);
    int outdated = Math.max(0, earlier.size() - kept);
    Set<String> unused = new HashSet<>(earlierFiles);
    Consumer<BackedUpCluster> spare =
        backup ->
            backup
                .files()
                .forEach(file -> unused.remove(BackupTransferApi.urlOf(folder.location(), file)));
    spare.accept(latest);
    for (String name : earlier.subList(outdated, earlier.size())) {
      spare.accept(folder.read(name));
    }
    earlier.subList(0, outdated).forEach(folder::remove);
    for (List<String> some : Iterables.partition(unused, DELETIONS_PER_CHECK)) {
      confirm(latest.pin().orElseThrow(), true);
      some.parallelStream().forEach(folder::deleteFile);
    }
    progress.accept(
        "Deleted %,d older backups, and %,d files that no other needs."
            .formatted(outdated, unused.size()));
  }
}
