package io.stowage.cli.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi.BackupFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Has the workers check a backup's files in its folder, and send those that are missing or damaged.
 *
 * @param urlOf where each file's copy belongs
 */
record BackupUpload(
    RemoteCatalog catalog,
    WorkerTransfers transfers,
    Location folder,
    Function<DataFile, String> urlOf) {
  /** Each round tries another holder, and together they outlast a worker's restart. */
  private static final int MOST_FRUITLESS_ROUNDS = 6;

  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(2);

  /** Returns how many files the workers report that they have sent. */
  long run(List<DataFile> all) throws InterruptedException {
    LongAdder sent = new LongAdder();
    List<DataFile> left = all;
    for (int round = 0, fruitless = 0; !left.isEmpty(); round++) {
      Thread.sleep(BETWEEN_ROUNDS.multipliedBy(fruitless));
      Map<FileId, StowageException> failures =
          runOnce(round == 0 ? left : withPresentHolders(left), round, sent);
      fruitless = failures.size() == left.size() ? fruitless + 1 : 0;
      if (fruitless == MOST_FRUITLESS_ROUNDS) {
        throw failures.values().iterator().next();
      }
      left = left.stream().filter(file -> failures.containsKey(file.id())).toList();
    }
    return sent.sum();
  }

  /** Returns the files that are still not whole. It waits for no holder, since most have none. */
  List<DataFile> tryToMend(List<DataFile> all) throws InterruptedException {
    List<DataFile> left = all;
    for (int round = 0; round <= Copyset.COPIES && !left.isEmpty(); round++) {
      var failures = runOnce(round == 0 ? left : withPresentHolders(left), round, new LongAdder());
      left = left.stream().filter(file -> failures.containsKey(file.id())).toList();
    }
    return left;
  }

  /** A file whose holders are all down may be whole in the folder, which any worker can check. */
  private Map<FileId, StowageException> runOnce(List<DataFile> files, int round, LongAdder sent)
      throws InterruptedException {
    ClusterTopology topology = catalog.topology();
    List<WorkerId> up = topology.up().stream().map(RegisteredWorker::id).toList();
    Map<FileId, StowageException> unheld = new HashMap<>();
    Map<WorkerId, List<DataFile>> byWorker = new HashMap<>();
    for (DataFile file : files) {
      List<WorkerId> able = file.holders().stream().filter(topology::serves).toList();
      if (able.isEmpty()) {
        able = up;
        unheld.put(
            file.id(),
            new StowageException(
                SqlState.UNDEFINED_FILE,
                "no worker that holds file %s is up".formatted(file.id())));
      }
      if (!able.isEmpty()) {
        byWorker
            .computeIfAbsent(
                able.get(Math.floorMod(file.id().hashCode() + round, able.size())),
                _ -> new ArrayList<>())
            .add(file);
      }
    }
    Map<FileId, StowageException> failures = new HashMap<>(up.isEmpty() ? unheld : Map.of());
    transfers
        .run(
            topology,
            byWorker,
            (worker, some) ->
                sent.add(
                    worker.upload(
                        folder,
                        Lists.transform(some, file -> new BackupFile(file, urlOf.apply(file))))))
        .byFile()
        .forEach((file, failure) -> failures.put(file, unheld.getOrDefault(file, failure)));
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
}
