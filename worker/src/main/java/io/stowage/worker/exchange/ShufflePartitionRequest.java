package io.stowage.worker.exchange;

import io.stowage.model.stage.TaskOutput;
import io.stowage.protocol.link.ShufflePartitionId;
import io.stowage.protocol.link.ShuffleReadSpec;
import org.jspecify.annotations.Nullable;

/**
 * Names one shuffle partition that a task reads: a task output, how to partition it, and which
 * partition.
 */
record ShufflePartitionRequest(TaskOutput output, ShuffleReadSpec arrangement, int partition) {
  ShufflePartitionId shufflePartition() {
    return new ShufflePartitionId(output.task(), partition);
  }

  /**
   * Estimates the size on the wire: an even share of the task output, which encoding shrinks to a
   * third.
   */
  long expectedBytes() {
    return output.measure().bytes() / arrangement.partitions() / 3;
  }

  /** A task output is identified by its task's number, which avoids hashing its interval. */
  @Override
  public int hashCode() {
    return 31 * 31 * output.task() + partition;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShufflePartitionRequest that
        && shufflePartition().equals(that.shufflePartition())
        && arrangement.equals(that.arrangement);
  }
}
