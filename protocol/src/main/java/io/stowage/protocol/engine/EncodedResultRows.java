package io.stowage.protocol.engine;

import io.stowage.model.stage.ImmutableBytes;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Some rows of a result, as the values that a {@link ResultRowFormat} encodes them to. Each value
 * is a big-endian 32-bit length, or {@link #NULL_LENGTH}, followed by that many bytes.
 */
public record EncodedResultRows(int rows, ImmutableBytes values) {
  public static final int NULL_LENGTH = -1;

  /** Receives one value. */
  public interface Sink<E extends Exception> {
    void take(byte[] bytes, int from, int length) throws E;
  }

  /** Builds rows from values, none of which is NULL. */
  public static EncodedResultRows of(int rows, List<byte[]> values) {
    ByteBuffer out =
        ByteBuffer.allocate(values.stream().mapToInt(value -> Integer.BYTES + value.length).sum());
    values.forEach(value -> out.putInt(value.length).put(value));
    return new EncodedResultRows(rows, ImmutableBytes.adopt(out.array()));
  }

  /** Passes each value to the sink. Use it only for formats that have no NULLs. */
  public <E extends Exception> void forEach(Sink<E> sink) throws E {
    byte[] bytes = values.shared();
    for (int at = 0; at < bytes.length; ) {
      int length = lengthAt(bytes, at);
      sink.take(bytes, at + Integer.BYTES, length);
      at += Integer.BYTES + length;
    }
  }

  /**
   * Reads a length with shifts, because a coordinator runs only the quick JIT compiler, which
   * handles those much better than a ByteBuffer.
   */
  public static int lengthAt(byte[] bytes, int at) {
    return bytes[at] << 24
        | (bytes[at + 1] & 0xFF) << 16
        | (bytes[at + 2] & 0xFF) << 8
        | (bytes[at + 3] & 0xFF);
  }
}
