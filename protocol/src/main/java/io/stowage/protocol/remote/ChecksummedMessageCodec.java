package io.stowage.protocol.remote;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.RpcMessageCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * Sends a protobuf message between two copies of its checksum. Blocks and files have their own, but
 * damage to the rest could ask for another partition, or announce an empty one.
 */
final class ChecksummedMessageCodec {
  /**
   * The tag of a fixed64 field with the highest number, and its first half. That is arbitrary, so
   * that no rows end like this by chance.
   */
  private static final ByteBuffer MARK =
      ByteBuffer.wrap(HexFormat.of().parseHex("f9ffffff0f" + "c35a9e71")).asReadOnlyBuffer();

  private static final int FIELD_BYTES = MARK.capacity() + Integer.BYTES;

  private ChecksummedMessageCodec() {}

  static <M extends MessageLite> RpcMessageCodec<M> of(Parser<M> parser) {
    return new RpcMessageCodec<>(ChecksummedMessageCodec::encode, bytes -> decode(parser, bytes));
  }

  private static byte[] encode(MessageLite message) {
    int size = message.getSerializedSize();
    byte[] bytes = new byte[size + 2 * FIELD_BYTES];
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, FIELD_BYTES, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer field = checksumField(bytes, size);
    ByteBuffer.wrap(bytes)
        .put(0, field, 0, FIELD_BYTES)
        .put(FIELD_BYTES + size, field, 0, FIELD_BYTES);
    return bytes;
  }

  private static <M> M decode(Parser<M> parser, byte[] bytes) {
    int size = bytes.length - 2 * FIELD_BYTES;

    if (size < 0 || !isIntact(bytes, size)) {
      throw new StowageException(SqlState.CONNECTION_FAILURE, "a message was damaged on its way");
    }
    return RpcMessageCodec.parse(parser, ByteBuffer.wrap(bytes, FIELD_BYTES, size));
  }

  private static boolean isIntact(byte[] bytes, int size) {
    ByteBuffer field = checksumField(bytes, size);
    return has(bytes, 0, field) || has(bytes, FIELD_BYTES + size, field);
  }

  private static ByteBuffer checksumField(byte[] bytes, int size) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, FIELD_BYTES, size);
    return ByteBuffer.allocate(FIELD_BYTES)
        .put(MARK.duplicate())
        .putInt((int) checksum.getValue())
        .flip();
  }

  private static boolean has(byte[] bytes, int at, ByteBuffer wanted) {
    return ByteBuffer.wrap(bytes, at, wanted.remaining()).equals(wanted);
  }
}
