package io.stowage.coordinator.copyin;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Splits input in the binary block format, by jumping from one block's header to the next. */
final class BinaryCopyInputSplitter implements CopyInputSplitter {
  private static final int MOST_RECORD_BYTES =
      RowSizeAndCancellationGuard.MAX_ROW_BYTES + Batch.TARGET_BYTES;
  private final int rangeBytes;
  private final List<InputRange> ranges = new ArrayList<>();
  private final ByteBuffer header = ByteBuffer.allocate(BlockCodec.HEADER_BYTES);
  private long offset;
  private long blockStart;
  private long rangeStart;

  BinaryCopyInputSplitter(int rangeBytes) {
    this.rangeBytes = rangeBytes;
  }

  @Override
  public void scan(byte[] bytes) {
    long end = offset + bytes.length;
    while (blockStart + header.position() < end) {
      header.put(bytes[(int) (blockStart + header.position() - offset)]);
      if (!header.hasRemaining()) {
        pass(BlockCodec.length(header.clear().array(), 0));
      }
    }
    offset = end;
  }

  private void pass(int blockBytes) {
    if (blockBytes > MOST_RECORD_BYTES) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the block at byte %d is longer than %d MB; use shorter values"
              .formatted(blockStart, MOST_RECORD_BYTES >> 20));
    }
    if (blockStart - rangeStart >= rangeBytes) {
      cut(blockStart);
    }
    blockStart += blockBytes;
  }

  @Override
  public List<InputRange> finish() {
    if (offset > rangeStart) {
      cut(offset);
    }
    return List.copyOf(ranges);
  }

  private void cut(long end) {
    ranges.add(new InputRange(rangeStart, Math.toIntExact(end - rangeStart), 1));
    rangeStart = end;
  }
}
