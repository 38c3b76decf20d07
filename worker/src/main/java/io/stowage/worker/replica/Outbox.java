package io.stowage.worker.replica;

import io.stowage.storage.write.WrittenFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Batches the replication of the files that the tasks of one request have written. The tasks'
 * outcomes are returned together, so small files lose nothing by waiting for the others, and can
 * then share chunks and syncs. Large files are sent at once, while the other tasks still compute.
 */
public final class Outbox {
  private final Replicator replicator;
  private List<Replicator.Request> waiting = new ArrayList<>();
  private long waitingBytes;

  public Outbox(Replicator replicator) {
    this.replicator = replicator;
  }

  /** Done when one task's files are safe, which may need a {@link #flush}. */
  public CompletableFuture<Replicator.Secured> secure(List<WrittenFile> written) {
    if (written.isEmpty()) {
      return CompletableFuture.completedFuture(new Replicator.Secured(List.of(), 0));
    }
    Replicator.Request request = new Replicator.Request(written, new CompletableFuture<>());
    if (replicator.fillsAParcel(add(request))) {
      flush();
    }
    return request.secured();
  }

  public void flush() {
    List<Replicator.Request> requests = takeAll();
    if (!requests.isEmpty()) {
      replicator.secure(requests);
    }
  }

  private synchronized long add(Replicator.Request request) {
    waiting.add(request);
    waitingBytes += request.bytes();
    return waitingBytes;
  }

  private synchronized List<Replicator.Request> takeAll() {
    List<Replicator.Request> all = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    return all;
  }
}
