package io.stowage.worker.exchange;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.worker.output.BlockRows;
import io.stowage.worker.output.OutputBlock;
import io.stowage.worker.output.ShuffleBlockCodec;
import io.stowage.worker.output.SpillableBlockStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A shuffle partition whose holder has described it, with those of its blocks that are here. */
sealed interface ReceivedShufflePartition {
  ShufflePartitionRequest request();

  default WorkerId holder() {
    return request().output().worker();
  }

  /** The partition's row count and block sizes, as its holder announced them. */
  ShufflePartitionData announced();

  default int blocks() {
    return announced().sizes().size();
  }

  static long rowsOf(List<ReceivedShufflePartition> partitions) {
    return partitions.stream().mapToLong(it -> it.announced().measure().rows()).sum();
  }

  default void requireRows(long received, long announced) {
    if (received != announced) {
      throw TaskFaultException.lost(holder(), "did not send the rows that it announced", null);
    }
  }

  /** How many of its blocks are here. They are always the first ones. */
  int arrived();

  default boolean isComplete() {
    return arrived() == blocks();
  }

  /** What has crossed the network so far. */
  default long fetchedBytes() {
    return 0;
  }

  /** The announced size of the blocks that are here as packed rows. */
  long packedBytes();

  /** The bytes of its blocks as they were delivered, or as announced if nobody has needed them. */
  long wireBytes();

  /** A block that has arrived. */
  BlockRows open(int number, Function<byte[], BlockRows> decoder);

  /** A shuffle partition that this worker produced itself. Its blocks are read in place. */
  record Local(
      ShufflePartitionRequest request, List<OutputBlock> own, ShufflePartitionData announced)
      implements ReceivedShufflePartition {
    @Override
    public int arrived() {
      return own.size();
    }

    @Override
    public long packedBytes() {
      return own.stream()
          .filter(OutputBlock.InPages.class::isInstance)
          .mapToLong(OutputBlock::bytes)
          .sum();
    }

    @Override
    public long wireBytes() {
      return announced.encodedBytes();
    }

    @Override
    public BlockRows open(int number, Function<byte[], BlockRows> decoder) {
      return own.get(number).open();
    }
  }

  /** A shuffle partition from another worker. Its blocks are stored as they arrive. */
  final class Downloaded implements ReceivedShufflePartition {
    private final ShufflePartitionRequest request;
    private final ShufflePartitionData announced;
    private final SpillableBlockStore store;
    private final int[] numbersInStore;
    private final int[] wireSizes;
    private final long[] bytesFrom;
    private int arrived;
    private long queryBytes;
    private long packedBytes;

    Downloaded(
        ShufflePartitionRequest request,
        ShufflePartitionData partitionData,
        SpillableBlockStore store) {
      this.request = request;
      this.announced =
          new ShufflePartitionData(partitionData.measure(), partitionData.sizes(), List.of());
      this.store = store;
      this.numbersInStore = new int[partitionData.sizes().size()];
      this.wireSizes = partitionData.sizes().stream().mapToInt(Integer::intValue).toArray();
      this.bytesFrom = new long[wireSizes.length + 1];
      for (int i = wireSizes.length - 1; i >= 0; i--) {
        bytesFrom[i] = bytesFrom[i + 1] + wireSizes[i];
      }
      add(0, partitionData.blocks());
    }

    /** Blocks that have arrived already, through a download that was given up, are skipped. */
    synchronized void add(int first, List<ByteBuffer> blocks) {
      noteDelivery(first, blocks);
      for (int i = arrived - first; i < blocks.size(); i++) {
        byte[] block = blocks.get(i).array();
        numbersInStore[arrived] = store.append(block);
        packedBytes += ShuffleBlockCodec.isPacked(block) ? announced.sizes().get(arrived) : 0;
        arrived++;
      }
    }

    synchronized void noteDelivery(int first, List<ByteBuffer> blocks) {
      for (int i = 0; i < blocks.size(); i++) {
        wireSizes[first + i] = blocks.get(i).remaining();
      }
    }

    synchronized void noteQuery(long bytes) {
      queryBytes += bytes;
    }

    /** The blocks that have not arrived will not be fetched. */
    synchronized void noteThatBlocksStay() {
      Arrays.fill(wireSizes, arrived, wireSizes.length, 0);
    }

    @Override
    public synchronized long fetchedBytes() {
      return queryBytes + Arrays.stream(wireSizes, 0, arrived).asLongStream().sum();
    }

    /** The announced size of this block and all later ones. */
    long bytesFrom(int block) {
      return bytesFrom[block];
    }

    SpillableBlockStore store() {
      return store;
    }

    @Override
    public synchronized int arrived() {
      return arrived;
    }

    @Override
    public synchronized long packedBytes() {
      return packedBytes;
    }

    @Override
    public ShufflePartitionRequest request() {
      return request;
    }

    @Override
    public ShufflePartitionData announced() {
      return announced;
    }

    @Override
    public synchronized long wireBytes() {
      return queryBytes + Arrays.stream(wireSizes).asLongStream().sum();
    }

    @Override
    public BlockRows open(int number, Function<byte[], BlockRows> decoder) {
      return decoder.apply(store.read(numbersInStore[number]));
    }
  }
}
