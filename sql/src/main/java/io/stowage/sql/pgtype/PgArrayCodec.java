package io.stowage.sql.pgtype;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * PostgreSQL's binary form of an array: the number of dimensions, whether there are NULLs, the
 * elements' OID, the length and first index of each dimension, and each element after its length.
 */
final class PgArrayCodec {
  private static final int NULL_LENGTH = -1;

  private PgArrayCodec() {}

  static byte[] encode(PgBaseType type, List<Optional<byte[]>> elements) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeInt(elements.isEmpty() ? 0 : 1);
    out.writeInt(elements.stream().anyMatch(Optional::isEmpty) ? 1 : 0);
    out.writeInt(type.oid());
    if (!elements.isEmpty()) {
      out.writeInt(elements.size());
      out.writeInt(1);
    }
    for (Optional<byte[]> element : elements) {
      out.writeInt(element.map(bytes -> bytes.length).orElse(NULL_LENGTH));
      element.ifPresent(out::write);
    }
    return out.toByteArray();
  }

  /**
   * The elements, or nothing unless the bytes are an array of this type in at most one dimension.
   * Throws if they are not numbered from 1, as all arrays are here.
   */
  static Optional<List<Optional<ByteBuffer>>> decode(PgBaseType type, ByteBuffer bytes) {
    try {
      int dimensions = bytes.getInt();
      skipInt(bytes);
      if (bytes.getInt() != type.oid() || dimensions < 0 || dimensions > 1) {
        return Optional.empty();
      }
      int count = 0;
      if (dimensions == 1) {
        count = bytes.getInt();
        int first = bytes.getInt();
        if (count > 0 && first != 1) {
          throw new StowageException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "an array's first index must be 1, and this one's is %d".formatted(first));
        }
      }
      List<Optional<ByteBuffer>> elements = new ArrayList<>();
      while (bytes.hasRemaining()) {
        int length = bytes.getInt();
        elements.add(length == NULL_LENGTH ? Optional.empty() : Optional.of(take(bytes, length)));
      }
      return elements.size() == count ? Optional.of(elements) : Optional.empty();
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      return Optional.empty();
    }
  }

  private static ByteBuffer take(ByteBuffer bytes, int length) {
    ByteBuffer taken = bytes.slice(bytes.position(), length);
    bytes.position(bytes.position() + length);
    return taken;
  }

  private static void skipInt(ByteBuffer bytes) {
    var _ = bytes.getInt();
  }
}
