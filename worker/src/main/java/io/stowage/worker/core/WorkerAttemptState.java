package io.stowage.worker.core;

import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.PendingFutures;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.worker.exchange.PartialDownloadCache;
import io.stowage.worker.output.TaskOutputStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that a worker keeps for one attempt of a job: task outputs, partial downloads, running
 * tasks and files loaded by COPY.
 */
final class WorkerAttemptState implements CloseableResource {
  private final long number;
  private final TaskOutputStore outputs;
  private final LocalDataFileStore store;
  private final PartialDownloadCache interrupted = new PartialDownloadCache();
  private final PendingFutures runs = new PendingFutures();
  private final List<FileId> loaded = new ArrayList<>();
  private volatile Instant lastRenewed;
  private final CancellationToken cancellation = new CancellationToken();

  WorkerAttemptState(long number, TaskOutputStore outputs, LocalDataFileStore store, Instant now) {
    this.number = number;
    this.outputs = outputs;
    this.store = store;
    this.lastRenewed = now;
  }

  static StowageException ended(long number) {
    return new StowageException(SqlState.QUERY_CANCELED, "attempt " + number + " has ended");
  }

  TaskOutputStore outputs() {
    return outputs;
  }

  /** Is cancelled when the attempt ends. */
  CancellationToken cancellation() {
    return cancellation;
  }

  PartialDownloadCache interrupted() {
    return interrupted;
  }

  void renew(Instant now) {
    lastRenewed = now;
  }

  boolean silentSince(Instant cutoff) {
    return lastRenewed.isBefore(cutoff);
  }

  /** Fails the result of a run if the attempt ends first, which stops its tasks. */
  <R> CompletableFuture<R> watch(CompletableFuture<R> result) {
    var _ = runs.add(result);
    if (cancellation.isCancelled()) {
      result.completeExceptionally(ended(number));
    }
    return result;
  }

  /** Takes ownership of files that are deleted when the attempt ends. */
  synchronized void keep(List<DataFile> files) {
    files.forEach(file -> loaded.add(file.id()));
    if (cancellation.isCancelled()) {
      deleteLoaded();
      throw ended(number);
    }
  }

  private synchronized void deleteLoaded() {
    loaded.forEach(store::delete);
    loaded.clear();
  }

  @Override
  public void close() {
    cancellation.cancel();
    runs.failAll(ended(number));
    outputs.close();
    interrupted.close();
    deleteLoaded();
  }
}
