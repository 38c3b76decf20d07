package io.stowage.worker.exchange;

import io.stowage.worker.transfer.TransferScheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** How a running task fetches what is still with the senders of one of its exchanges. */
record RunningFetch(
    ShuffleDownloader downloader, ShuffleReceiveBuffer buffer, TransferScheduler.Rank rank) {
  /**
   * The partition, or if its output has moved, the same rows at their new place. Their blocks may
   * differ, so the task must not have used any.
   */
  ReceivedShufflePartition atPresentPlace(ReceivedShufflePartition partition) {
    if (partition.isComplete() || !downloader.senders().hasMoved(partition.request().output())) {
      return partition;
    }
    var opening =
        new ShuffleDownloader.Download(
            partition.request(),
            buffer,
            rank,
            ShuffleDownloader.Extent.NONE,
            new CompletableFuture<>());
    ReceivedShufflePartition moved =
        ShuffleDownloader.await(downloader.describe(List.of(opening))).getFirst();
    moved.requireRows(moved.announced().measure().rows(), partition.announced().measure().rows());
    return moved;
  }
}
