package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.write.WrittenFile;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes what tasks wrote durable: synced here and on one other worker, with the rest to follow. */
public final class Replicator {
  private final WorkerId self;
  private final FileStore store;
  private final Courier courier;
  private final InstantSource clock;
  private final Map<Writer, CompletableFuture<Ended>> background = new ConcurrentHashMap<>();

  /** Files that are safe, with their holders so far, and the bytes of all their copies. */
  public record Secured(List<DataFile> files, long replicaBytes) {}

  private record Writer(long attempt, int task) {}

  private record Ended(List<DataFile> files, Instant at) {}

  public Replicator(WorkerId self, FileStore store, Courier courier, InstantSource clock) {
    this.self = self;
    this.store = store;
    this.courier = courier;
    this.clock = clock;
  }

  /** Syncs and sends side by side, and on no task slot: both mostly wait. */
  public CompletableFuture<Secured> secure(List<WrittenFile> written) {
    if (written.isEmpty()) {
      return CompletableFuture.completedFuture(new Secured(List.of(), 0));
    }
    List<FileId> ids = written.stream().map(each -> each.file().id()).toList();
    List<Fanout> fanouts = fanoutsOf(written);
    CompletableFuture<Void> synced =
        CompletableFuture.runAsync(() -> store.sync(ids), Thread::startVirtualThread);
    return allOf(Stream.concat(Stream.of(synced), fanouts.stream().map(Fanout::start)))
        .thenApply(
            _ -> {
              background.put(
                  new Writer(ids.getFirst().attempt(), ids.getFirst().task()),
                  allOf(fanouts.stream().map(Fanout::ended))
                      .thenApply(_ -> new Ended(filesOf(fanouts, ids), clock.instant())));
              long bytes = fanouts.stream().mapToLong(Fanout::replicaBytes).sum();
              return new Secured(filesOf(fanouts, ids), bytes);
            });
  }

  /** Files that go to the same workers travel together. */
  private List<Fanout> fanoutsOf(List<WrittenFile> written) {
    return written.stream()
        .collect(
            Collectors.groupingBy(
                each -> List.of(each.destination().copies(), each.destination().spares())))
        .values()
        .stream()
        .map(
            group ->
                new Fanout(
                    courier,
                    self,
                    group.stream().map(WrittenFile::file).toList(),
                    group.getFirst().destination()))
        .toList();
  }

  private static List<DataFile> filesOf(List<Fanout> fanouts, List<FileId> order) {
    Map<FileId, DataFile> files = new HashMap<>();
    fanouts.forEach(fanout -> fanout.files().forEach(file -> files.put(file.id(), file)));
    return order.stream().map(id -> Objects.requireNonNull(files.get(id))).toList();
  }

  /** The files of these tasks, with all their holders, once no copy is under way. */
  public CompletableFuture<List<DataFile>> finish(long attempt, List<Integer> tasks) {
    List<CompletableFuture<Ended>> known =
        tasks.stream()
            .flatMap(task -> Stream.ofNullable(background.get(new Writer(attempt, task))))
            .toList();
    return allOf(known.stream())
        .thenApply(_ -> known.stream().flatMap(each -> each.resultNow().files().stream()).toList());
  }

  /** Forgets the tasks whose copies ended before {@code cutoff}. */
  public void expire(Instant cutoff) {
    background.values().removeIf(each -> each.isDone() && each.resultNow().at().isBefore(cutoff));
  }

  private static CompletableFuture<Void> allOf(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
