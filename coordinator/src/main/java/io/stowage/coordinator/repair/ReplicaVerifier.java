package io.stowage.coordinator.repair;

import com.google.common.collect.Sets;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has a worker read its replicas, and finds out which of the damaged ones can be replaced. A read
 * may fail for a reason that passes, so the replica that is given up may be the last good one. It
 * is therefore given up only when another holder has just read its own, and its own holder then
 * fails again.
 */
record ReplicaVerifier(Catalog catalog, WorkerApiProvider workers) {
  /**
   * The files that a worker could not read.
   *
   * @param toReport those that are intact on another holder, each with that holder, and those of
   *     second layouts that have no other, since a layout can be built again. A table's last
   *     replica is never among them: by the time of the report a holder may have returned, and the
   *     catalog would rely on it unread.
   */
  record Damage(Set<FileId> found, Map<FileId, Optional<WorkerId>> toReport) {
    /** Those that no other holder could read either. */
    Set<FileId> unreadable() {
      return Sets.difference(found, toReport.keySet());
    }

    /** One report for each holder that has read some of the files. */
    Stream<ReplicaReport> reports(WorkerId holder, ClusterTopology topology, long asOf) {
      Map<Optional<WorkerId>, List<FileId>> byReader = new LinkedHashMap<>();
      toReport.forEach(
          (file, reader) -> byReader.computeIfAbsent(reader, _ -> new ArrayList<>()).add(file));
      return byReader.entrySet().stream()
          .flatMap(
              own ->
                  ReplicaChangeReport.of(holder, own.getValue(), topology, asOf)
                      .map(report -> report.relyingOn(own.getKey())));
    }
  }

  /** The files must list only holders that serve. */
  CompletableFuture<Damage> verify(WorkerId holder, List<DataFile> files) {
    return unreadableOn(holder, files)
        .thenCompose(
            found -> {
              List<DataFile> damaged =
                  files.stream().filter(file -> found.contains(file.id())).toList();
              // The steps below run one after another.
              Map<FileId, Optional<WorkerId>> expendable = new TreeMap<>();
              lastReplicasOfSecondLayouts(damaged)
                  .forEach(file -> expendable.put(file, Optional.empty()));
              CompletableFuture<Void> asked = CompletableFuture.completedFuture(null);
              for (WorkerId other : otherHolders(damaged, holder)) {
                asked = asked.thenCompose(_ -> addIntactOn(other, damaged, expendable));
              }
              return asked
                  .thenCompose(_ -> keepStillUnreadableOn(holder, damaged, expendable))
                  .thenApply(_ -> new Damage(found, expendable));
            });
  }

  private Set<FileId> lastReplicasOfSecondLayouts(List<DataFile> files) {
    List<FileId> last =
        files.stream().filter(file -> file.holders().size() <= 1).map(DataFile::id).toList();
    return last.isEmpty()
        ? Set.of()
        : Set.copyOf(catalog.call(new CatalogQuery.FindSecondLayoutFiles(last)));
  }

  /** Disks that stall together would otherwise each be given up in favour of the others. */
  private CompletableFuture<Void> keepStillUnreadableOn(
      WorkerId holder, List<DataFile> files, Map<FileId, Optional<WorkerId>> expendable) {
    List<DataFile> again = files.stream().filter(it -> expendable.containsKey(it.id())).toList();
    return unreadableOn(holder, again).thenAccept(expendable.keySet()::retainAll);
  }

  private static List<WorkerId> otherHolders(List<DataFile> files, WorkerId holder) {
    return files.stream()
        .flatMap(file -> file.holders().stream())
        .filter(other -> !other.equals(holder))
        .distinct()
        .toList();
  }

  /** Has a worker read those of the files that it holds, and that nobody has read yet. */
  private CompletableFuture<Void> addIntactOn(
      WorkerId worker, List<DataFile> files, Map<FileId, Optional<WorkerId>> expendable) {
    List<DataFile> held =
        files.stream()
            .filter(file -> file.holders().contains(worker) && !expendable.containsKey(file.id()))
            .toList();
    return unreadableOn(worker, held)
        .thenAccept(
            bad ->
                held.stream()
                    .filter(file -> !bad.contains(file.id()))
                    .forEach(file -> expendable.put(file.id(), Optional.of(worker))))
        .exceptionally(_ -> null);
  }

  private CompletableFuture<Set<FileId>> unreadableOn(WorkerId worker, List<DataFile> files) {
    if (files.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    return workers
        .link(worker)
        .verify(files.stream().map(file -> file.heldBy(List.of())).toList())
        .thenApply(Set::copyOf);
  }
}
