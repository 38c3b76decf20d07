package io.stowage.coordinator.repair;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApiProvider;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has a worker read its replicas, and finds out which of the damaged ones can be replaced. A read
 * may fail for a reason that passes, so the replica that is given up may be the last good one. It
 * is therefore given up only when another holder has just read its own.
 */
record ReplicaVerifier(WorkerApiProvider workers) {
  /**
   * The files that a worker could not read.
   *
   * @param toReport those that are intact on another holder, or have no other. The catalog keeps a
   *     table's last replica, but builds a second layout again.
   */
  record Damage(Set<FileId> found, List<FileId> toReport) {}

  /** The files must list only holders that serve. */
  CompletableFuture<Damage> verify(WorkerId holder, List<DataFile> files) {
    return unreadableOn(holder, files)
        .thenCompose(
            found -> {
              List<DataFile> damaged =
                  files.stream().filter(file -> found.contains(file.id())).toList();
              CompletableFuture<List<DataFile>> kept =
                  CompletableFuture.completedFuture(
                      damaged.stream().filter(file -> file.holders().size() > 1).toList());
              for (WorkerId other : otherHolders(damaged, holder)) {
                kept = kept.thenCompose(rest -> notIntactOn(other, rest));
              }
              return kept.thenApply(
                  rest ->
                      new Damage(
                          found,
                          damaged.stream()
                              .filter(file -> !rest.contains(file))
                              .map(DataFile::id)
                              .toList()));
            });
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
