package io.stowage.worker.exchange;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Portion;
import io.stowage.worker.held.ArrangedPiece;
import io.stowage.worker.held.BlockStore;
import io.stowage.worker.transfer.LinkCompression;
import java.nio.ByteBuffer;
import java.util.List;

/** A shuffle partition whose blocks are on this worker, or are being downloaded to it. */
sealed interface ReceivedLane {
  WorkerId holder();

  /** The partition's row count and block sizes, as its holder announced them. */
  Portion announced();

  /** The bytes that were delivered, as encoded and compressed. */
  long wireBytes();

  /** A block that has arrived. */
  byte[] block(int number);

  /** A shuffle partition that this worker produced itself. Its blocks are read in place. */
  record Local(WorkerId holder, ArrangedPiece piece, int partition, Portion announced)
      implements ReceivedLane {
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
  final class Downloaded implements ReceivedLane {
    private final WorkerId holder;
    private final Portion announced;
    private final BlockStore store;
    private final int[] numbersInStore;
    private int arrived;
    private long bytesLeft;
    private long wireBytes;

    Downloaded(WorkerId holder, Portion portion, BlockStore store) {
      this.holder = holder;
      this.announced = new Portion(portion.measure(), portion.sizes(), List.of());
      this.store = store;
      this.numbersInStore = new int[portion.sizes().size()];
      this.bytesLeft = portion.encodedBytes();
      add(0, portion.blocks());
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
    public Portion announced() {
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
