package io.stowage.worker.transfer;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Compresses exchange blocks and file chunks a second time, for a slow link. The receiver always
 * knows the original length, and treats anything shorter as compressed.
 */
public final class LinkCompression {
  /** The data is bit-packed already. Higher levels cost several times as much, and gain little. */
  private static final int ZSTD_LEVEL = 1;

  private LinkCompression() {}

  /** Returns the bytes themselves if they do not get shorter. */
  public static ByteBuffer compress(ByteBuffer bytes) {
    int length = bytes.remaining();
    byte[] room = new byte[(int) Zstd.compressBound(length)];
    int from = bytes.arrayOffset() + bytes.position();
    long size =
        Zstd.compressByteArray(room, 0, room.length, bytes.array(), from, length, ZSTD_LEVEL);
    return size < length ? ByteBuffer.wrap(Arrays.copyOf(room, (int) size)) : bytes;
  }

  /** Undoes {@link #compress}. */
  public static byte[] expand(byte[] bytes, int length) {
    if (bytes.length == length) {
      return bytes;
    }
    try {
      return Zstd.decompress(bytes, length);
    } catch (ZstdException e) {
      throw new StowageException(
          SqlState.DATA_CORRUPTED, "compressed bytes from another worker are damaged", e);
    }
  }
}
