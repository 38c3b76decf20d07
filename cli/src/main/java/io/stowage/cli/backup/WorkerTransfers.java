package io.stowage.cli.backup;

import com.google.common.collect.Lists;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi;
import io.stowage.protocol.remote.BackupTransferRpc;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Has all workers move their files at once, each in a few streams of short calls. */
record WorkerTransfers(RpcTransport transport, Consumer<String> progress) {
  private static final int STREAMS_PER_WORKER = 3;
  private static final int FILES_PER_CALL = 16;
  private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(10);

  /**
   * @param byFile the error of each file that was not moved
   * @param workers those that failed for another reason than a bad file
   */
  record Failures(Map<FileId, StowageException> byFile, Set<WorkerId> workers) {}

  /** A stream ends when its worker is silent. */
  Failures run(
      ClusterTopology topology,
      Map<WorkerId, List<DataFile>> byWorker,
      BiConsumer<BackupTransferApi, List<DataFile>> move)
      throws InterruptedException {
    var failures = new Failures(new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    LongAdder moved = new LongAdder();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      byWorker.forEach(
          (worker, files) -> {
            var api =
                new BackupTransferRpc(
                    transport, worker, topology.worker(worker).orElseThrow().spec().address());
            Queue<List<DataFile>> calls =
                new ConcurrentLinkedQueue<>(
                    Lists.partition(
                        files,
                        Math.min(FILES_PER_CALL, Math.ceilDiv(files.size(), STREAMS_PER_WORKER))));
            for (int stream = 0; stream < STREAMS_PER_WORKER; stream++) {
              threads.execute(
                  () ->
                      drain(
                          worker,
                          calls,
                          some -> {
                            move.accept(api, some);
                            moved.add(some.size());
                          },
                          failures));
            }
          });
      threads.shutdown();
      while (!threads.awaitTermination(BETWEEN_REPORTS.toSeconds(), TimeUnit.SECONDS)) {
        progress.accept(
            "Copied or checked %,d of %,d files."
                .formatted(moved.sum(), byWorker.values().stream().mapToLong(List::size).sum()));
      }
    }
    if (failures.byFile().isEmpty()
        && moved.sum() != byWorker.values().stream().mapToLong(List::size).sum()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "a stream of files ended without an outcome; run the command again");
    }
    return failures;
  }

  private static void drain(
      WorkerId worker,
      Queue<List<DataFile>> calls,
      Consumer<List<DataFile>> move,
      Failures failures) {
    for (List<DataFile> files = calls.poll(); files != null; files = calls.poll()) {
      try {
        move.accept(files);
      } catch (StowageException e) {
        if (e.state() != SqlState.DATA_CORRUPTED && e.state() != SqlState.UNDEFINED_FILE) {
          failures.workers().add(worker);
        } else if (files.size() > 1) {
          calls.addAll(Lists.partition(files, 1));
          continue;
        }
        for (;
            files != null;
            files = e.state() == SqlState.CONNECTION_FAILURE ? calls.poll() : null) {
          files.forEach(file -> failures.byFile().put(file.id(), e));
        }
      }
    }
  }
}
