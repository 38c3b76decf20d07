package io.stowage.worker.exchange;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.worker.output.PartitionedTaskOutput;
import io.stowage.worker.output.SpillableBlockStore;
import io.stowage.worker.transfer.LinkCompression;
import java.nio.ByteBuffer;
import java.util.List;

/** A shuffle partition whose blocks are on this worker, or are being downloaded to it. */
sealed interface ReceivedShufflePartition {
  WorkerId holder();

  /** The partition's row count and block sizes, as its holder announced them. */
  ShufflePartitionData announced();

  /** The bytes that were delivered, as encoded and compressed. */
  long wireBytes();

  /** A block that has arrived. */
  byte[] block(int number);

  /** A shuffle partition that this worker produced itself. Its blocks are read in place. */
  record Local(
      WorkerId holder, PartitionedTaskOutput piece, int partition, ShufflePartitionData announced)
      implements ReceivedShufflePartition {
    @Override
    public long wireBytes() {
      return announced.encodedBytes();
    }

    @Override
    public byte[] block(int number) {
      return piece.blocks(partition, number, number + 1).getFirst().array();
    }
  }

  /**
   * A shuffle partition from another worker. Its blocks are stored as they arrive, compressed or
   * not.
   */
  final class Downloaded implements ReceivedShufflePartition {
    private final WorkerId holder;
    private final ShufflePartitionData announced;
    private final SpillableBlockStore store;
    private final int[] numbersInStore;
    private int arrived;
    private long bytesLeft;
    private long wireBytes;

    Downloaded(WorkerId holder, ShufflePartitionData partitionData, SpillableBlockStore store) {
      this.holder = holder;
      this.announced =
          new ShufflePartitionData(partitionData.measure(), partitionData.sizes(), List.of());
      this.store = store;
      this.numbersInStore = new int[partitionData.sizes().size()];
      this.bytesLeft = partitionData.encodedBytes();
      add(0, partitionData.blocks());
    }

    /** Blocks that have arrived already, through a download that was given up, are skipped. */
    synchronized void add(int first, List<ByteBuffer> blocks) {
      for (int i = arrived - first; i < blocks.size(); i++) {
        byte[] block = blocks.get(i).array();
        numbersInStore[arrived] = store.append(block);
        wireBytes += block.length;
        bytesLeft -= announced.sizes().get(arrived++);
      }
    }

    /** How many of its blocks are here. They are always the first ones. */
    synchronized int arrived() {
      return arrived;
    }

    synchronized long bytesLeft() {
      return bytesLeft;
    }

    @Override
    public WorkerId holder() {
      return holder;
    }

    @Override
    public ShufflePartitionData announced() {
      return announced;
    }

    @Override
    public synchronized long wireBytes() {
      return wireBytes;
    }

    @Override
    public byte[] block(int number) {
      return LinkCompression.expand(
          store.read(numbersInStore[number]), announced.sizes().get(number));
    }
  }
}
