package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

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
   * @param toReport those that are intact on another holder, and those of second layouts that have
   *     no other, since a layout can be built again. A table's last replica is never among them: by
   *     the time of the report a holder may have returned, and the catalog would rely on it unread.
   */
  record Damage(Set<FileId> found, List<FileId> toReport) {}

  /** The files must list only holders that serve. */
  CompletableFuture<Damage> verify(WorkerId holder, List<DataFile> files) {
    return unreadableOn(holder, files)
        .thenCompose(
            found -> {
              List<DataFile> damaged =
                  files.stream().filter(file -> found.contains(file.id())).toList();
              Set<FileId> expendable = lastReplicasOfSecondLayouts(damaged);
              CompletableFuture<List<DataFile>> kept =
                  CompletableFuture.completedFuture(
                      damaged.stream().filter(file -> !expendable.contains(file.id())).toList());
              for (WorkerId other : otherHolders(damaged, holder)) {
                kept = kept.thenCompose(rest -> notIntactOn(other, rest));
              }
              return kept.thenCompose(
                      rest ->
                          stillUnreadableOn(
                              holder,
                              damaged.stream().filter(file -> !rest.contains(file)).toList()))
                  .thenApply(toReport -> new Damage(found, toReport));
            });
  }

  private Set<FileId> lastReplicasOfSecondLayouts(List<DataFile> files) {
    List<FileId> last =
        files.stream().filter(file -> file.holders().size() <= 1).map(DataFile::id).toList();
    return last.isEmpty()
            || catalog.topology().clusterVersion() < SoftwareRelease.SAFE_REPAIR_VERSION
        ? Set.of()
        : Set.copyOf(catalog.call(new CatalogQuery.FindSecondLayoutFiles(last)));
  }

  /** Disks that stall together would otherwise each be given up in favour of the others. */
  private CompletableFuture<List<FileId>> stillUnreadableOn(WorkerId holder, List<DataFile> files) {
    return files.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : unreadableOn(holder, files)
            .thenApply(bad -> files.stream().map(DataFile::id).filter(bad::contains).toList());
  }

  private static List<WorkerId> otherHolders(List<DataFile> files, WorkerId holder) {
    return files.stream()
        .flatMap(file -> file.holders().stream())
        .filter(other -> !other.equals(holder))
        .distinct()
        .toList();
  }

  private CompletableFuture<List<DataFile>> notIntactOn(WorkerId worker, List<DataFile> files) {
    List<DataFile> held = files.stream().filter(file -> file.holders().contains(worker)).toList();
    if (held.isEmpty()) {
      return CompletableFuture.completedFuture(files);
    }
    return unreadableOn(worker, held)
        .thenApply(
            bad ->
                files.stream()
                    .filter(file -> !file.holders().contains(worker) || bad.contains(file.id()))
                    .toList())
        .exceptionally(_ -> files);
  }

  private CompletableFuture<Set<FileId>> unreadableOn(WorkerId worker, List<DataFile> files) {
    return workers
        .link(worker)
        .verify(files.stream().map(file -> file.heldBy(List.of())).toList())
        .thenApply(Set::copyOf);
  }
}
