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
  /** Encoding makes rows about this many times smaller than their measure. */
  static final int SHRINKAGE = 3;

  ShufflePartitionId shufflePartition() {
    return new ShufflePartitionId(output.task(), partition);
  }

  /** The same partition, of another output with the same rows. */
  ShufflePartitionRequest at(TaskOutput place) {
    return new ShufflePartitionRequest(place, arrangement, partition);
  }

  /** Estimates the size on the wire, as an even share of the task output. */
  long expectedBytes() {
    return output.measure().bytes() / arrangement.partitions() / SHRINKAGE;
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
