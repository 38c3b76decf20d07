package io.stowage.worker.output;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShufflePartitionData;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The blocks of a task output, by the shuffle partition that they belong to. */
public final class PartitionedTaskOutput {
  private final List<DataType> types;
  private final ShuffleBlockCodec codec;
  private final Map<Integer, List<OutputBlock>> partitions = new HashMap<>();
  private final ListedKeyHashes listedHashes = new ListedKeyHashes();

  PartitionedTaskOutput(List<DataType> types, boolean anyOrder) {
    this.types = types;
    this.codec = new ShuffleBlockCodec(types, anyOrder);
  }

  List<DataType> types() {
    return types;
  }

  ListedKeyHashes listedHashes() {
    return listedHashes;
  }

  void add(int partition, List<OutputBlock> blocks) {
    if (!blocks.isEmpty()) {
      partitions.computeIfAbsent(partition, _ -> new ArrayList<>(blocks.size())).addAll(blocks);
    }
  }

  public List<OutputBlock> blocks(int partition) {
    return partitions.getOrDefault(partition, List.of());
  }

  /** Describes a partition, without any of its blocks. */
  public ShufflePartitionData describe(int partition) {
    DataSize measure = DataSize.ZERO;
    List<Integer> sizes = new ArrayList<>();
    for (OutputBlock block : blocks(partition)) {
      measure = measure.plus(block.measure());
      sizes.add(block.bytes());
    }
    return new ShufflePartitionData(measure, sizes, List.of());
  }

  /** As {@link OutputBlock#encode}. */
  public byte[] encode(OutputBlock block, Optional<CodingLevel> level) {
    return block.encode(codec, level);
  }
}
