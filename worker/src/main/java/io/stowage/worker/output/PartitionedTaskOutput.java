package io.stowage.worker.output;

import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.link.ShufflePartitionData;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A task output that has been split into shuffle partitions and encoded as blocks, with an index by
 * partition. It is read-only once it has been filled.
 */
public final class PartitionedTaskOutput implements CloseableResource {
  private final SpillableBlockStore store;
  private final Map<Integer, Partition> partitions = new HashMap<>();

  private static final class Partition {
    final List<Integer> blocks = new ArrayList<>();
    DataSize measure = DataSize.ZERO;
  }

  PartitionedTaskOutput(TaskOutputMemoryBudget space) {
    store = new SpillableBlockStore(space);
  }

  void add(int partition, byte[] block, DataSize measure) {
    Partition entry = partitions.computeIfAbsent(partition, _ -> new Partition());
    entry.blocks.add(store.append(block));
    entry.measure = entry.measure.plus(measure);
  }

  /** Describes a partition, with as many of its first blocks as fit the limit. */
  public ShufflePartitionData portion(int partition, long byteLimit) {
    Partition entry = partitions.get(partition);
    if (entry == null) {
      return new ShufflePartitionData(DataSize.ZERO, List.of(), List.of());
    }
    List<Integer> sizes = entry.blocks.stream().map(store::size).toList();
    int fitting = 0;
    for (long room = byteLimit; fitting < sizes.size() && sizes.get(fitting) <= room; fitting++) {
      room -= sizes.get(fitting);
    }
    return new ShufflePartitionData(entry.measure, sizes, blocks(partition, 0, fitting));
  }

  /** The blocks of a partition from {@code from} up to {@code to}. */
  public List<ByteBuffer> blocks(int partition, int from, int to) {
    Partition entry = Objects.requireNonNull(partitions.get(partition), "an empty partition");
    return entry.blocks.subList(from, to).stream()
        .map(number -> ByteBuffer.wrap(store.read(number)))
        .toList();
  }

  @Override
  public void close() {
    store.close();
  }
}
