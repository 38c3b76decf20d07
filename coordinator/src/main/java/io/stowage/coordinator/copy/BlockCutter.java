package io.stowage.coordinator.copy;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Splits input in the binary block format, by jumping from one block's header to the next. */
final class BlockCutter implements Cutter {
  private final int stretchBytes;
  private final List<Stretch> stretches = new ArrayList<>();
  private final ByteBuffer header = ByteBuffer.allocate(BlockCodec.HEADER_BYTES);
  private long offset;
  private long blockStart;
  private long stretchStart;

  BlockCutter(int stretchBytes) {
    this.stretchBytes = stretchBytes;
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
    if (blockStart - stretchStart >= stretchBytes) {
      cut(blockStart);
    }
    blockStart += blockBytes;
  }

  @Override
  public List<Stretch> finish() {
    if (offset > stretchStart) {
      cut(offset);
    }
    return List.copyOf(stretches);
  }

  private void cut(long end) {
    stretches.add(new Stretch(stretchStart, Math.toIntExact(end - stretchStart), 1));
    stretchStart = end;
  }
}
