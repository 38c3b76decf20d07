package io.stowage.worker.replica;

import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.write.WrittenFile;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the files that tasks wrote durable: synced on two machines, of which this one is usually
 * the first. Any further replicas follow in the background.
 */
public final class OutputFileReplicator {
  private static final long WATCH_MILLIS = 125;

  /**
   * After so long, repair takes care of this worker's replica of files that are safe without it.
   */
  private static final long OWN_SYNC_SECONDS = 60;

  private final WorkerId self;
  private final LocalDataFileStore store;
  private final ReplicaSender sender;
  private final ReplicaReceiver receiver;
  private final ComputedCopyPolicy policy;
  private final InstantSource clock;
  private final Map<Writer, CompletableFuture<Ended>> background = new ConcurrentHashMap<>();

  /**
   * Files that are durable, with their holders so far, and the bytes sent for all their replicas.
   */
  public record DurableFiles(List<DataFile> files, long replicaBytes) {}

  /** One task's files, and who waits for them. */
  record Request(WritingTask task, CompletableFuture<DurableFiles> durable) {
    List<FileId> ids() {
      return task.written().stream().map(each -> each.file().id()).toList();
    }

    long bytes() {
      return task.bytes();
    }
  }

  private record Writer(long attempt, int task) {}

  private record Ended(List<DataFile> files, Instant at) {}

  public OutputFileReplicator(
      WorkerId self,
      LocalDataFileStore store,
      ReplicaSender sender,
      ReplicaReceiver receiver,
      ComputedCopyPolicy policy,
      InstantSource clock) {
    this.policy = policy;
    this.self = self;
    this.store = store;
    this.sender = sender;
    this.receiver = receiver;
    this.clock = clock;
  }

  /** Begins one run of a task. */
  public WritingTask begin(Stage stage, Task task, TaskCheckpoint checkpoint) {
    return new WritingTask(stage, task, checkpoint, store, sender, policy);
  }

  boolean fillsAChunk(long bytes) {
    return bytes >= sender.chunkBytes();
  }

  /**
   * Syncs the files and sends their replicas concurrently. Neither uses an execution slot, because
   * both mostly wait.
   */
  void replicate(List<Request> requests) {
    List<FileId> ids = requests.stream().flatMap(request -> request.ids().stream()).toList();
    long bytes = requests.stream().mapToLong(Request::bytes).sum();
    CompletableFuture<Void> synced = receiver.syncOwn(ids);
    ReplicaSendBatch sendBatch = new ReplicaSendBatch();
    List<CopysetReplication> all = new ArrayList<>();
    for (Request request : requests) {
      List<CopysetReplication> replications = replicationsOf(request.task(), bytes);
      CompletableFuture<Void> safe =
          FutureCombinators.allOf(
              replications.stream().map(each -> each.start(sendBatch)).toList());
      CompletableFuture<Void> noted =
          synced.thenRun(() -> replications.forEach(CopysetReplication::writerSynced));
      // Copies fail too if this disk does, and its error says more.
      FutureCombinators.forward(
          safe.exceptionallyCompose(_ -> synced.thenCompose(_ -> safe))
              .thenApply(_ -> durable(request.ids(), replications, noted)),
          request.durable());
      var _ = noted.thenApply(_ -> false).exceptionally(request.durable()::completeExceptionally);
      all.addAll(replications);
    }
    sendBatch.dispatch(sender);
    watch(
        all,
        FutureCombinators.allOf(requests.stream().map(Request::durable).toList())
            .thenCompose(
                _ ->
                    FutureCombinators.allOf(all.stream().map(CopysetReplication::ended).toList())));
  }

  private DurableFiles durable(
      List<FileId> ids, List<CopysetReplication> replications, CompletableFuture<Void> ownSync) {
    CompletableFuture<Boolean> ownSyncEnded =
        ownSync.handle((_, _) -> true).completeOnTimeout(false, OWN_SYNC_SECONDS, TimeUnit.SECONDS);
    background.put(
        new Writer(ids.getFirst().attempt(), ids.getFirst().task()),
        FutureCombinators.allOf(replications.stream().map(CopysetReplication::ended).toList())
            .thenCombine(
                ownSyncEnded, (_, _) -> new Ended(filesOf(replications, ids), clock.instant())));
    return new DurableFiles(
        filesOf(replications, ids),
        replications.stream().mapToLong(CopysetReplication::replicaBytes).sum());
  }

  /** Looks for late replicas until the copying is over. */
  private static void watch(List<CopysetReplication> replications, CompletableFuture<Void> over) {
    var _ =
        over.handle((_, _) -> true)
            .completeOnTimeout(false, WATCH_MILLIS, TimeUnit.MILLISECONDS)
            .thenAccept(
                isDone -> {
                  if (!isDone) {
                    replications.forEach(CopysetReplication::passOverLateReplicas);
                    watch(replications, over);
                  }
                });
  }

  /** Files that go to the same workers travel together. */
  private List<CopysetReplication> replicationsOf(WritingTask task, long bytesOfBatch) {
    return task.written().stream()
        .collect(Collectors.groupingBy(each -> WritingTask.replicationOf(each.destination())))
        .values()
        .stream()
        .map(
            group ->
                new CopysetReplication(
                    sender,
                    self,
                    task,
                    group.stream().map(WrittenFile::file).toList(),
                    group.getFirst().destination(),
                    new CopyDelays(sender, bytesOfBatch)))
        .toList();
  }

  private static List<DataFile> filesOf(List<CopysetReplication> replications, List<FileId> order) {
    Map<FileId, DataFile> files = new HashMap<>();
    replications.forEach(
        replication -> replication.files().forEach(file -> files.put(file.id(), file)));
    return order.stream().map(id -> Objects.requireNonNull(files.get(id))).toList();
  }

  /** The files of these tasks, with all their holders, once no copy is under way. */
  public CompletableFuture<List<DataFile>> finish(long attempt, List<Integer> tasks) {
    List<CompletableFuture<Ended>> known =
        tasks.stream()
            .flatMap(task -> Stream.ofNullable(background.get(new Writer(attempt, task))))
            .toList();
    return FutureCombinators.allOf(known)
        .thenApply(_ -> known.stream().flatMap(each -> each.resultNow().files().stream()).toList());
  }

  /** The attempts that have safe files of which further copies are under way, in order. */
  public List<Long> copyingAttempts() {
    return background.entrySet().stream()
        .filter(each -> !each.getValue().isDone())
        .map(each -> each.getKey().attempt())
        .distinct()
        .sorted()
        .toList();
  }

  /** Forgets the tasks whose copies ended before {@code cutoff}. */
  public void expire(Instant cutoff) {
    background.values().removeIf(each -> each.isDone() && each.resultNow().at().isBefore(cutoff));
  }
}
