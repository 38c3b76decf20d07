package io.stowage.worker.exchange;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.worker.output.PartitionedTaskOutput;
import io.stowage.worker.output.SpillableBlockStore;
import io.stowage.worker.output.TaskOutputMemoryBudget;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stores the shuffle partitions that one task reads through one exchange: in memory while there is
 * room, and otherwise on disk. All tasks of a request share the buffer of a broadcast.
 */
final class ShuffleReceiveBuffer implements CloseableResource {
  private final SpillableBlockStore store;
  private final Map<ShufflePartitionRequest, ReceivedShufflePartition> shufflePartitions =
      new ConcurrentHashMap<>();

  /** The partitions that have been given up for those of another output with the same rows. */
  private final Map<ShufflePartitionRequest, ShufflePartitionRequest> moved =
      new ConcurrentHashMap<>();

  private long countedAbandonedBytes;

  ShuffleReceiveBuffer(TaskOutputMemoryBudget space) {
    store = new SpillableBlockStore(space);
  }

  Optional<ReceivedShufflePartition> find(ShufflePartitionRequest wanted) {
    return Optional.ofNullable(shufflePartitions.get(wanted));
  }

  /** What has last been opened in its place, or else the partition itself. */
  Optional<ReceivedShufflePartition> latest(ShufflePartitionRequest wanted) {
    return Optional.ofNullable(moved.get(wanted)).flatMap(this::latest).or(() -> find(wanted));
  }

  /** Says where a partition is read from now on, which may be its own place again. */
  synchronized void notePlace(ShufflePartitionRequest wanted, ShufflePartitionRequest place) {
    moved.remove(place);
    if (!place.equals(wanted)) {
      moved.put(wanted, place);
    }
  }

  /** What has crossed the network of the partitions that were given up since the last call. */
  synchronized long takeAbandonedBytes() {
    long before = countedAbandonedBytes;
    countedAbandonedBytes =
        Math.max(
            before,
            moved.keySet().stream()
                .flatMap(wanted -> find(wanted).stream())
                .mapToLong(ReceivedShufflePartition::fetchedBytes)
                .sum());
    return countedAbandonedBytes - before;
  }

  ReceivedShufflePartition addLocal(ShufflePartitionRequest wanted, PartitionedTaskOutput piece) {
    ShufflePartitionData announced = piece.describe(wanted.partition());
    return shufflePartitions.computeIfAbsent(
        wanted,
        _ ->
            new ReceivedShufflePartition.Local(
                wanted, piece.blocks(wanted.partition()), announced));
  }

  /**
   * Adds a shuffle partition that its holder has just described, with the blocks that came in the
   * same reply.
   */
  ReceivedShufflePartition addRemote(
      ShufflePartitionRequest wanted, ShufflePartitionData partitionData) {
    return shufflePartitions.computeIfAbsent(
        wanted, _ -> new ReceivedShufflePartition.Downloaded(wanted, partitionData, store));
  }

  boolean hasAllBlocks() {
    return shufflePartitions.values().stream().allMatch(ReceivedShufflePartition::isComplete);
  }

  @Override
  public void close() {
    store.close();
  }
}
