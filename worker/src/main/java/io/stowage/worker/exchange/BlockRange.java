package io.stowage.worker.exchange;

import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The blocks of a shuffle partition from {@code from} up to {@code to}. */
record BlockRange(ReceivedShufflePartition partition, int from, int to) {
  /** A large input is read from so many senders at a time, which bounds its connections. */
  private static final int SENDERS_AT_ONCE = 16;

  private static final int BLOCKS_PER_TURN = 16;

  /** All blocks, one partition after the other. */
  static List<BlockRange> inOrder(List<ReceivedShufflePartition> partitions) {
    return partitions.stream().map(it -> new BlockRange(it, 0, it.blocks())).toList();
  }

  /**
   * All blocks, from a few senders at a time, in turns. Receivers start at evenly spaced senders,
   * so all links are busy. Each sender then serves neighbouring receivers together, whose blocks
   * are neighbours on its disk.
   */
  static List<BlockRange> interleaved(List<ReceivedShufflePartition> partitions) {
    ShufflePartitionRequest any = partitions.getFirst().request();
    List<ReceivedShufflePartition> rotated = new ArrayList<>(partitions);
    Collections.rotate(
        rotated, -(int) ((long) any.partition() * rotated.size() / any.arrangement().partitions()));
    List<BlockRange> ranges = new ArrayList<>();
    int groups = Math.ceilDiv(rotated.size(), SENDERS_AT_ONCE);
    for (int g = 0; g < groups; g++) {
      List<ReceivedShufflePartition> group = new TaskInput.Portion(g, groups).of(rotated);
      int longest = group.stream().mapToInt(ReceivedShufflePartition::blocks).max().orElse(0);
      for (int from = 0; from < longest; from += BLOCKS_PER_TURN) {
        for (ReceivedShufflePartition partition : group) {
          if (from < partition.blocks()) {
            ranges.add(
                new BlockRange(
                    partition, from, Math.min(from + BLOCKS_PER_TURN, partition.blocks())));
          }
        }
      }
    }
    return ranges;
  }

  /** Its first blocks, as many as reach this announced size. */
  BlockRange head(long bytes) {
    int end = from;
    for (long taken = 0; end < to && taken < bytes; end++) {
      taken += partition.announced().sizes().get(end);
    }
    return new BlockRange(partition, from, end);
  }

  /** Its share of the partition's rows and their bytes, as if all blocks were alike. */
  DataSize estimate() {
    DataSize all = partition.announced().measure();
    return new DataSize(
        all.rows() * (to - from) / partition.blocks(),
        all.bytes() * (to - from) / partition.blocks());
  }

  long bytes() {
    return partition.announced().sizes().subList(from, to).stream().mapToLong(size -> size).sum();
  }
}
