package io.stowage.worker.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Batches the replication of the files that the tasks of one request have written. The tasks'
 * outcomes are returned together, so small files lose nothing by waiting for the others, and can
 * then share chunks and syncs. Large files are sent at once, while the other tasks still compute.
 */
public final class ReplicationBatcher {
  private final OutputFileReplicator replicator;
  private List<OutputFileReplicator.Request> waiting = new ArrayList<>();
  private long waitingBytes;

  public ReplicationBatcher(OutputFileReplicator replicator) {
    this.replicator = replicator;
  }

  /** Done when one task's files are safe, which may need a {@link #flush}. */
  public CompletableFuture<OutputFileReplicator.DurableFiles> replicate(WritingTask task) {
    if (task.written().isEmpty()) {
      return CompletableFuture.completedFuture(new OutputFileReplicator.DurableFiles(List.of(), 0));
    }
    OutputFileReplicator.Request request =
        new OutputFileReplicator.Request(task, new CompletableFuture<>());
    if (replicator.fillsAChunk(add(request))) {
      flush();
    }
    return request.durable();
  }

  public void flush() {
    List<OutputFileReplicator.Request> requests = takeAll();
    if (!requests.isEmpty()) {
      replicator.replicate(requests);
    }
  }

  private synchronized long add(OutputFileReplicator.Request request) {
    waiting.add(request);
    waitingBytes += request.bytes();
    return waitingBytes;
  }

  private synchronized List<OutputFileReplicator.Request> takeAll() {
    List<OutputFileReplicator.Request> all = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    return all;
  }
}
