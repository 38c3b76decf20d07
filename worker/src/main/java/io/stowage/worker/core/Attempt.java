package io.stowage.worker.core;

import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Resource;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.Pending;
import io.stowage.storage.store.FileStore;
import io.stowage.worker.exchange.InterruptedDownloads;
import io.stowage.worker.held.Holdings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Everything that a worker keeps for one attempt of a job: task outputs, partial downloads, running
 * tasks and files loaded by COPY.
 */
final class Attempt implements Resource {
  private final long number;
  private final Holdings holdings;
  private final FileStore store;
  private final InterruptedDownloads interrupted = new InterruptedDownloads();
  private final Pending runs = new Pending();
  private final List<FileId> loaded = new ArrayList<>();
  private volatile Instant heardOf;
  private final Cancellation cancellation = new Cancellation();

  Attempt(long number, Holdings holdings, FileStore store, Instant now) {
    this.number = number;
    this.holdings = holdings;
    this.store = store;
    this.heardOf = now;
  }

  static StowageException ended(long number) {
    return new StowageException(SqlState.QUERY_CANCELED, "attempt " + number + " has ended");
  }

  Holdings holdings() {
    return holdings;
  }

  /** Is cancelled when the attempt ends. */
  Cancellation cancellation() {
    return cancellation;
  }

  InterruptedDownloads interrupted() {
    return interrupted;
  }

  void renew(Instant now) {
    heardOf = now;
  }

  boolean silentSince(Instant cutoff) {
    return heardOf.isBefore(cutoff);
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
    holdings.close();
    interrupted.close();
    deleteLoaded();
  }
}
